package dev.koru.benchmark.peers;

import java.util.Arrays;

/**
 * The rule of Flagger and Argo Rollouts: query a windowed rate at a fixed interval, and roll back at the
 * {@code failureLimit}-th result above the threshold (https://docs.flagger.app/usage/metrics and
 * https://argoproj.github.io/argo-rollouts/features/analysis/).
 *
 * <p>The statistic is the {@code failureLimit}-th largest rate ratio so far. Checks start at once, with the count of a
 * partial window divided by the expectation of a full one.
 */
record IntervalThreshold(Reference reference, int windowSeconds, int intervalSeconds, int failureLimit)
        implements Detector {

    @Override
    public RunningMaximum computeStatistic(CountSeries series) {
        int window = windowSeconds / series.resolutionSeconds();
        int interval = intervalSeconds / series.resolutionSeconds();
        RunningMaximum statistic = new RunningMaximum();
        double[] largestRatios = new double[failureLimit];
        for (int end = interval; end < series.getLength(); end += interval) {
            int start = Math.max(0, end - window);
            double expected = (series.canaryExpected()[end] - series.canaryExpected()[start]) * window / (end - start);
            // The floor keeps a window that falls mostly within an outage from inflating the ratio.
            expected = Math.max(expected, series.canaryExpected()[end] * window / end);
            if (reference == Reference.CONTROLS) {
                expected *= series.computeControlFactor(start, end);
            }
            double count = series.canaryCounts()[end] - series.canaryCounts()[start];
            if (expected > 0 && count > largestRatios[0] * expected) {
                largestRatios[0] = count / expected;
                Arrays.sort(largestRatios);
                statistic.addValue(end * series.resolutionSeconds(), largestRatios[0]);
            }
        }
        return statistic;
    }
}
