package dev.koru.agent.report;

import dev.koru.count.Debounce;
import dev.koru.count.IncidentKind;
import dev.koru.protocol.report.ActivationLimits;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ActivationCounts;

/** Debounces and counts the events of one metric. The counts begin anew with each activation, and a burst continues across them. */
final class MetricCounter {
    private static final long NEVER = Long.MIN_VALUE / 4;

    private final int metricId;
    private int debounceMillis = Debounce.MAX_MILLIS;
    private long lastEventMillis = NEVER;
    private long lastKeptMillis = NEVER;
    private int rawCount;
    private int debouncedCount;
    private int recountCount;

    // What the latest summary with events has added.
    private int addedRawCount;
    private int addedDebouncedCount;

    MetricCounter(int metricId) {
        this.metricId = metricId;
    }

    int getDebounceMillis() {
        return debounceMillis;
    }

    void setDebounceMillis(int newDebounceMillis) {
        debounceMillis = newDebounceMillis;
    }

    boolean hasEvents() {
        return rawCount > 0;
    }

    /** Returns whether another summary could exceed the limit. */
    boolean isFull() {
        return rawCount > ActivationLimits.MAX_EVENT_COUNT - RobotLimits.MAX_EVENT_COUNT;
    }

    /** Counts the {@code count} events of one summary as one incident. */
    void addEvents(int count, long endMillis) {
        IncidentKind kind = Debounce.classifyEvent(
                Math.abs(endMillis - lastEventMillis), Math.abs(endMillis - lastKeptMillis), debounceMillis);
        addedRawCount = count;
        addedDebouncedCount = kind == IncidentKind.REPEAT ? 1 : 0;
        rawCount += addedRawCount;
        debouncedCount += addedDebouncedCount;
        recountCount += kind == IncidentKind.RECOUNT ? 1 : 0;
        lastEventMillis = endMillis;
        lastKeptMillis = kind == IncidentKind.DROPPED ? lastKeptMillis : endMillis;
    }

    void writeTo(ActivationCounts.Builder counts, long endMillis) {
        counts.addCountersBuilder()
                .setMetricId(metricId)
                .setRawCount(rawCount)
                .setDebouncedCount(debouncedCount)
                .setRecountCount(recountCount)
                .setAgeMillis((int) Math.max(0, Math.min(Integer.MAX_VALUE, endMillis - lastEventMillis)))
                .setDebounceMillis(debounceMillis)
                .setAddedRawCount(endMillis == lastEventMillis ? addedRawCount : 0)
                .setAddedDebouncedCount(endMillis == lastEventMillis ? addedDebouncedCount : 0);
    }

    void resetCounts() {
        rawCount = 0;
        debouncedCount = 0;
        recountCount = 0;
    }
}
