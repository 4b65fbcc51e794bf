package dev.koru.api;

import java.util.Comparator;

/**
 * The position of a committed log entry, ordered by generation, epoch and index.
 *
 * @param generation increases with each restore or forced recovery
 * @param epoch increases with each leader election
 * @param index position in the decision log
 */
public record Stamp(long generation, long epoch, long index) implements Comparable<Stamp> {
    private static final Comparator<Stamp> ORDER = Comparator.comparingLong(Stamp::generation)
            .thenComparingLong(Stamp::epoch)
            .thenComparingLong(Stamp::index);

    @Override
    public int compareTo(Stamp other) {
        return ORDER.compare(this, other);
    }
}
