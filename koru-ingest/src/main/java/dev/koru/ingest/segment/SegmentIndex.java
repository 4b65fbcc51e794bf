package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.proto.SegmentPeriod;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The segment files that a replica has. A month at one report a second from 42,000 robots is over 100,000 files, so no method
 * visits the files of more than one directory. Not thread-safe.
 */
final class SegmentIndex {
    private static final Comparator<SegmentId> ID_ORDER =
            Comparator.comparingLong(SegmentId::number).thenComparing(SegmentId::directoryName);

    private final NavigableMap<SegmentId, Long> sizes = new TreeMap<>(ID_ORDER);
    private final Map<String, SegmentId> firstIdsByDirectory = new HashMap<>();
    private final Map<String, RangeSet> numbersByDirectory = new HashMap<>();
    private long totalBytes;

    void addSegment(SegmentId id, long sizeBytes) {
        totalBytes += sizeBytes - Objects.requireNonNullElse(sizes.put(id, sizeBytes), 0L);
        addNumber(id);
    }

    /** Returns false if the index does not have {@code id}. */
    boolean removeSegment(SegmentId id) {
        List<SegmentId> remaining = new ArrayList<>(listDirectory(id));
        if (!remaining.remove(id)) {
            return false;
        }
        removeSize(id);
        removeNumbers(id.directoryName());
        remaining.forEach(this::addNumber);
        return true;
    }

    /** Removes all segments in the directory of {@code id}. */
    void removeDirectory(SegmentId id) {
        listDirectory(id).forEach(this::removeSize);
        removeNumbers(id.directoryName());
    }

    /** Returns the segments in the directory of {@code id}. */
    List<SegmentId> listDirectory(SegmentId id) {
        return toIds(id, getNumbers(id).getRanges());
    }

    List<SegmentId> listAbsentSegments(SegmentPeriod period) {
        SegmentId first = SegmentId.createFirstId(period);
        return toIds(
                first,
                getNumbers(first).findMissingRanges(first.number(), first.number() + period.getSegmentCount() - 1));
    }

    /** Returns a view of the segments whose numbers are in the given half-open interval. */
    Set<SegmentId> listSegments(long fromNumber, long toNumber) {
        return sizes.subMap(new SegmentId(fromNumber, 0, 0, ""), new SegmentId(toNumber, 0, 0, ""))
                .keySet();
    }

    /** Returns the segment before {@code id}, or else the newest. */
    Optional<SegmentId> findPreviousSegment(Optional<SegmentId> id) {
        return id.map(sizes::lowerKey)
                .or(() -> Optional.ofNullable(sizes.lastEntry()).map(Map.Entry::getKey));
    }

    /** Tests {@code condition} on the first segment of each directory, and returns the lowest match. */
    Optional<SegmentId> findOldestSegment(Predicate<SegmentId> condition) {
        return firstIdsByDirectory.values().stream().filter(condition).min(ID_ORDER);
    }

    long getTotalBytes() {
        return totalBytes;
    }

    private void addNumber(SegmentId id) {
        numbersByDirectory
                .computeIfAbsent(id.directoryName(), name -> new RangeSet())
                .addRange(id.number(), id.number());
        firstIdsByDirectory.merge(id.directoryName(), id, BinaryOperator.minBy(ID_ORDER));
    }

    private void removeNumbers(String directoryName) {
        numbersByDirectory.remove(directoryName);
        firstIdsByDirectory.remove(directoryName);
    }

    private void removeSize(SegmentId id) {
        totalBytes -= Objects.requireNonNull(sizes.remove(id));
    }

    private RangeSet getNumbers(SegmentId id) {
        return numbersByDirectory.getOrDefault(id.directoryName(), new RangeSet());
    }

    private static List<SegmentId> toIds(SegmentId sibling, List<RangeSet.Range> ranges) {
        return ranges.stream()
                .flatMapToLong(range -> LongStream.rangeClosed(range.first(), range.last()))
                .mapToObj(sibling::withNumber)
                .toList();
    }
}
