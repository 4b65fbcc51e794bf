package dev.koru.benchmark.peers;

/**
 * Page's cumulative sum test for a change of the rate ratio from {@code margin} to {@code factor * margin} at an unknown
 * time. It has the likelihoods of {@link MixtureSprt}.
 */
record PageCusum(Reference reference, double margin, double factor) implements Detector {
    @Override
    public RunningMaximum computeStatistic(CountSeries series) {
        RunningMaximum statistic = new RunningMaximum();
        double logFactor = Math.log(factor);
        double sum = 0;
        for (int end = 1; end < series.getLength(); end++) {
            double count = series.canaryCounts()[end] - series.canaryCounts()[end - 1];
            if (sum == 0 && count == 0) {
                continue;
            }
            double expected = margin * (series.canaryExpected()[end] - series.canaryExpected()[end - 1]);
            double decrement = expected * (factor - 1);
            if (reference == Reference.CONTROLS) {
                double total = count + series.controlCounts()[end] - series.controlCounts()[end - 1];
                double totalExpected = expected + series.controlExpected()[end] - series.controlExpected()[end - 1];
                decrement = total == 0 ? 0 : total * Math.log(expected == 0 ? factor : 1 + decrement / totalExpected);
            }
            sum = Math.max(0, sum + count * logFactor - decrement);
            statistic.addValue(end * series.resolutionSeconds(), sum);
        }
        return statistic;
    }
}
