package dev.koru.benchmark.peers;

import java.util.Arrays;

/**
 * A mixture sequential probability ratio test on the counts since the start of the stage, against the null hypothesis
 * that the rate ratio is {@code margin}. The likelihood is Poisson against history, and binomial, conditional on the
 * total count, against controls. The statistic is the logarithm of the mean likelihood ratio.
 */
record MixtureSprt(Reference reference, double margin) implements Detector {
    private static final double[] LOG_EFFECTS = {0.15, 0.3, 0.6, 1.0, 1.5, 2.3};
    private static final double[] EXCESS_RATIOS =
            Arrays.stream(LOG_EFFECTS).map(Math::expm1).toArray();
    /** Above any useful threshold. Stopping here bounds the cost of a harmful trial. */
    private static final double MAX_STATISTIC = 2_000;

    @Override
    public RunningMaximum computeStatistic(CountSeries series) {
        RunningMaximum statistic = new RunningMaximum();
        double[] logRatios = new double[LOG_EFFECTS.length];
        for (int end = 1; end < series.getLength() && statistic.getMaximum() < MAX_STATISTIC; end++) {
            double count = series.canaryCounts()[end];
            double total = count + series.controlCounts()[end];
            double expected = margin * series.canaryExpected()[end];
            double share = expected / (expected + series.controlExpected()[end]);
            // The statistic is positive only above the null expectation, and a new maximum needs a canary event.
            if (count > series.canaryCounts()[end - 1]
                    && count > (reference == Reference.HISTORY ? expected : share * total)) {
                for (int index = 0; index < logRatios.length; index++) {
                    logRatios[index] = count * LOG_EFFECTS[index]
                            - (reference == Reference.HISTORY
                                    ? expected * EXCESS_RATIOS[index]
                                    : total * Math.log(1 + share * EXCESS_RATIOS[index]));
                }
                statistic.addValue(
                        end * series.resolutionSeconds(), Math.min(MAX_STATISTIC, computeLogMean(logRatios)));
            }
        }
        return statistic;
    }

    private static double computeLogMean(double[] logarithms) {
        double maximum = Double.NEGATIVE_INFINITY;
        for (double logarithm : logarithms) {
            maximum = Math.max(maximum, logarithm);
        }
        double sum = 0;
        for (double logarithm : logarithms) {
            sum += Math.exp(logarithm - maximum);
        }
        return maximum + Math.log(sum / logarithms.length);
    }
}
