package dev.koru.ingest.segment;

import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
     * Passes the reports and gaps that match {@code query} to {@code consumer}, in pages of at most the query's limit. A report
     * that the archive has twice matches by its first arrival.
     *
     * @throws IOException if {@code archive} has no segment, or one that can have matches is missing or corrupt
     */
    public static void readReports(Disk archive, ReportQuery query, PageConsumer consumer) throws IOException {
        SegmentScanner.checkLimit(query.getLimit());
        ReportFilter filter = ReportFilter.fromQuery(query);
        List<ArchivedSegment> segments = ArchivedSegment.listSegments(archive);
        if (segments.isEmpty()) {
            throw new IOException("the archive has no partition-N directory with report segments");
        }
        PageConsumer uniqueConsumer =
                segments.stream().anyMatch(ArchivedSegment::superseded) ? omitDuplicates(filter, consumer) : consumer;
        Map<String, ArchiveGapChecker> checkers = new HashMap<>();
        for (ArchivedSegment segment : segments) {
            Optional<byte[]> file = checkers.computeIfAbsent(
                            segment.files().getPartitionName(), name -> new ArchiveGapChecker(segment.files(), filter))
                    .readNextSegment(segment.id());
            if (file.isPresent()) {
                readSegment(
                        new SegmentScanner.Position(
                                segment.id(), segment.superseded() ? filter.withoutArrivalConditions() : filter, 0),
                        file.get(),
                        query.getLimit(),
                        uniqueConsumer);
            }
        }
        for (ArchiveGapChecker checker : checkers.values()) {
            checker.finishGeneration();
        }
    }

    private static PageConsumer omitDuplicates(ReportFilter filter, PageConsumer consumer) {
        DuplicateFilter duplicates = new DuplicateFilter();
        return page -> consumer.acceptPage(page.stream()
                .filter(row -> duplicates.addRow(row) && filter.matchesRow(row.getArrivalEpochMillis(), row.getLate()))
                .toList());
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
}
