package dev.koru.simulator.replay;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code koru gate replay}.
 *
 * @param decisionSeconds time from {@code startTime} to the first alarm or, without one, to the first advance verdict
 * @param reasons the evidence of the alarm, or what the hold is waiting for at the end of the recording
 * @param reportCount distinct reports in the file, late ones included
 * @param unwatchedCohorts always empty, because the gate judges every canary
 * @param undefinedMetrics names in the reports that the plan does not define, which are not judged
 */
public record ReplayResult(
        Outcome outcome,
        Instant startTime,
        @Nullable Double decisionSeconds,
        @Nullable String rollbackScope,
        @Nullable String rollbackMetric,
        List<String> reasons,
        int reportCount,
        int duplicateReportCount,
        int lateReportCount,
        int canaryCohortCount,
        List<String> unwatchedCohorts,
        List<String> undefinedMetrics) {

    /** What the gate would have decided about the stage. */
    public enum Outcome {
        ROLLED_BACK,
        PASSED,
        HELD
    }
}
