package dev.koru.benchmark.peers;

/** A decision rule without its threshold: it alarms when its statistic exceeds the threshold that tuning assigns. */
sealed interface Detector permits IntervalThreshold, MannWhitneyJudge, MixtureSprt, PageCusum {
    RunningMaximum computeStatistic(CountSeries series);

    Reference reference();

    /** What the canaries' rate is compared with. */
    enum Reference {
        /** Their own long-run rate. */
        HISTORY,
        /** The current rate of the controls at their sites, with both relative to their long-run rates. */
        CONTROLS
    }
}
