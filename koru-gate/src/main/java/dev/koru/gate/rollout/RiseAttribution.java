package dev.koru.gate.rollout;

import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether a rise whose evidence comes from one site may roll back without a probe. Counts cannot separate it from a
 * local shock or an obstruction. Its timing can: harm starts with the switch, and a disturbance at any time.
 */
final class RiseAttribution {
    // No shock has this ratio, and no obstruction affects this many robots.
    private static final double OVERWHELMING_RATIO = 25;
    static final int OVERWHELMING_ROBOT_COUNT = 12;

    // Nor does an obstruction give events to this many robots within this time.
    private static final int SUDDEN_ROBOT_COUNT = 6;
    private static final long SUDDEN_MILLIS = 10_000;

    /** A rise that is constant since the switch exceeds this log likelihood ratio of a later onset with probability e^-3 at most. */
    private static final double MAX_LATE_ONSET_EVIDENCE = 3;

    /** A later stage switches many more cohorts, so its rise must also have outlasted most disturbances. */
    private static final long MIN_LATER_STAGE_DURATION_MILLIS = 600_000;

    private final RolloutContext context;
    private final RateComparison comparison;
    private final int metric;

    /** {@code comparison} covers the window in which a rule found the rise of {@code metric}. */
    RiseAttribution(RolloutContext context, RateComparison comparison, int metric) {
        this.context = context;
        this.comparison = comparison;
        this.metric = metric;
    }

    /** Returns whether a probe must confirm the rise, of which {@code cohort} has the largest part. */
    boolean needsProbe(int cohort, boolean classMayHaveRisen) {
        return context.canSwitchBack()
                && context.hasSwitchesForDraw(cohort)
                && !isOverwhelming(comparison, cohort, OVERWHELMING_ROBOT_COUNT)
                && !isOverwhelming(comparison, context.layout.getSite(cohort), OVERWHELMING_ROBOT_COUNT)
                && (classMayHaveRisen || !hasStartedWithSwitch(cohort))
                && !isSudden(cohort);
    }

    private boolean isSudden(int cohort) {
        RateComparison recent =
                new RateComparison(context, metric, context.getTimeMillis() - SUDDEN_MILLIS, member -> 1);
        return isOverwhelming(recent, context.layout.getSite(cohort), SUDDEN_ROBOT_COUNT);
    }

    private static boolean isOverwhelming(RateComparison window, int scope, int minRobotCount) {
        return window.getObservedCount(scope) >= OVERWHELMING_RATIO * window.getExpectedCount(scope)
                && window.sumAffectedRobots(scope) >= minRobotCount;
    }

    private boolean hasStartedWithSwitch(int cohort) {
        // Among many metrics, canaries or switches, some disturbance does start with a switch.
        if (metric != 0 || !context.stage.getSchedule().isNarrow() || context.assignments.isProbed(cohort)) {
            return false;
        }
        long durationMillis = Math.max(
                1,
                Math.min(
                        context.assignments.getMillisSinceSwitch(cohort)
                                - context.layout.getSpec().getWarmUpMillis(),
                        context.getTimeMillis() - context.eventLog.getCompleteSinceMillis(metric)));
        if (context.stage.getIndex() > 0 && durationMillis < MIN_LATER_STAGE_DURATION_MILLIS) {
            return false;
        }
        long startMillis = context.getTimeMillis() - durationMillis;
        List<Long> eventMillis = new ArrayList<>();
        int requiredFlags = EventLog.ON_CANDIDATE | EventLog.COUNTED;
        context.eventLog.visitEvents(metric, startMillis, (timeMillis, eventCohort, flags) -> {
            if (eventCohort == cohort && (flags & requiredFlags) == requiredFlags) {
                eventMillis.add(timeMillis - startMillis);
            }
        });
        eventMillis.sort(null);
        double expectedCount = new RateComparison(context, metric, startMillis, member -> 1).getExpectedCount(cohort);
        return 2 * eventMillis.size() >= comparison.getObservedCount(cohort)
                && computeLateOnsetEvidence(eventMillis, durationMillis, expectedCount) < MAX_LATE_ONSET_EVIDENCE;
    }

    /** Returns the largest log likelihood ratio of the expected rate to the mean rate, over the times before each event. */
    private static double computeLateOnsetEvidence(List<Long> eventMillis, long durationMillis, double expectedCount) {
        int count = eventMillis.size();
        if (expectedCount <= 0 || count <= expectedCount) {
            return Double.POSITIVE_INFINITY;
        }
        double evidence = 0;
        for (int index = 0; index < count; index++) {
            double timeShare = (double) eventMillis.get(index) / (double) durationMillis;
            evidence =
                    Math.max(evidence, (count - expectedCount) * timeShare - index * Math.log(count / expectedCount));
        }
        return evidence;
    }
}
