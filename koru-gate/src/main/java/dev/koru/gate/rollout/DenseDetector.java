package dev.koru.gate.rollout;

import dev.koru.gate.count.MetricSums;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.rollout.Assignments.Arm;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Raises a suspicion when one dense metric of the cohorts on the candidate falls away from their last minutes, in a pooled
 * scope. It is a CUSUM whose allowance and threshold follow the noise of the last hour.
 */
final class DenseDetector {
    private static final int MIN_SAMPLE_COUNT = 12;
    private static final int NOISE_SAMPLE_COUNT = 360;

    /** The standard deviation of a normal variable over its mean magnitude. */
    private static final double DEVIATION_FACTOR = 1.25;

    private static final double ALLOWANCE_DEVIATIONS = 1.5;
    private static final double THRESHOLD_DEVIATIONS = 8;
    private static final int MIN_STEADY_SITE_COUNT = 20;

    /** A class at fewer sites is left to {@link DenseLevelDetector}. */
    private static final int MIN_CLASS_SITE_COUNT = 4;

    private static final class State {
        int sampleCount;

        /** The mean magnitude of the relative change, times the square root of the number of cohorts. */
        double noise;

        double score;
        final ArmSums candidate = new ArmSums();
        final ArmSums control = new ArmSums();

        ArmSums getSums(Arm arm) {
            return arm == Arm.CANDIDATE ? candidate : control;
        }
    }

    /** The sums of one arm in the current interval, and in the run of intervals since the score was last 0. */
    private static final class ArmSums {
        double intervalObserved;
        double intervalExpected;
        double earlierObserved;
        double earlierExpected;
        int cohortCount;

        void addCohort(double observed, double expected) {
            intervalObserved += observed;
            intervalExpected += expected;
            cohortCount++;
        }

        double getRunRatio() {
            return (earlierObserved + intervalObserved) / (earlierExpected + intervalExpected);
        }

        void startInterval(boolean runContinues) {
            earlierObserved = runContinues ? earlierObserved + intervalObserved : 0;
            earlierExpected = runContinues ? earlierExpected + intervalExpected : 0;
            intervalObserved = 0;
            intervalExpected = 0;
            cohortCount = 0;
        }
    }

    private final RolloutContext context;
    private final Layout layout;
    private final int metric;
    private final int metricId;
    private final double priorCount;
    private final MetricDefinition definition;
    private final State[] states;

    /** By cohort, the indexes in {@link #states} of its hardware revision and its task. */
    private final int[] classIndexes;

    // By cohort, at the start of the interval. The baseline is NaN if the cohort was not wholly on the candidate.
    private final double[] numerators;
    private final double[] denominators;
    private final double[] baselines;

    DenseDetector(RolloutContext context, int metric) {
        this.context = context;
        this.metric = metric;
        layout = context.layout;
        definition = layout.getMetric(metric);
        metricId = definition.getId();
        priorCount = Tolerances.isShare(definition) ? 1 : 0;
        states = IntStream.range(layout.getFirstPooledScope(), layout.getScopeCount())
                .mapToObj(scope -> new State())
                .toArray(State[]::new);
        classIndexes = layout.streamCohorts()
                .flatMap(cohort -> IntStream.of(0, 1)
                        .map(offset -> layout.getScopes(cohort)[Layout.FIRST_POOLED_POSITION + offset]
                                - layout.getFirstPooledScope()))
                .toArray();
        numerators = new double[layout.getCohortCount()];
        denominators = new double[numerators.length];
        baselines = new double[numerators.length];
        Arrays.fill(baselines, Double.NaN);
    }

    /** Scores the interval that ends now. {@code arms} has the model of each cohort, or {@link Arm#NONE} to skip it. */
    void finishInterval(Arm[] arms) {
        for (int cohort = 0; cohort < arms.length; cohort++) {
            addCohort(cohort, arms[cohort]);
        }
        for (int scope : layout.listPooledScopes()) {
            updateScore(scope, states[scope - layout.getFirstPooledScope()], arms);
        }
        for (State state : states) {
            state.candidate.startInterval(state.score > 0);
            state.control.startInterval(state.score > 0);
        }
    }

