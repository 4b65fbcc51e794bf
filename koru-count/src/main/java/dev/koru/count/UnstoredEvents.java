package dev.koru.count;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The events of one cohort, model and metric that a controller has from gateways, and not yet from their partition. */
final class UnstoredEvents {
    /** The index of the raw count. It follows those of {@link IncidentKind#STORED}. */
    static final int RAW_INDEX = IncidentKind.STORED.size();

    final CohortCounts cohort;
    final List<UnstoredCounter> counters = new ArrayList<>(1);
    final long[] counts = new long[RAW_INDEX + 1];

    /** The events that the current update has stored. They have been announced, so its rows must not announce them again. */
    final long[] storedCounts = new long[RAW_INDEX + 1];

    UnstoredEvents(CohortCounts cohort) {
        this.cohort = cohort;
    }

    long getLastEventMillis() {
        long lastMillis = Long.MIN_VALUE;
        for (UnstoredCounter counter : counters) {
            lastMillis = Math.max(lastMillis, counter.lastEventMillis);
        }
        return lastMillis;
    }

    int countFloodingRobots(long nowMillis) {
        int count = 0;
        for (UnstoredCounter counter : counters) {
            count += nowMillis <= counter.floodMillis[1] ? 1 : 0;
        }
        return count;
    }

    /** Returns the raw events of the robots whose latest event occurred in the closed interval. */
    long countRawEvents(long startMillis, long endMillis) {
        return counters.stream()
                .filter(counter -> counter.lastEventMillis >= startMillis && counter.lastEventMillis <= endMillis)
                .mapToLong(counter -> counter.counts[RAW_INDEX])
                .sum();
    }

    /** Lowers the {@code increases} of a row by the events that have been announced. The partition may have given them other kinds. */
    void subtractAnnounced(long[] increases) {
        long burstCount = 0;
        for (int index = 0; index < increases.length; index++) {
            long count = Math.max(0, Math.min(increases[index], storedCounts[index]));
            increases[index] -= count;
            burstCount += index <= IncidentKind.REPEAT.ordinal() ? storedCounts[index] - count : 0;
        }
        for (int index = 0; index <= IncidentKind.REPEAT.ordinal(); index++) {
            long count = Math.max(0, Math.min(increases[index], burstCount));
            increases[index] -= count;
            burstCount -= count;
        }
    }

    void finishUpdate() {
        Arrays.fill(storedCounts, 0);
    }
}
