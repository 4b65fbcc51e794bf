package dev.koru.gate.detector.dense;

import dev.koru.count.MetricSums;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.experiment.DenseArms;
import dev.koru.gate.state.Assignments.Arm;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.ScopeMapping;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.function.Consumer;

/**
 * Raises an anomaly when one dense metric stays worse than its history for hours, in a scope of any size. At one site, a
 * fall of minutes or of one shift is ordinary demand, so {@link DenseDetector} must ignore it.
 */
final class DenseLevelDetector {
    static final long WINDOW_MILLIS = 1_200_000;

    /** The score counts windows at twice the first stage's limit. This is 12 hours of them. */
    private static final double THRESHOLD = 36;

    /** The same for the working share of a site or class, which follows demand less than other dense metrics do. */
    private static final double WORKING_SHARE_THRESHOLD = 12;

    /** A cohort below this working share may be off shift. */
    private static final double MAX_OFF_SHIFT_SHARE = 0.1;

    private static final double MAX_WINDOW_SCORE = 4;

    /** Each alarm multiplies its scope's threshold by this, because the history may be out of date. */
    private static final double BACKOFF = 3;

    /** A scope's window continues until it has this many events, so that a rare metric is no noisier than others. */
    private static final double MIN_WINDOW_EVENT_COUNT = 25;

    private final RolloutContext context;
    private final Consumer<Finding> reporter;
    private final Layout layout;
    private final int metric;
    private final MetricDefinition definition;

    // By cohort, at the start of the window. A cohort is skipped unless it had the candidate then.
    private final double[] numerators;
    private final double[] denominators;
    private final boolean[] watched;

    // By scope.
    private final double[] scores;
    private final int[] alarmCounts;
    private final double[] windowObserved;
    private final double[] windowExpected;
    private final double[] windowEventCounts;

    DenseLevelDetector(RolloutContext context, Consumer<Finding> reporter, int metric) {
        this.context = context;
        this.reporter = reporter;
        this.metric = metric;
        layout = context.layout;
        definition = layout.getMetric(metric);
        numerators = new double[layout.getCohortCount()];
        denominators = new double[numerators.length];
        watched = new boolean[numerators.length];
        scores = new double[layout.getScopeCount()];
        alarmCounts = new int[scores.length];
        windowObserved = new double[scores.length];
        windowExpected = new double[scores.length];
        windowEventCounts = new double[scores.length];
    }

    void inheritScores(DenseLevelDetector previous, ScopeMapping mapping) {
        mapping.copyCohorts(previous.numerators, numerators);
        mapping.copyCohorts(previous.denominators, denominators);
        mapping.copyCohorts(previous.watched, watched);
        mapping.copyScopes(previous.scores, scores, 1);
        mapping.copyScopes(previous.alarmCounts, alarmCounts, 1);
        mapping.copyScopes(previous.windowObserved, windowObserved, 1);
        mapping.copyScopes(previous.windowExpected, windowExpected, 1);
        mapping.copyScopes(previous.windowEventCounts, windowEventCounts, 1);
    }

    /** Scores the window that ends now. {@code arms} has the model of each cohort. */
    void finishWindow(Arm[] arms) {
        double[] observed = new double[scores.length];
        double[] expected = new double[scores.length];
        for (int cohort = 0; cohort < arms.length; cohort++) {
            addCohort(cohort, arms[cohort] == Arm.CANDIDATE, observed, expected);
        }
        boolean alarmRaised = false;
        for (int scope = layout.getFleetScope(); scope >= 0; scope--) {
            if (!(expected[scope] > 0)) {
                continue;
            }
            windowObserved[scope] += observed[scope];
            windowExpected[scope] += expected[scope] * computeOuterRatio(scope, observed, expected);
            // A rise in a share that was nearly 0 has events, although none are expected.
            if (Math.max(windowEventCounts[scope], Tolerances.isShare(definition) ? windowObserved[scope] : 0)
                    < MIN_WINDOW_EVENT_COUNT) {
                continue;
            }
            double ratio = windowObserved[scope] / windowExpected[scope];
            windowObserved[scope] = 0;
            windowExpected[scope] = 0;
            windowEventCounts[scope] = 0;
            double gain = (ratio - 1) / (Tolerances.getLimitRatio(definition, true) - 1) - 1;
            scores[scope] = Math.max(0, scores[scope] + Math.min(MAX_WINDOW_SCORE, gain));
            // One alarm per window, the widest first, bounds the switches that a wrong history can cause.
            if (!alarmRaised
                    && gain > 0
                    && scores[scope] >= getThreshold(scope) * Math.pow(BACKOFF, alarmCounts[scope])) {
                reporter.accept(Finding.ofAnomaly(scope, metric, ratio, 1));
                scores[scope] = 0;
                alarmCounts[scope]++;
                alarmRaised = true;
            }
        }
    }

    private double getThreshold(int scope) {
        return isWorkingShare() && !layout.isCohort(scope) && scope != layout.getFleetScope()
                ? WORKING_SHARE_THRESHOLD
                : THRESHOLD;
    }

    private boolean isWorkingShare() {
        return definition.getId() == BuiltInMetrics.WORKING_SHARE;
    }

    private void addCohort(int cohort, boolean onCandidate, double[] observed, double[] expected) {
        MetricSums sums = context.observations.getSums(cohort);
        double numerator = sums.getNumerator(definition.getId());
        double denominator = sums.getDenominator(definition.getId());
        if (watched[cohort] && onCandidate && denominator > denominators[cohort]) {
            double addedDenominator = denominator - denominators[cohort];
            double expectedNumerator =
                    context.observations.getDenseBaselines(metric).getUsualValue(cohort) * addedDenominator;
            double eventCount = DenseArms.countEvents(definition, addedDenominator, expectedNumerator);
            boolean offShift = isWorkingShare()
                    && !layout.worksAroundTheClock(cohort)
                    && numerator - numerators[cohort] < MAX_OFF_SHIFT_SHARE * addedDenominator;
            for (int scope : offShift ? new int[] {layout.getFleetScope()} : layout.getScopes(cohort)) {
                observed[scope] += numerator - numerators[cohort];
                expected[scope] += expectedNumerator;
                windowEventCounts[scope] += eventCount;
            }
        }
        numerators[cohort] = numerator;
        denominators[cohort] = denominator;
        watched[cohort] = onCandidate;
    }

    /** Returns the ratio in the rest of a cohort's site, or of the fleet, if that is the larger part and also worse; else 1. */
    private double computeOuterRatio(int scope, double[] observed, double[] expected) {
        int outer = layout.isCohort(scope) ? layout.getSite(scope) : layout.getFleetScope();
        double restExpected = expected[outer] - expected[scope];
        double ratio = (observed[outer] - observed[scope]) / restExpected;
        return restExpected >= expected[scope] && ratio > 0 && Tolerances.getHarmSign(definition) * (ratio - 1) > 0
                ? ratio
                : 1;
    }
}
