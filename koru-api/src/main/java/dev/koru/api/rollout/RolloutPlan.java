package dev.koru.api.rollout;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The assignment of cohorts to stages, and what the gate expects to detect.
 *
 * @param name name of the rollout
 * @param seed reproduces the first stage's draw
 * @param targetRobotCount robots of the target cohorts
 * @param metrics the metrics that the gate tests. Detection times refer to the first
 * @param stages the stages, in order
 * @param unwatchedCohorts cohorts that a plan of feature level 1 left out; otherwise empty
 * @param testsLeftToWatch tests that have too few events for any stage to certify
 * @param estimatedFalseRollbackRate the probability of rolling back a good model that the randomization tests share
 * @param notes calibration results and limitations, in operators' terms
 * @param canaryTransfer the downloads that precede the first stage; only before the rollout has started
 * @param fleetTransfer the downloads of all target robots; only before the rollout has started
 */
public record RolloutPlan(
        String name,
        String modelDigest,
        long seed,
        int targetCohortCount,
        int targetRobotCount,
        List<String> metrics,
        List<PlannedStage> stages,
        List<UnwatchedCohort> unwatchedCohorts,
        List<PlannedTest> testsLeftToWatch,
        @Nullable Double estimatedFalseRollbackRate,
        List<String> notes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Transfer canaryTransfer,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Transfer fleetTransfer) {
    /** Returns this plan with {@code addedNotes} after its own, and with its transfers. */
    public RolloutPlan withEstimates(List<String> addedNotes, Transfer toCanaries, Transfer toFleet) {
        return new RolloutPlan(
                name,
                modelDigest,
                seed,
                targetCohortCount,
                targetRobotCount,
                metrics,
                stages,
                unwatchedCohorts,
                testsLeftToWatch,
                estimatedFalseRollbackRate,
                Stream.concat(notes.stream(), addedNotes.stream()).toList(),
                toCanaries,
                toFleet);
    }

    /**
     * An upper bound on the downloads at the site whose uplink needs longest. Compression and deltas reduce it.
     *
     * @param robotBytes the size of the files that one of its robots lacks
     * @param uplinkBytes the sum over its robots, or with a site cache each file once
     * @param bytesPerSecond the site's download rate
     * @param rateAssumed whether the site has no download rate, so that 100 Mbit/s is assumed
     * @param seconds the time that the bytes need at that rate
     */
    public record Transfer(
            String site, long robotBytes, long uplinkBytes, long bytesPerSecond, boolean rateAssumed, double seconds) {}

    /**
     * One stage of a plan.
     *
     * @param stage counted from 1
     * @param addedCohortIds cohorts that receive the candidate when the stage begins; empty if they are drawn only then
     * @param cohortCount canary cohorts, including those of earlier stages
     * @param expectedDurationSeconds for a good model
     * @param detectableRateRatio smallest fleet-wide rate ratio of the first metric that the stage is expected to detect
     * @param detections expected delays for typical harms
     * @param limits the tests that must pass before the rollout leaves the stage
     */
    public record PlannedStage(
            int stage,
            List<Integer> addedCohortIds,
            int cohortCount,
            int robotCount,
            int siteCount,
            @Nullable Double expectedDurationSeconds,
            @Nullable Double detectableRateRatio,
            List<Detection> detections,
            List<PlannedTest> limits) {}

    /**
     * One metric in one scope.
     *
     * @param rateRatioLimit the stage passes once the ratio is shown to be better than this; absent if no stage certifies it
     */
    public record PlannedTest(
            String metric,
            Evidence.Scope scope,
            String scopeName,
            @Nullable Double rateRatioLimit) {}

    /**
     * The expected time to detect the first metric's rate multiplied by {@code rateRatio} in a typical scope of one kind.
     *
     * @param rateRatio the factor on the rate
     * @param expectedDelaySeconds absent if the effect cannot be distinguished from drift
     */
    public record Detection(
            Evidence.Scope scope,
            double rateRatio,
            @Nullable Double expectedDelaySeconds) {}

    /**
     * A cohort with no controls or no history.
     *
     * @param cohort its name
     * @param reason why it was left out
     */
    public record UnwatchedCohort(int cohortId, String cohort, String reason) {}
}
