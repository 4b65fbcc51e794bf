package dev.koru.gate.scheduler;

import dev.koru.count.CohortCounts;
import dev.koru.count.ModelCounts;
import dev.koru.gate.detector.incident.Signals;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import java.util.Arrays;
import java.util.OptionalInt;

/**
 * Finds the start of a flood in one cohort, in any incident metric, from its raw events. The debounce would hide it, and it cannot
 * wait for the end of a washout.
 */
final class BurstTest {
    private static final long WINDOW_MILLIS = 60_000;
    private static final int MIN_RAW_COUNT = 6;

    /** The events must be on this many robots, or on two thirds of a smaller cohort. */
    private static final int MIN_ROBOT_COUNT = 4;

    /** This many events suffice on any robots, unless one was flooding before. */
    private static final int UNSPREAD_RAW_COUNT = 30;

    // The events need this log likelihood ratio against this many times the baseline, which a switch or a shock may
    // cause.
    private static final double MIN_STRENGTH = 6;
    private static final double NULL_RATIO = 12;

    /** The same holds for this many events per robot and second, which the debounce still passes. */
    private static final double MIN_NULL_RATE = 30 / 3600.0;

    private final RolloutContext context;
    private final int cohort;
    private final boolean candidateOnly;
    private final int[] metrics;
    private final int workingCount;

    // By index in metrics.
    private final double[] rates;
    private final boolean[] hadFloodingRobot;
    private final long[] startRawCounts;
    private final long[] startDebouncedCounts;

    private long startMillis;

    /** With {@code candidateOnly}, it ignores the events on other models. */
    BurstTest(RolloutContext context, Signals signals, int cohort, boolean candidateOnly) {
        this.context = context;
        this.cohort = cohort;
        this.candidateOnly = candidateOnly;
        metrics = signals.listMetrics(signals.getSum());
        workingCount = context.observations.getWorkingCount(cohort);
        rates = Arrays.stream(metrics)
                .mapToDouble(metric -> context.offsets.getRate(metric, cohort)
                        * context.baselines.getDebouncedRatio(metric, cohort)
                        * workingCount)
                .toArray();
        hadFloodingRobot = new boolean[metrics.length];
        for (int index = 0; index < metrics.length; index++) {
            hadFloodingRobot[index] = context.observations
                            .getCohort(cohort)
                            .countFloodingRobots(context.layout.getMetricId(metrics[index]))
                    > 0;
        }
        startRawCounts = new long[metrics.length];
        startDebouncedCounts = new long[metrics.length];
        restartWindow();
    }

    /** Forgets the events so far. */
    void restartWindow() {
        startMillis = context.getTimeMillis();
        Arrays.setAll(startRawCounts, this::readRawCount);
        Arrays.setAll(startDebouncedCounts, this::readDebouncedCount);
    }

    /** Returns the metric that floods, if any does. */
    OptionalInt findFloodingMetric() {
        long elapsedMillis = context.getTimeMillis() - startMillis;
        for (int index = 0; index < metrics.length; index++) {
            long rawCount = readRawCount(index) - startRawCounts[index];
            if (rawCount >= MIN_RAW_COUNT
                    && Finding.computeStrength(
                                    (double) rawCount,
                                    Math.max(NULL_RATIO * rates[index], MIN_NULL_RATE * workingCount)
                                            * (1 + (double) elapsedMillis / 1000))
                            >= MIN_STRENGTH
                    && (isSpread(index) || (rawCount >= UNSPREAD_RAW_COUNT && !hadFloodingRobot[index]))) {
                return OptionalInt.of(metrics[index]);
            }
        }
        if (elapsedMillis >= WINDOW_MILLIS) {
            restartWindow();
        }
        return OptionalInt.empty();
    }

    private boolean isSpread(int index) {
        return readDebouncedCount(index) - startDebouncedCounts[index]
                >= Math.min(MIN_ROBOT_COUNT, (2 * workingCount + 2) / 3);
    }

    private long readRawCount(int index) {
        int metricId = context.layout.getMetricId(metrics[index]);
        return candidateOnly
                ? getCandidate().getRawCount(metricId)
                : getCohort().getRawCount(metricId);
    }

    private long readDebouncedCount(int index) {
        int metricId = context.layout.getMetricId(metrics[index]);
        return candidateOnly
                ? getCandidate().getDebouncedCount(metricId)
                : getCohort().getDebouncedCount(metricId);
    }

    private ModelCounts getCandidate() {
        return context.observations.getCandidate(cohort);
    }

    private CohortCounts getCohort() {
        return context.observations.getCohort(cohort);
    }
}
