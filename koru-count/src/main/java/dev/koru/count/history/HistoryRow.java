package dev.koru.count.history;

import dev.koru.protocol.BuiltInMetrics;
import java.util.Map;

/**
 * One cohort's incidents in one time bucket, as an operator imports them. Repeats of an event on one robot within a
 * few minutes count as one incident.
 *
 * @param startMillis start of the bucket, on any clock that all rows share; a bucket covers one day at most
 * @param workingSeconds working time, summed over the cohort's robots
 * @param pickAttemptCount 0 if unknown; pick failures are then compared per working time
 * @param silenceCount reporting gaps of 10 s or more; 0 if unknown
 * @param customCounts the incidents of other metrics, by metric id
 */
public record HistoryRow(
        int cohortId,
        long startMillis,
        double workingSeconds,
        long takeoverCount,
        long stuckCount,
        long safetyStopCount,
        long pickFailureCount,
        long pickAttemptCount,
        long silenceCount,
        Map<Integer, Long> customCounts) {
    private static final long MAX_VALUE = 1_000_000_000_000L;

    public HistoryRow {
        checkRange("cohortId", cohortId);
        checkRange("workingSeconds", workingSeconds);
        checkRange("takeoverCount", (double) takeoverCount);
        checkRange("stuckCount", (double) stuckCount);
        checkRange("safetyStopCount", (double) safetyStopCount);
        checkRange("pickFailureCount", (double) pickFailureCount);
        checkRange("pickAttemptCount", (double) pickAttemptCount);
        checkRange("silenceCount", (double) silenceCount);
        customCounts.forEach((id, count) -> checkRange("The count of metric " + id, (double) count));
        customCounts = Map.copyOf(customCounts);
    }

    /** Creates a row that has only built-in metrics. */
    public HistoryRow(
            int cohortId,
            long startMillis,
            double workingSeconds,
            long takeoverCount,
            long stuckCount,
            long safetyStopCount,
            long pickFailureCount,
            long pickAttemptCount,
            long silenceCount) {
        this(
                cohortId,
                startMillis,
                workingSeconds,
                takeoverCount,
                stuckCount,
                safetyStopCount,
                pickFailureCount,
                pickAttemptCount,
                silenceCount,
                Map.of());
    }

    public HistoryRow withCustomCounts(Map<Integer, Long> counts) {
        return new HistoryRow(
                cohortId,
                startMillis,
                workingSeconds,
                takeoverCount,
                stuckCount,
                safetyStopCount,
                pickFailureCount,
                pickAttemptCount,
                silenceCount,
                counts);
    }

    long getEventCount(int metricId) {
        return switch (metricId) {
            case BuiltInMetrics.TAKEOVER -> takeoverCount;
            case BuiltInMetrics.STUCK -> stuckCount;
            case BuiltInMetrics.SAFETY_STOP -> safetyStopCount;
            case BuiltInMetrics.PICK_FAILURE -> pickFailureCount;
            case BuiltInMetrics.SILENCE -> silenceCount;
            default -> customCounts.getOrDefault(metricId, 0L);
        };
    }

    private static void checkRange(String name, double value) {
        if (!(value >= 0 && value <= MAX_VALUE)) {
            throw new IllegalArgumentException(name + " must be between 0 and " + MAX_VALUE + ", but is " + value);
        }
    }
}