    private void addCohort(int cohort, Arm arm) {
        MetricSums sums = context.observations.getSums(cohort);
        double numerator = sums.getNumerator(metricId);
        double denominator = sums.getDenominator(metricId);
        double recentDenominator = sums.getRecentDenominator(metricId);
        double observed = numerator - numerators[cohort];
        double expected = (denominator - denominators[cohort]) * baselines[cohort];
        numerators[cohort] = numerator;
        denominators[cohort] = denominator;
        boolean watched = arm != Arm.NONE && recentDenominator > 0;
        baselines[cohort] = watched ? (sums.getRecentNumerator(metricId) + priorCount) / recentDenominator : Double.NaN;
        if (watched && expected > 0) {
            states[classIndexes[2 * cohort]].getSums(arm).addCohort(observed, expected);
            states[classIndexes[2 * cohort + 1]].getSums(arm).addCohort(observed, expected);
            states[states.length - 1].getSums(arm).addCohort(observed, expected);
        }
    }

    private void updateScore(int scope, State state, Arm[] arms) {
        if (state.candidate.cohortCount == 0) {
            return;
        }
        int sign = Tolerances.getHarmSign(definition);
        double worsening = sign * (state.candidate.intervalObserved / state.candidate.intervalExpected - 1);
        double deviation = DEVIATION_FACTOR * state.noise / Math.sqrt(state.candidate.cohortCount);
        double allowance =
                Math.max(Math.abs(Tolerances.getToleratedRatio(definition) - 1), ALLOWANCE_DEVIATIONS * deviation);
        state.score = state.sampleCount < MIN_SAMPLE_COUNT ? 0 : Math.max(0, state.score + worsening - allowance);
        state.sampleCount = Math.min(NOISE_SAMPLE_COUNT, state.sampleCount + 1);
        state.noise += (Math.abs(worsening) * Math.sqrt(state.candidate.cohortCount) - state.noise) / state.sampleCount;
        if (state.score > THRESHOLD_DEVIATIONS * deviation && isWorthProbing(scope, state, arms)) {
            context.alarms.raiseAlarm(Alarm.ofSuspicion(scope, metric, state.candidate.getRunRatio(), 1));
            state.score = 0;
        }
    }

    private boolean isWorthProbing(int scope, State state, Arm[] arms) {
        int sign = Tolerances.getHarmSign(definition);
        double ratio = state.candidate.getRunRatio();
        // A change in demand reaches the controls too.
        if (10 * state.control.cohortCount >= state.candidate.cohortCount
                && 2 * sign * (state.control.getRunRatio() - 1) > sign * (ratio - 1)) {
            return false;
        }
        // The demand at a few sites often dips, and a probe of a class or a small fleet switches most of its cohorts.
        long siteCount = Arrays.stream(layout.getMembers(scope))
                .filter(cohort -> arms[cohort] == Arm.CANDIDATE && baselines[cohort] > 0)
                .map(layout::getSite)
                .distinct()
                .count();
        if (siteCount < MIN_STEADY_SITE_COUNT) {
            return isGrossChange(definition, ratio)
                    && (scope == layout.getFleetScope() || siteCount >= MIN_CLASS_SITE_COUNT);
        }
        return (scope == layout.getFleetScope() && state.candidate.cohortCount >= 2 * DenseProbe.COHORT_COUNT)
                || isBeyondWideLimit(definition, ratio);
    }

    /** Returns whether {@code ratio} is worse than the first stage's limit. */
    static boolean isBeyondWideLimit(MetricDefinition metric, double ratio) {
        return Tolerances.getHarmSign(metric) * (ratio - Tolerances.getLimitRatio(metric, true)) > 0;
    }

    /** Returns whether {@code ratio} is twice as far from 1 as the first stage's limit, on a logarithmic scale. */
    static boolean isGrossChange(MetricDefinition metric, double ratio) {
        return Tolerances.getHarmSign(metric) * (ratio - Math.pow(Tolerances.getLimitRatio(metric, true), 2)) > 0;
    }
}
