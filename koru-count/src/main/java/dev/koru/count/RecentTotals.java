package dev.koru.count;

import java.util.Arrays;

/** A cohort's counts in about the last hour, on all models: each cumulative count less a copy that lags behind it. */
public final class RecentTotals {
    static final long DECAY_INTERVAL_MILLIS = 600_000;
    private static final double DECAY_SHARE = 1.0 / 6;

    private final CohortCounts cohort;
    private double[] laggingEventCounts = new double[0];
    private double laggingWorkingSeconds;
    private double laggingMillis;

    RecentTotals(CohortCounts cohort) {
        this.cohort = cohort;
    }

    public double getEventCount(int metricId) {
        return Math.max(
                0,
                (double) cohort.getEventCount(metricId)
                        - (metricId < laggingEventCounts.length ? laggingEventCounts[metricId] : 0));
    }

    public double getWorkingSeconds() {
        return Math.max(0, cohort.getWorkingSeconds() - laggingWorkingSeconds);
    }

    public double getMeanWorkingCount(long nowMillis) {
        return getWorkingSeconds() / Math.max(1, ((double) nowMillis - laggingMillis) / 1000);
    }

    void reset(long nowMillis) {
        discardShare(1, nowMillis);
    }

    void decay(long nowMillis) {
        discardShare(DECAY_SHARE, nowMillis);
    }

    void shiftClock(long shiftMillis) {
        laggingMillis += (double) shiftMillis;
    }

    private void discardShare(double share, long nowMillis) {
        if (laggingEventCounts.length < cohort.getMetricIdLimit()) {
            laggingEventCounts = Arrays.copyOf(laggingEventCounts, cohort.getMetricIdLimit());
        }
        for (int metricId = 0; metricId < laggingEventCounts.length; metricId++) {
            laggingEventCounts[metricId] +=
                    share * ((double) cohort.getEventCount(metricId) - laggingEventCounts[metricId]);
        }
        laggingWorkingSeconds += share * (cohort.getWorkingSeconds() - laggingWorkingSeconds);
        laggingMillis += share * ((double) nowMillis - laggingMillis);
    }
}
