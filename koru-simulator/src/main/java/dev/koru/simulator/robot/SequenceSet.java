package dev.koru.simulator.robot;

import java.util.Map;
import java.util.TreeMap;

/** A set of sequence numbers, stored as disjoint ranges. */
final class SequenceSet {
    /** Maps the first number of each range to the number after its last. */
    private final TreeMap<Long, Long> ranges = new TreeMap<>();

    boolean contains(long sequence) {
        Map.Entry<Long, Long> range = ranges.floorEntry(sequence);
        return range != null && sequence < range.getValue();
    }

    boolean overlapsRange(long first, long count) {
        Map.Entry<Long, Long> range = ranges.lowerEntry(first + count);
        return range != null && first < range.getValue();
    }

    /** Adds {@code count} consecutive numbers, and returns how many of them were new. */
    long addRange(long first, long count) {
        long start = first;
        long end = first + count;
        long mergedCount = 0;
        for (var range = ranges.floorEntry(end);
                range != null && range.getValue() >= start;
                range = ranges.floorEntry(end)) {
            ranges.remove(range.getKey());
            mergedCount += range.getValue() - range.getKey();
            start = Math.min(start, range.getKey());
            end = Math.max(end, range.getValue());
        }
        ranges.put(start, end);
        return end - start - mergedCount;
    }
}
