package dev.koru.gate.detector.canary;

import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;

/**
 * Decides whether a rise whose evidence comes from one site may roll back without a probe. Counts cannot separate it from a
 * local shock or an obstruction. A probe can, and takes the robots off the candidate just as soon.
 */
public final class RiseAttribution {
    // No shock has this ratio, and no obstruction affects this many robots.
    public static final double OVERWHELMING_RATIO = 25;
    public static final int OVERWHELMING_ROBOT_COUNT = 12;

    // Nor does an obstruction give events to this many robots, and this share of a cohort, within this time.
    private static final int SUDDEN_ROBOT_COUNT = 6;
    private static final double SUDDEN_SHARE = 0.7;
    static final long SUDDEN_MILLIS = 4000;

    // A rise on the old model has this ratio and this log likelihood ratio, within this window.
    private static final double MIN_OLD_MODEL_RATIO = 3;
    private static final double MIN_OLD_MODEL_STRENGTH = 4;
    private static final long OLD_MODEL_WINDOW_MILLIS = 1_800_000;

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
    boolean needsProbe(int cohort) {
        return context.canSwitchBack()
                && context.hasSwitchesForDraw(cohort)
                && (context.assignments.isProbed(cohort)
                        || hasRiseOnOldModel(context, cohort, metric)
                        || !(isOverwhelming(comparison, cohort, OVERWHELMING_ROBOT_COUNT)
                                || isOverwhelming(comparison, context.layout.getSite(cohort), OVERWHELMING_ROBOT_COUNT)
                                || isSudden(cohort)));
    }

    /** Returns whether a probe has recently found {@code cohort} far above its predicted rate on the old model too. */
    static boolean hasRiseOnOldModel(RolloutContext context, int cohort, int metric) {
        long startMillis = Math.max(
                context.getTimeMillis() - OLD_MODEL_WINDOW_MILLIS, context.assignments.getFirstSwitchMillis(cohort));
        ArmCounts counts = ArmCounts.readCounts(context, metric, new int[] {cohort}, false, startMillis);
        return counts.observedCount() >= MIN_OLD_MODEL_RATIO * counts.expectedCount()
                && Finding.computeStrength(counts.observedCount(), counts.expectedCount()) >= MIN_OLD_MODEL_STRENGTH;
    }

    private boolean isSudden(int cohort) {
        RateComparison recent =
                new RateComparison(context, metric, context.getTimeMillis() - SUDDEN_MILLIS, member -> 1);
        return isOverwhelming(
                recent,
                context.layout.getSite(cohort),
                Math.max(SUDDEN_ROBOT_COUNT, SUDDEN_SHARE * context.observations.getUsualWorkingCount(cohort)));
    }

    private static boolean isOverwhelming(RateComparison window, int scope, double minRobotCount) {
        return window.getObservedCount(scope) >= OVERWHELMING_RATIO * window.getExpectedCount(scope)
                && window.sumAffectedRobots(scope) >= minRobotCount;
    }
}
