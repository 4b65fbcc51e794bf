package dev.koru.gate.detector.availability;

import dev.koru.count.ModelCounts;
import dev.koru.count.RobotGauge;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Rolls back cohorts whose robots crashed on the candidate or could not load it. */
public final class CrashRule extends AvailabilityRule {
    private static final int MIN_FAILED_ROBOT_COUNT = 3;

    /** Robots that leave the candidate this long after the last crash do so for another reason, such as their leases. */
    private static final long MAX_SELF_REVERT_MILLIS = 100_000;

    /** The cohorts on the candidate that have failed, with the time since which they have. */
    private final Map<Integer, Long> failedSinceMillis = new TreeMap<>();

    /** By cohort, the crashes on the candidate that precede its assignment, or after which its robots kept the model. */
    private final long[] ignoredCrashCounts;

    /** By cohort, the {@link RobotGauge#FAILED} robots at the last check; -1 before the first. */
    private final int[] failedCounts;

    public CrashRule(RolloutContext context) {
        super(context);
        ignoredCrashCounts = new long[layout.getCohortCount()];
        failedCounts = new int[layout.getCohortCount()];
        Arrays.fill(failedCounts, -1);
    }

    /** Must be called at once when the assignment of {@code cohort} changes, before further crashes arrive. */
    public void markAssigned(int cohort) {
        ignoreEarlierCrashes(cohort);
        markChanged(cohort);
    }

    @Override
    void trackCohort(int cohort) {
        ignoreEarlierCrashes(cohort);
        ModelCounts candidate = context.observations.getCandidate(cohort);
        int failedCount = candidate.getRobotCount(RobotGauge.FAILED);
        if (failedCounts[cohort] >= 0
                && failedCount > failedCounts[cohort]
                && getMillisSinceCrash(cohort) > MAX_SELF_REVERT_MILLIS) {
            ignoredCrashCounts[cohort] = candidate.getRawCount(BuiltInMetrics.CRASH);
        }
        failedCounts[cohort] = context.observations.getCohort(cohort).isKnown() ? failedCount : -1;
        if (assignments.isOnCandidate(cohort) && hasMostlyFailed(cohort)) {
            failedSinceMillis.putIfAbsent(cohort, context.getTimeMillis());
        } else if (!failedSinceMillis.isEmpty()) {
            failedSinceMillis.remove(cohort);
        }
    }

    @Override
    void checkCohorts() {
        if (failedSinceMillis.isEmpty()) {
            return;
        }
        int metric = layout.findMetric(BuiltInMetrics.CRASH);
        int[] failedCohorts = streamLasting(failedSinceMillis, 2 * CHECK_INTERVAL_MILLIS)
                .filter(cohort -> !haveControlsCrashed(cohort))
                .toArray();
        for (int scope : layout.listPooledScopes()) {
            if (spansSites(failedCohorts, scope) && isMajority(failedCohorts, scope)) {
                reportFinding(Finding.ofRule(
                        Evidence.Rule.RULE_CRASH,
                        scope,
                        metric,
                        "Most robots of most cohorts crashed on the candidate, or could not load it."));
                return;
            }
        }
        for (int cohort : failedCohorts) {
            reportFinding(Finding.ofRule(
                    Evidence.Rule.RULE_CRASH,
                    cohort,
                    metric,
                    "Most of the cohort's robots crashed on the candidate, or could not load it."));
        }
    }

    /** The gauge belongs to the model. It outlives a rollout, and takes a switch by the gate for a robot's own revert. */
    private void ignoreEarlierCrashes(int cohort) {
        ModelCounts candidate = context.observations.getCandidate(cohort);
        // The count falls if crashes from the gateways are stored too late to count.
        ignoredCrashCounts[cohort] = Math.min(ignoredCrashCounts[cohort], candidate.getRawCount(BuiltInMetrics.CRASH));
        if (candidate.getRawCount(BuiltInMetrics.CRASH) > 0
                && getMillisSinceCrash(cohort) >= assignments.getMillisSinceSwitch(cohort)) {
            ignoredCrashCounts[cohort] = candidate.getRawCount(BuiltInMetrics.CRASH);
        }
    }

    private long getMillisSinceCrash(int cohort) {
        return context.getTimeMillis()
                - context.observations.getCandidate(cohort).getLastEventMillis(BuiltInMetrics.CRASH);
    }

    private boolean hasMostlyFailed(int cohort) {
        ModelCounts candidate = context.observations.getCandidate(cohort);
        long failedCount = Math.min(
                candidate.getRobotCount(RobotGauge.FAILED),
                candidate.getRawCount(BuiltInMetrics.CRASH) - ignoredCrashCounts[cohort]);
        // One or two robots can have faulty hardware, unless they fail just after they switched.
        return failedCount > 0
                && 2 * failedCount > context.observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING)
                && (failedCount >= MIN_FAILED_ROBOT_COUNT
                        || (failedCount >= context.observations.getRobotCount(cohort)
                                && assignments.getMillisSinceSwitch(cohort) < MAX_ATTRIBUTION_DELAY_MILLIS));
    }

    private boolean haveControlsCrashed(int cohort) {
        return streamControls(layout.getSite(cohort))
                .filter(control -> !assignments.isExcluded(control))
                .anyMatch(control ->
                        2 * countCrashedControlRobots(control) > context.observations.getRobotCount(control));
    }

    /** Crashes on a model that the control has left, such as another rollout's candidate, say nothing about its site. */
    private int countCrashedControlRobots(int control) {
        return context.observations
                .getCohort(control)
                .countCrashedRobotsOnKeptModels(layout.getSpec().getCandidateModelId());
    }
}
