package dev.koru.count;

import dev.koru.protocol.wire.IncidentCounter;
import java.util.List;

/** What one copy of an {@link IncidentCounter} adds to another. */
record CounterIncrease(int rawCount, int debouncedCount, int recountCount) {
    /** Bounds the work that one counter can cause. It allows for the longest debounce time over eight hours. */
    private static final int MAX_FILTERED_COUNT = 1000;

    static CounterIncrease between(IncidentCounter known, IncidentCounter received) {
        return new CounterIncrease(
                Math.max(0, received.getRawCount() - known.getRawCount()),
                limitCount(received.getDebouncedCount() - known.getDebouncedCount()),
                limitCount(received.getRecountCount() - known.getRecountCount()));
    }

    /** Returns what the summary with {@code received} has added. The earlier events of its activation can be days old. */
    static CounterIncrease ofLastSummary(IncidentCounter received) {
        return new CounterIncrease(received.getAddedRawCount(), limitCount(received.getAddedDebouncedCount()), 0);
    }

    /** Returns the counter of {@code metricId}, or one without events. */
    static IncidentCounter findCounter(List<IncidentCounter> counters, int metricId) {
        for (IncidentCounter counter : counters) {
            if (counter.getMetricId() == metricId) {
                return counter;
            }
        }
        return IncidentCounter.getDefaultInstance();
    }

    private static int limitCount(int count) {
        return Math.max(0, Math.min(MAX_FILTERED_COUNT, count));
    }
}
