package dev.koru.ingest.segment;

import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Reads an archive directory without a running cluster. */
public final class ArchiveReader {
    /** Receives consecutive pages of reports. */
    @FunctionalInterface
    public interface PageConsumer {
        void acceptPage(List<StoredReport> reports) throws IOException;
    }

    private ArchiveReader() {}

    /**
     * Passes the reports and gaps that match {@code query} to {@code consumer}, in pages of at most the query's limit.
     *
     * @throws IOException if {@code archive} has no segment, or a segment is corrupt
     */
    public static void readReports(Disk archive, ReportQuery query, PageConsumer consumer) throws IOException {
        SegmentScanner.checkLimit(query.getLimit());
        int segmentCount = 0;
        for (String partitionName : archive.listNames().stream()
                .filter(name -> name.matches("partition-\\d+"))
                .toList()) {
            SegmentFiles files = new SegmentFiles(() -> archive, partitionName, "");
            List<SegmentId> ids = files.listAllSegments();
            PageConsumer partitionConsumer =
                    ids.stream().map(SegmentId::generation).distinct().count() > 1
                            ? omitDuplicates(consumer)
                            : consumer;
            for (SegmentId id : ids) {
                readSegment(
                        new SegmentScanner.Position(id, ReportFilter.fromQuery(query), 0),
                        readFile(files, id),
                        query.getLimit(),
                        partitionConsumer);
                segmentCount++;
            }
        }
        if (segmentCount == 0) {
            throw new IOException("the archive has no partition-N directory with report segments");
        }
    }

    private static PageConsumer omitDuplicates(PageConsumer consumer) {
        DuplicateFilter filter = new DuplicateFilter();
        return page -> consumer.acceptPage(page.stream().filter(filter::addRow).toList());
    }

    private static void readSegment(SegmentScanner.Position start, byte[] file, int limit, PageConsumer consumer)
            throws IOException {
        SegmentScanner scanner = new SegmentScanner();
        OptionalLong offset = OptionalLong.of(0);
        while (offset.isPresent()) {
            List<StoredReport> page = new ArrayList<>();
            offset = scanner.scanSegment(
                    new SegmentScanner.Position(start.id(), start.filter(), offset.getAsLong()),
                    file,
                    limit,
                    page::add);
            consumer.acceptPage(page);
        }
    }

    private static byte[] readFile(SegmentFiles files, SegmentId id) throws IOException {
        try {
            return files.readSegment(id);
        } catch (IOException e) {
            throw new IOException(files.getPartitionName() + "/" + id + ": " + e.getMessage(), e);
        }
    }
}
