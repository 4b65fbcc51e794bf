package dev.koru.ingest.segment;

import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.runtime.DamagedObjectException;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;

/**
 * Reads one partition's archived files, and fails if a segment that can have matches is corrupt, or missing between two
 * others. The arrival times of its intact neighbours bound those of such a segment.
 */
final class ArchiveGapChecker {
    private final SegmentArchive archive;
    private final ReportFilter filter;
    private long generation = -1;
    private long previousNumber = -1;
    private long maxNumber = -1;
    private long lastArrivalEpochMillis = Long.MIN_VALUE;

    /** Describes the first unavailable segment since the last intact one, or is empty. */
    private String gapDescription = "";

    ArchiveGapChecker(SegmentArchive archive, ReportFilter filter) {
        this.archive = archive;
        this.filter = filter;
    }

    /** Returns what can match {@code selection}, or empty if that is damaged. Call it in the order of generations, and then of numbers. */
    Optional<SegmentContent> readNextSegment(SegmentId id, ReportFilter selection) throws IOException {
        if (id.generation() != generation) {
            finishGeneration();
            generation = id.generation();
            previousNumber = maxNumber;
        }
        if (previousNumber >= 0 && id.number() > previousNumber + 1) {
            recordGap("the archive lacks segments " + (previousNumber + 1) + " to " + (id.number() - 1) + " of "
                    + archive.partitionName());
        }
        previousNumber = id.number();
        maxNumber = Math.max(maxNumber, id.number());
        SegmentContent content;
        try {
            content = archive.readContent(id, selection);
        } catch (DamagedObjectException e) {
            recordGap(archive.getPath(id) + ": " + e.getMessage());
            return Optional.empty();
        }
        SegmentColumns columns = content.shared();
        if (columns.hasMinArrivalEpochMillis()) {
            checkGap(columns.getMinArrivalEpochMillis());
            lastArrivalEpochMillis = columns.getMaxArrivalEpochMillis();
        }
        return Optional.of(content);
    }

    /** Also call it after the last segment. */
    void finishGeneration() throws IOException {
        checkGap(Long.MAX_VALUE);
        lastArrivalEpochMillis = Long.MIN_VALUE;
    }

    private void recordGap(String description) {
        if (gapDescription.isEmpty()) {
            gapDescription = description;
        }
    }

    private void checkGap(long nextArrivalEpochMillis) throws IOException {
        long minEpochMillis = Math.min(lastArrivalEpochMillis, nextArrivalEpochMillis);
        long maxEpochMillis = Math.max(lastArrivalEpochMillis, nextArrivalEpochMillis);
        if (!gapDescription.isEmpty() && filter.overlapsArrivals(minEpochMillis, maxEpochMillis)) {
            throw new IOException(
                    "%s. Reports that arrived from %s to %s can be missing. Copy the files from a node, or exclude that time with --from or --to"
                            .formatted(
                                    gapDescription,
                                    minEpochMillis == Long.MIN_VALUE
                                            ? "the start"
                                            : Instant.ofEpochMilli(minEpochMillis),
                                    maxEpochMillis == Long.MAX_VALUE
                                            ? "the end"
                                            : Instant.ofEpochMilli(maxEpochMillis)));
        }
        gapDescription = "";
    }
}
