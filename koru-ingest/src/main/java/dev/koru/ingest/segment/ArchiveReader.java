package dev.koru.ingest.segment;

import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.runtime.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads an archive without a running cluster. */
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
    public static void readReports(ObjectStore archive, ReportQuery query, PageConsumer consumer) throws IOException {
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
            ReportFilter selection = segment.superseded() ? filter.withoutArrivalConditions() : filter;
            Optional<SegmentContent> content = checkers.computeIfAbsent(
                            segment.archive().partitionName(), name -> new ArchiveGapChecker(segment.archive(), filter))
                    .readNextSegment(segment.id(), selection);
            if (content.isPresent()) {
                readPages(new SegmentReader(content.get(), selection, 0), query.getLimit(), uniqueConsumer);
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

    private static void readPages(SegmentReader reader, int limit, PageConsumer consumer) throws IOException {
        while (reader.hasNext()) {
            List<StoredReport> page = new ArrayList<>();
            while (page.size() < limit && reader.hasNext()) {
                page.add(reader.next());
            }
            consumer.acceptPage(page);
        }
    }
}
