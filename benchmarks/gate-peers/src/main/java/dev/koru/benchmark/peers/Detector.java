package dev.koru.benchmark.peers;

/** A decision rule without its threshold: it alarms when its statistic exceeds the threshold that tuning assigns. */
sealed interface Detector permits IntervalThreshold, MannWhitneyJudge, MixtureSprt {
    RunningMaximum computeStatistic(CountSeries series);

    /** What the canaries' rate is compared with. */
    enum Reference {
        /** Their own rate in history. */
        HISTORY,
        /** The current rate of the controls at their sites, with both relative to history. */
        CONTROLS
    }
}
