package dev.koru.ingest.encoding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A set of numbers below {@link Long#MAX_VALUE}, stored as sorted, non-adjacent, inclusive ranges. Not thread-safe. */
public final class RangeSet {
    private static final long[] NO_BOUNDS = {};

    private long[] bounds = NO_BOUNDS;

    /** An inclusive range. */
    public record Range(long first, long last) {}

    /** The inverse of {@link #toBounds}. */
    public static RangeSet fromBounds(List<Long> bounds) {
        RangeSet set = new RangeSet();
        for (int index = 0; index + 1 < bounds.size(); index += 2) {
            set.addRange(bounds.get(index), bounds.get(index + 1));
        }
        return set;
    }

    public RangeSet createCopy() {
        RangeSet copy = new RangeSet();
        copy.bounds = bounds.clone();
        return copy;
    }

    public void addRange(long first, long last) {
        int start = findRangeEndingFrom(first - 1);
        int end = start;
        while (end < bounds.length && bounds[end] <= last + 1) {
            end += 2;
        }
        long mergedFirst = start < end ? Math.min(first, bounds[start]) : first;
        long mergedLast = start < end ? Math.max(last, bounds[end - 1]) : last;
        if (end - start != 2) {
            long[] resized = Arrays.copyOf(bounds, bounds.length - (end - start) + 2);
            System.arraycopy(bounds, end, resized, start + 2, bounds.length - end);
            bounds = resized;
        }
        bounds[start] = mergedFirst;
        bounds[start + 1] = mergedLast;
    }

    public void clear() {
        bounds = NO_BOUNDS;
    }

    public boolean overlapsRange(long first, long last) {
        int index = findRangeEndingFrom(first);
        return index < bounds.length && bounds[index] <= last;
    }

    /** Returns the parts of the given range that are not in the set, in ascending order. */
    public List<Range> findMissingRanges(long first, long last) {
        List<Range> missing = new ArrayList<>();
        long next = first;
        for (int index = findRangeEndingFrom(first); index < bounds.length && bounds[index] <= last; index += 2) {
            if (next < bounds[index]) {
                missing.add(new Range(next, bounds[index] - 1));
            }
            next = bounds[index + 1] + 1;
        }
        if (next <= last) {
            missing.add(new Range(next, last));
        }
        return missing;
    }

    public long getLastOrZero() {
        return bounds.length == 0 ? 0 : bounds[bounds.length - 1];
    }

    public int getRangeCount() {
        return bounds.length / 2;
    }

    public List<Range> getRanges() {
        return IntStream.range(0, getRangeCount())
                .mapToObj(index -> new Range(bounds[2 * index], bounds[2 * index + 1]))
                .toList();
    }

    /** Returns the first and the last number of each range. */
    public List<Long> toBounds() {
        List<Long> values = new ArrayList<>(bounds.length);
        for (long bound : bounds) {
            values.add(bound);
        }
        return values;
    }

    /** Returns the index in {@code bounds} of the first range whose last number is at least {@code value}. */
    private int findRangeEndingFrom(long value) {
        int index = Arrays.binarySearch(bounds, value);
        return (index >= 0 ? index : -index - 1) & ~1;
    }
}
