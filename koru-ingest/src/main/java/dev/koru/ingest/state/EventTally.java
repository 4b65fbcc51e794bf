package dev.koru.ingest.state;

import dev.koru.protocol.BuiltInMetrics;
import java.util.Arrays;

/** The raw events and the working time that a replica has applied lately. It serves monitoring, and is no part of a snapshot. */
public final class EventTally {
    private long[] eventCounts = new long[BuiltInMetrics.FIRST_CUSTOM_ID];
    private long workingMillis;

    public long getEventCount(int metricId) {
        return metricId < eventCounts.length ? eventCounts[metricId] : 0;
    }

    public long getWorkingMillis() {
        return workingMillis;
    }

    void addEvents(int metricId, int count) {
        if (metricId >= eventCounts.length) {
            eventCounts = Arrays.copyOf(eventCounts, metricId + 1);
        }
        eventCounts[metricId] += count;
    }

    void addWork(long millis) {
        workingMillis += millis;
    }
}
