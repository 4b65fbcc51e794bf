package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.RangeSet;
import java.util.Collection;
import java.util.List;

/**
 * A replica's files compared with the catalog. A pending segment counts as stored, because the log has its content.
 *
 * @param storedReportCount the reports in written files, or 0 while a segment is missing
 */
public record SegmentCoverage(
        long generation,
        RangeSet storedNumbers,
        List<SegmentId> missingSegments,
        long storedBytes,
        long storedReportCount) {

    static SegmentCoverage compute(
            long generation, SegmentCatalog catalog, SegmentIndex index, Collection<PendingSegment> pendingSegments) {
        List<SegmentId> pendingIds =
                pendingSegments.stream().map(PendingSegment::getId).toList();
        List<SegmentId> missing = catalog.periods().stream()
                .flatMap(period -> index.listAbsentSegments(period).stream())
                .filter(id -> !pendingIds.contains(id))
                .toList();
        RangeSet missingNumbers = new RangeSet();
        missing.forEach(id -> missingNumbers.addRange(id.number(), id.number()));
        RangeSet storedNumbers = new RangeSet();
        missingNumbers
                .findMissingRanges(catalog.getFirstSegmentNumber(), catalog.nextSegmentNumber() - 1)
                .forEach(range -> storedNumbers.addRange(range.first(), range.last()));
        // After a restart the catalog lags behind the files until the log is replayed.
        for (SegmentId id : index.listSegments(catalog.nextSegmentNumber(), Long.MAX_VALUE)) {
            if (id.generation() >= generation) {
                storedNumbers.addRange(id.number(), id.number());
            }
        }
        long writtenReportCount = catalog.countReports()
                - pendingSegments.stream()
                        .mapToLong(PendingSegment::getReportCount)
                        .sum();
        return new SegmentCoverage(
                generation, storedNumbers, missing, index.getTotalBytes(), missing.isEmpty() ? writtenReportCount : 0);
    }
}
