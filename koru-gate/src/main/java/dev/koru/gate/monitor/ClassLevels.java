package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.plan.TrackedClasses;
import dev.koru.gate.proto.RolloutSnapshot;
import java.util.Arrays;

/**
 * Follows the drift that all cohorts of a hardware revision or task share, on the controls of one rollout and
 * partition. A class's <em>level</em> multiplies the baselines of its canaries and controls alike, so a change in a
 * whole class is not taken for an effect of the candidate. It depends on past control events only.
 *
 * <p>Each control event is one gradient step on the likelihood of its class, given its site. The levels of all tasks
 * keep their sum, as do those of all hardware revisions.
 */
final class ClassLevels {
    /** A level follows about 800 events of its class, with a standard deviation of 3% (journal/gate-class-levels.md). */
    private static final double STEP = 1.0 / 600;

    private static final double MIN_LEVEL = 0.1;
    private static final int METRIC_COUNT = Metric.BEHAVIORAL.size();

    /** Indexed by {@code scope * METRIC_COUNT + metric}. */
    private final double[] levels;

    private final double[] stepsByScope;

    ClassLevels(int scopeCount) {
        levels = new double[scopeCount * METRIC_COUNT];
        stepsByScope = new double[scopeCount];
        Arrays.fill(levels, 1);
    }

    /** The other classes keep their last level. */
    void setTrackedClasses(TrackedClasses classes) {
        Arrays.setAll(stepsByScope, scope -> classes.containsClass(scope) ? STEP : 0);
    }

    /** Returns the product of the levels of a cohort's classes. */
    double computeFactor(int[] classScopes, Metric metric) {
        double factor = 1;
        if (metric.isBehavioral()) {
            for (int scope : classScopes) {
                factor *= levels[scope * METRIC_COUNT + metric.ordinal()];
            }
        }
        return factor;
    }

    /** Adds a control's event (1), or subtracts its expected share of one, in a behavioral {@code metric}. */
    void addResidual(int[] classScopes, Metric metric, double residual) {
        for (int scope : classScopes) {
            int index = scope * METRIC_COUNT + metric.ordinal();
            levels[index] = Math.max(MIN_LEVEL, levels[index] + stepsByScope[scope] * residual);
        }
    }

    void saveState(RolloutSnapshot.Builder state) {
        Arrays.stream(levels).forEach(state::addClassLevels);
    }

    void restoreState(RolloutSnapshot state) {
        Arrays.setAll(levels, state::getClassLevels);
    }
}
