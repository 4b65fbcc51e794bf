package dev.koru.gate.detector.incident;

import java.util.Arrays;

/**
 * Estimates how far one site's incident rates are above their baselines for reasons that affect all metrics: a busy shift,
 * which changes slowly, and a shock, which multiplies them for minutes. The estimate for a metric reads only the other metrics,
 * so harm cannot excuse itself. The estimate for the {@linkplain Signals#getSum sum} reads all, and is the null hypothesis.
 */
final class SiteLevel {
    // The hidden Markov model of a shock.
    private static final double SHOCK_EXCESS = 3;
    private static final double SHOCK_START_RATE = 3 / 86_400.0;
    private static final double SHOCK_END_RATE = 1 / 500.0;

    /** A longer rise is no shock, and none is assumed for SUSPENSION_SECONDS after it. */
    private static final double MAX_SHOCK_SECONDS = 1000;

    /** Nor is a rise whose other metrics have this log likelihood ratio against REFUTED_RATIO. Harm in a site's most frequent metric outweighs them in the filter. */
    private static final double REFUTING_LOG_RATIO = 6;

    private static final double REFUTED_RATIO = 3;

    private static final double SUSPENSION_SECONDS = 1800;

    private static final double SHIFT_MEMORY_SECONDS = 1800;
    private static final double SHIFT_PRIOR_COUNT = 10;
    private static final double MAX_SHIFT_LEVEL = 2;

    private static final double MIN_SHIFT_LEVEL = 0.5;

    // A candidate can improve a metric, and a baseline can be too high. So a level below 1 counts only as far as
    // all metrics with MIN_EXPECTED_COUNT events show it, of which MIN_QUIET_METRIC_COUNT are other ones.
    private static final double MIN_EXPECTED_COUNT = 8;
    private static final int MIN_QUIET_METRIC_COUNT = 2;

    private final int sum;

    // All by signal.
    private final double[] baselineRates;
    private final double[] shockProbabilities;
    private final double[] shiftLevels;
    private final double[] shiftCounts;
    private final double[] shiftExpectedCounts;
    private final double[] metricCounts;
    private final double[] metricExpectedCounts;
    private final double[] logGains;

    /** The log likelihood ratio that the metric has risen, since the current shock began. */
    private final double[] shockScores;

    private double filterSeconds;
    private double shiftSeconds;
    private double shockSeconds;
    private double suspensionEndSeconds;

    SiteLevel(Signals signals, double nowSeconds) {
        sum = signals.getSum();
        baselineRates = new double[signals.getCount()];
        shockProbabilities = new double[baselineRates.length];
        shiftLevels = new double[baselineRates.length];
        shiftCounts = new double[baselineRates.length];
        shiftExpectedCounts = new double[baselineRates.length];
        metricCounts = new double[baselineRates.length];
        metricExpectedCounts = new double[baselineRates.length];
        logGains = new double[baselineRates.length];
        shockScores = new double[sum];
        Arrays.fill(shiftLevels, 1);
        filterSeconds = nowSeconds;
        shiftSeconds = nowSeconds;
    }

    double getShiftLevel(int signal) {
        return shiftLevels[signal];
    }

    /** Returns the mean factor of a shock, which is 1 without one. */
    double getShockLevel(int signal) {
        return 1 + SHOCK_EXCESS * shockProbabilities[signal];
    }

    double getBaselineRate(int signal) {
        return baselineRates[signal];
    }

    /** Sets the events per second that the baselines predict for the site's working robots. */
    void setBaselineRate(int signal, double rate) {
        baselineRates[signal] = rate;
    }

    void addEvent(int eventSignal, double nowSeconds) {
        advanceFilters(nowSeconds);
        double nullLevel = getShockLevel(sum);
        shockScores[eventSignal] += Math.log(REFUTED_RATIO);
        metricCounts[eventSignal] += 1 - shockProbabilities[sum];
        for (int signal = 0; signal <= sum; signal++) {
            double level = getShockLevel(signal);
            logGains[signal] += Math.log((signal == sum ? 1 : level) / nullLevel);
            if (signal != eventSignal) {
                shiftCounts[signal] += 1 - shockProbabilities[signal];
                shockProbabilities[signal] *= (1 + SHOCK_EXCESS) / level;
            }
        }
    }

