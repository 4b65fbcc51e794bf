package dev.koru.gate.design;

import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;

/** The ratios of candidate over old model that a metric tolerates, and those that a dense metric must exclude. */
public final class Tolerances {
    private static final double DEFAULT_CHANGE = 0.03;
    private static final double DEFAULT_SHARE_CHANGE = 0.25;

    /** Robots take breaks, so a cohort's working share varies far more than its pace. */
    private static final double WORKING_SHARE_CHANGE = 0.1;

    private static final double MIN_RATIO = 0.01;

    private Tolerances() {}

    /** Returns whether the metric is a share of values beyond a limit. */
    public static boolean isShare(MetricDefinition metric) {
        return metric.getKind() == MetricDefinition.Kind.KIND_VALUES && metric.hasValueLimit();
    }

    /** Returns 1 if a larger ratio is worse, and -1 if a smaller one is. */
    public static int getHarmSign(MetricDefinition metric) {
        return metric.getLowerIsWorse() && Layout.isDense(metric) && !isShare(metric) ? -1 : 1;
    }

    public static double getToleratedRatio(MetricDefinition metric) {
        return toRatio(metric, getToleratedChange(metric));
    }

    /** Returns a dense metric's limit: by default 20% worse in the first stage and 10% later, or x3 and x2 for a share. */
    public static double getLimitRatio(MetricDefinition metric, boolean firstStage) {
        if (isShare(metric)) {
            return getToleratedRatio(metric) * (firstStage ? 2.4 : 1.6);
        }
        return toRatio(metric, getToleratedChange(metric) + (firstStage ? 0.17 : 0.07));
    }

    private static double getToleratedChange(MetricDefinition metric) {
        if (metric.hasToleratedChange() || !Layout.isDense(metric)) {
            return metric.getToleratedChange();
        }
        if (metric.getId() == BuiltInMetrics.WORKING_SHARE) {
            return WORKING_SHARE_CHANGE;
        }
        return isShare(metric) ? DEFAULT_SHARE_CHANGE : DEFAULT_CHANGE;
    }

    private static double toRatio(MetricDefinition metric, double change) {
        return Math.max(MIN_RATIO, 1 + getHarmSign(metric) * change);
    }
}
