package dev.koru.api.report;

import java.time.Instant;
import java.util.Map;

/**
 * The events of one cohort in one past period.
 *
 * @param workingSeconds sum of the working time of the cohort's robots
 * @param counters the events of defined metrics, by name
 */
public record HistoryRow(
        String site,
        String hardwareRevision,
        String task,
        Instant startTime,
        long durationSeconds,
        long workingSeconds,
        EventCounts events,
        Map<String, Long> counters) {
    /** Creates a row that has only built-in metrics. */
    public HistoryRow(
            String site,
            String hardwareRevision,
            String task,
            Instant startTime,
            long durationSeconds,
            long workingSeconds,
            EventCounts events) {
        this(site, hardwareRevision, task, startTime, durationSeconds, workingSeconds, events, Map.of());
    }
}
