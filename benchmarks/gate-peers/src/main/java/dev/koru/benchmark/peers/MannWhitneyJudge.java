package dev.koru.benchmark.peers;

import java.util.Arrays;

/**
 * The rule of Kayenta's {@code MannWhitneyClassifier}: the canary is high if the lower end of the confidence interval of
 * the location shift exceeds a fraction of the Hodges-Lehmann estimate.
 *
 * <p>The judge runs after every step on the last {@code sampleCount} steps. The statistic is the ratio of means while
 * the canary is high, so the tuned threshold is the allowed increase.
 */
record MannWhitneyJudge(int stepSeconds, int sampleCount) implements Detector {
    private static final double NORMAL_QUANTILE_98_PERCENT_TWO_SIDED = 2.326348;
    private static final double TOLERANCE = 0.25;

    @Override
    public Reference reference() {
        return Reference.CONTROLS;
    }

    @Override
    public RunningMaximum computeStatistic(CountSeries series) {
        int step = stepSeconds / series.resolutionSeconds();
        double[] canary = new double[series.getLength() / step];
        double[] control = new double[canary.length];
        RunningMaximum statistic = new RunningMaximum();
        int size = 0;
        double canarySum = 0;
        double controlSum = 0;
        for (int end = step; end < series.getLength(); end += step) {
            double canaryExpected = series.canaryExpected()[end] - series.canaryExpected()[end - step];
            double controlExpected = series.controlExpected()[end] - series.controlExpected()[end - step];
            if (canaryExpected == 0 || controlExpected == 0) {
                continue;
            }
            canary[size] = (series.canaryCounts()[end] - series.canaryCounts()[end - step]) / canaryExpected;
            control[size] = (series.controlCounts()[end] - series.controlCounts()[end - step]) / controlExpected;
            canarySum += canary[size] - (size < sampleCount ? 0 : canary[size - sampleCount]);
            controlSum += control[size] - (size < sampleCount ? 0 : control[size - sampleCount]);
            int start = Math.max(0, ++size - sampleCount);
            double ratio = canarySum / (controlSum + 1 / controlExpected);
            if (ratio > Math.max(1, statistic.getMaximum())
                    && isMostlyPositive(canary, start, size)
                    && isCanaryHigh(
                            Arrays.copyOfRange(canary, start, size), Arrays.copyOfRange(control, start, size))) {
                statistic.addValue(end * series.resolutionSeconds(), ratio);
            }
        }
        return statistic;
    }

    /** Uses the normal approximation for the rank of the interval's lower end among the pairwise differences. */
    static boolean isCanaryHigh(double[] canary, double[] control) {
        int pairCount = canary.length * control.length;
        double deviation = Math.sqrt(pairCount * (canary.length + control.length + 1) / 12.0);
        int lowerIndex = (int) Math.floor(pairCount / 2.0 - NORMAL_QUANTILE_98_PERCENT_TWO_SIDED * deviation - 0.5);
        if (countNonPositiveDifferences(canary, control) > lowerIndex) {
            return false;
        }
        double[] differences = new double[pairCount];
        Arrays.setAll(differences, index -> canary[index / control.length] - control[index % control.length]);
        Arrays.sort(differences);
        double estimate = (differences[(pairCount - 1) / 2] + differences[pairCount / 2]) / 2;
        return differences[lowerIndex] > TOLERANCE * estimate;
    }

    /** A necessary condition of a high canary that is cheap to check. */
    private static boolean isMostlyPositive(double[] samples, int start, int end) {
        int positiveCount = 0;
        for (int index = start; index < end; index++) {
            positiveCount += samples[index] > 0 ? 1 : 0;
        }
        return 2 * positiveCount > end - start;
    }

    private static int countNonPositiveDifferences(double[] canary, double[] control) {
        int count = 0;
        for (double canaryValue : canary) {
            for (double controlValue : control) {
                count += canaryValue <= controlValue ? 1 : 0;
            }
        }
        return count;
    }
}
