package dev.koru.ingest.segment;

import dev.koru.runtime.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A segment file in an archive.
 *
 * @param superseded true if a forced recovery or a rebuild continued without it, so that its reports may have been resent
 */
record ArchivedSegment(SegmentArchive archive, SegmentId id, boolean superseded) {
    private static final Comparator<SegmentId> SEAL_ORDER = Comparator.comparingLong(SegmentId::generation)
            .thenComparingLong(SegmentId::number)
            .thenComparing(SegmentId::directoryName);

    /** Returns the segments of all partitions, in the order of their generations, and then by partition and number. */
    static List<ArchivedSegment> listSegments(ObjectStore store) throws IOException {
        List<ArchivedSegment> segments = new ArrayList<>();
        for (String name : store.listNames("")) {
            if (name.matches("partition-\\d+")) {
                segments.addAll(listPartition(new SegmentArchive(store, name)));
            }
        }
        // A rebuild restarts the numbers, and can give the sites of any partition to another.
        long rebuildGeneration = 0;
        for (int index = 1; index < segments.size(); index++) {
            ArchivedSegment segment = segments.get(index);
            if (segment.id().number() == 0
                    && segment.archive().equals(segments.get(index - 1).archive())) {
                rebuildGeneration = Math.max(rebuildGeneration, segment.id().generation());
            }
        }
        long minGeneration = rebuildGeneration;
        return segments.stream()
                .map(segment -> segment.id().generation() < minGeneration
                        ? new ArchivedSegment(segment.archive(), segment.id(), true)
                        : segment)
                .sorted(Comparator.comparingLong(segment -> segment.id().generation()))
                .toList();
    }

    /** A segment is superseded if a later one has the same or a lower number. */
    private static List<ArchivedSegment> listPartition(SegmentArchive archive) throws IOException {
        List<SegmentId> ids =
                archive.listAllSegments().stream().sorted(SEAL_ORDER).toList();
        ArchivedSegment[] segments = new ArchivedSegment[ids.size()];
        long minLaterNumber = Long.MAX_VALUE;
        for (int index = ids.size() - 1; index >= 0; index--) {
            SegmentId id = ids.get(index);
            segments[index] = new ArchivedSegment(archive, id, id.number() >= minLaterNumber);
            minLaterNumber = Math.min(minLaterNumber, id.number());
        }
        return List.of(segments);
    }
}