    /**
     * Returns, and resets, the log likelihood ratio of the site's events under the level for {@code signal} to that under the null
     * hypothesis. It is negative if a shock explains the events of that signal.
     */
    double takeLogGain(int signal) {
        double logGain = logGains[signal];
        logGains[signal] = 0;
        return logGain;
    }

    void advanceFilters(double nowSeconds) {
        double seconds = nowSeconds - filterSeconds;
        if (seconds <= 0) {
            return;
        }
        filterSeconds = nowSeconds;
        double nullExcessSeconds = advanceFilter(sum, seconds);
        double totalRate = shiftLevels[sum] * baselineRates[sum];
        logGains[sum] += totalRate * nullExcessSeconds;
        for (int signal = 0; signal < sum; signal++) {
            logGains[signal] += totalRate * (nullExcessSeconds - advanceFilter(signal, seconds));
        }
    }

    void updateShiftLevels(double nowSeconds) {
        double seconds = Math.min(SHIFT_MEMORY_SECONDS, nowSeconds - shiftSeconds);
        shiftSeconds = nowSeconds;
        shockSeconds = Math.max(0, shockSeconds + (shockProbabilities[sum] > 0.5 ? seconds : -seconds));
        Arrays.setAll(
                shockScores,
                signal -> shockProbabilities[sum] > 0.5
                        ? shockScores[signal] - (REFUTED_RATIO - 1) * baselineRates[signal] * seconds
                        : 0);
        if (shockSeconds > MAX_SHOCK_SECONDS || isShockRefuted()) {
            shockSeconds = 0;
            suspensionEndSeconds = nowSeconds + SUSPENSION_SECONDS;
        }
        double retention = 1 - seconds / SHIFT_MEMORY_SECONDS;
        for (int signal = 0; signal <= sum; signal++) {
            metricCounts[signal] *= retention;
            metricExpectedCounts[signal] = retention * metricExpectedCounts[signal]
                    + (1 - shockProbabilities[sum]) * baselineRates[signal] * seconds;
            shiftCounts[signal] *= retention;
            shiftExpectedCounts[signal] = retention * shiftExpectedCounts[signal]
                    + (1 - shockProbabilities[signal]) * getReadRate(signal) * seconds;
        }
        for (int signal = 0; signal <= sum; signal++) {
            double level =
                    (shiftCounts[signal] + SHIFT_PRIOR_COUNT) / (shiftExpectedCounts[signal] + SHIFT_PRIOR_COUNT);
            shiftLevels[signal] =
                    level < 1 ? Math.max(level, computeMinLevel(signal)) : Math.min(MAX_SHIFT_LEVEL, level);
        }
    }

    private boolean isShockRefuted() {
        return shockSeconds > 0
                && Arrays.stream(shockScores).sum()
                                - Arrays.stream(shockScores).max().orElse(0)
                        < -REFUTING_LOG_RATIO;
    }

    private double computeMinLevel(int signal) {
        double minLevel = MIN_SHIFT_LEVEL;
        int metricCount = 0;
        for (int other = 0; other < sum; other++) {
            double expectedCount = metricExpectedCounts[other];
            if (expectedCount >= MIN_EXPECTED_COUNT) {
                minLevel = Math.max(minLevel, Math.min(1, metricCounts[other] / expectedCount));
                metricCount += other == signal ? 0 : 1;
            }
        }
        return metricCount < MIN_QUIET_METRIC_COUNT ? 1 : Math.min(1, minLevel);
    }

    /** Applies {@code seconds} without an event, and returns the integral of the shock level less 1 over that time. */
    private double advanceFilter(int signal, double seconds) {
        double rate = shiftLevels[sum] * getReadRate(signal) + 1e-9;
        double survival = shockProbabilities[signal] * Math.exp(-SHOCK_EXCESS * rate * seconds);
        double likelihood = Math.max(1e-300, 1 - shockProbabilities[signal] + survival);
        double probability = survival / likelihood;
        probability += Math.min(seconds, 1 / SHOCK_END_RATE)
                * ((1 - probability) * SHOCK_START_RATE - probability * SHOCK_END_RATE);
        shockProbabilities[signal] = filterSeconds < suspensionEndSeconds ? 0 : probability;
        return -Math.log(likelihood) / rate;
    }

    /** Returns the baseline rate of the metrics that the estimate for {@code signal} reads. */
    private double getReadRate(int signal) {
        return Math.max(0, baselineRates[sum] - (signal == sum ? 0 : baselineRates[signal]));
    }
}
