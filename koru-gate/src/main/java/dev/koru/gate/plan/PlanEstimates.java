package dev.koru.gate.plan;

import dev.koru.gate.Scope;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a plan is expected to achieve, computed from its baselines.
 *
 * @param falseRollbackRate the probability of any alarm on a good model; null if the history is too short
 * @param historyDays days on which the fleet has history
 * @param cohortDrift calibrated standard deviation of a cohort's log takeover rate
 * @param notes limitations of the plan, in sentences for the operator
 */
public record PlanEstimates(
        @Nullable Double falseRollbackRate,
        int historyDays,
        double cohortDrift,
        List<Stage> stages,
        List<String> notes) {

    /**
     * Estimates for one stage.
     *
     * @param expectedDuration time for a good model to pass; null if the stage cannot pass without an operator
     */
    public record Stage(
            int cohortCount,
            int robotCount,
            int siteCount,
            @Nullable Duration expectedDuration,
            List<Detection> detections) {}

    /**
     * The time to detect a takeover rate multiplied by {@code rateRatio} in the median scope of a kind.
     *
     * @param expectedDelay null if the effect cannot be distinguished from drift
     */
    public record Detection(
            Scope.Kind scopeKind,
            double rateRatio,
            @Nullable Duration expectedDelay) {}
}
