package dev.koru.gate.rollout;

import dev.koru.gate.count.RobotGauge;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import java.util.Map;
import java.util.TreeMap;

/** Rolls back cohorts whose robots crashed on the candidate or could not load it. */
final class CrashRule extends AvailabilityRule {
    private static final int MIN_FAILED_ROBOT_COUNT = 3;

    /** The cohorts on the candidate that have failed, with the time since which they have. */
    private final Map<Integer, Long> failedSinceMillis = new TreeMap<>();

    CrashRule(RolloutContext context) {
        super(context);
    }

    @Override
    void trackCohort(int cohort) {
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
                context.alarms.raiseAlarm(Alarm.ofRule(
                        Evidence.Rule.RULE_CRASH,
                        scope,
                        metric,
                        "Most robots of most cohorts crashed on the candidate, or could not load it."));
                return;
            }
        }
        for (int cohort : failedCohorts) {
            context.alarms.raiseAlarm(Alarm.ofRule(
                    Evidence.Rule.RULE_CRASH,
                    cohort,
                    metric,
                    "Most of the cohort's robots crashed on the candidate, or could not load it."));
        }
    }

    private boolean hasMostlyFailed(int cohort) {
        int failedCount = context.observations.getCandidate(cohort).getRobotCount(RobotGauge.FAILED);
        // One or two robots can have faulty hardware, unless they fail just after they switched.
        return failedCount > 0
                && 2 * failedCount > context.observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING)
                && (failedCount >= MIN_FAILED_ROBOT_COUNT
                        || (failedCount >= layout.getRobotCount(cohort)
                                && assignments.getMillisSinceSwitch(cohort) < MAX_ATTRIBUTION_DELAY_MILLIS));
    }

    private boolean haveControlsCrashed(int cohort) {
        return streamControls(layout.getSite(cohort))
                .anyMatch(control -> 2
                                * (context.observations.getCohort(control).getRobotCount(RobotGauge.CRASHED)
                                        - context.observations
                                                .getCandidate(control)
                                                .getRobotCount(RobotGauge.CRASHED))
                        > layout.getRobotCount(control));
    }
}
