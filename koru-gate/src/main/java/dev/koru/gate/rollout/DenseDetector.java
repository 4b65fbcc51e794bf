package dev.koru.gate.rollout;

import dev.koru.gate.count.CohortCounts;
import dev.koru.gate.count.MetricSums;
import dev.koru.gate.count.RobotGauge;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Raises a suspicion when one dense metric of the cohorts on the candidate falls away from their last minutes, in a pooled
 * scope. It is a CUSUM whose allowance and threshold follow the noise of the last hour.
 */
final class DenseDetector {
    private static final long INTERVAL_MILLIS = 10_000;

    /** The interval while no cohort reports the metric. */
    private static final long IDLE_INTERVAL_MILLIS = 300_000;

    private static final int MIN_SAMPLE_COUNT = 12;
    private static final int NOISE_SAMPLE_COUNT = 360;

    /** The standard deviation of a normal variable over its mean magnitude. */
    private static final double DEVIATION_FACTOR = 1.25;

    private static final double ALLOWANCE_DEVIATIONS = 1.5;
    private static final double THRESHOLD_DEVIATIONS = 8;

    private static final class State {
        int sampleCount;

        /** The mean magnitude of the relative change, times the square root of the number of cohorts. */
        double noise;

        double score;
        double observedSum;
        double expectedSum;
        double intervalObserved;
        double intervalExpected;
        int cohortCount;
    }

    private final RolloutContext context;
    private final Layout layout;
    private final int metric;
    private final MetricDefinition definition;
    private final State[] states;

    // By cohort, at the start of the interval. The baseline is NaN if the cohort was not wholly on the candidate.
    private final double[] numerators;
    private final double[] denominators;
    private final double[] baselines;
    private long nextIntervalMillis;

    DenseDetector(RolloutContext context, int metric) {
        this.context = context;
        this.metric = metric;
        layout = context.layout;
        definition = layout.getMetric(metric);
        states = IntStream.range(layout.getFirstPooledScope(), layout.getScopeCount())
                .mapToObj(scope -> new State())
                .toArray(State[]::new);
        numerators = new double[layout.getCohortCount()];
        denominators = new double[numerators.length];
        baselines = new double[numerators.length];
        Arrays.fill(baselines, Double.NaN);
    }

    void finishDueInterval() {
        if (context.getTimeMillis() < nextIntervalMillis) {
            return;
        }
        boolean expectsData = false;
        for (int cohort = 0; cohort < numerators.length; cohort++) {
            addCohort(cohort);
            expectsData |= denominators[cohort] > 0
                    || !context.observations.getCohort(cohort).isKnown();
        }
        for (int scope : layout.listPooledScopes()) {
            updateScore(scope, states[scope - layout.getFirstPooledScope()]);
        }
        for (State state : states) {
            state.intervalObserved = 0;
            state.intervalExpected = 0;
            state.cohortCount = 0;
        }
        nextIntervalMillis = context.getTimeMillis() + (expectsData ? INTERVAL_MILLIS : IDLE_INTERVAL_MILLIS);
    }

    private void addCohort(int cohort) {
        CohortCounts counts = context.observations.getCohort(cohort);
        MetricSums sums = counts.getSums();
        int metricId = definition.getId();
        double observed = sums.getNumerator(metricId) - numerators[cohort];
        double expected = (sums.getDenominator(metricId) - denominators[cohort]) * baselines[cohort];
        numerators[cohort] = sums.getNumerator(metricId);
        denominators[cohort] = sums.getDenominator(metricId);
        Assignments assignments = context.assignments;
        boolean watched = sums.getRecentDenominator(metricId) > 0
                && assignments.isOnCandidate(cohort)
                && !assignments.isProbed(cohort)
                && !assignments.isInWashout(cohort)
                && context.observations.getCandidate(cohort).getRobotCount(RobotGauge.REPORTING)
                        >= 0.8 * counts.getRobotCount(RobotGauge.REPORTING);
        baselines[cohort] = watched
                ? (sums.getRecentNumerator(metricId) + (Tolerances.isShare(definition) ? 1 : 0))
                        / sums.getRecentDenominator(metricId)
                : Double.NaN;
        int[] scopes = layout.getScopes(cohort);
        for (int position = Layout.FIRST_POOLED_POSITION;
                position < scopes.length && watched && expected > 0;
                position++) {
            State state = states[scopes[position] - layout.getFirstPooledScope()];
            state.intervalObserved += observed;
            state.intervalExpected += expected;
            state.cohortCount++;
        }
    }

    private void updateScore(int scope, State state) {
        if (state.cohortCount == 0) {
            return;
        }
        int sign = Tolerances.getHarmSign(definition);
        double worsening = sign * (state.intervalObserved / state.intervalExpected - 1);
        double deviation = DEVIATION_FACTOR * state.noise / Math.sqrt(state.cohortCount);
        double allowance =
                Math.max(Math.abs(Tolerances.getToleratedRatio(definition) - 1), ALLOWANCE_DEVIATIONS * deviation);
        state.score = state.sampleCount < MIN_SAMPLE_COUNT ? 0 : Math.max(0, state.score + worsening - allowance);
        state.observedSum = state.score > 0 ? state.observedSum + state.intervalObserved : 0;
        state.expectedSum = state.score > 0 ? state.expectedSum + state.intervalExpected : 0;
        state.sampleCount = Math.min(NOISE_SAMPLE_COUNT, state.sampleCount + 1);
        state.noise += (Math.abs(worsening) * Math.sqrt(state.cohortCount) - state.noise) / state.sampleCount;
        // A probe of a class or of a small fleet switches most of its cohorts, so only a large change is worth one.
        boolean cheapProbe = scope == layout.getFleetScope() && state.cohortCount >= 2 * DenseProbe.COHORT_COUNT;
        if (state.score > THRESHOLD_DEVIATIONS * deviation
                && (cheapProbe
                        || sign * (state.observedSum / state.expectedSum - Tolerances.getLimitRatio(definition, true))
                                > 0)) {
            context.alarms.raiseAlarm(Alarm.ofSuspicion(scope, metric, state.observedSum / state.expectedSum, 1));
            state.score = 0;
        }
    }
}
