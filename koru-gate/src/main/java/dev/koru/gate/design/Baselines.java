package dev.koru.gate.design;

import dev.koru.count.DistinctFilter;
import dev.koru.gate.proto.NumberTable;
import java.util.Arrays;

/**
 * The expected counted events per working robot-second on the old model, per incident metric and cohort. They make the
 * tests more powerful, but no randomization test depends on them for its error rate.
 */
public final class Baselines {
    /** Every estimate of a rate is shrunk by this many events. */
    public static final double PRIOR_EVENT_COUNT = 5;

    /** The rate that is assumed without any history: one event per robot-hour. */
    static final double DEFAULT_RATE = 1.0 / 3600;

    // The columns of one metric in the totals.
    static final int SECONDS = 0;
    static final int COUNTED = 1;
    static final int DEBOUNCED = 2;
    static final int COLUMN_COUNT = 3;

    private static final double MAX_PLAUSIBLE_LEVEL = 4;

    private final Layout layout;
    private final double[][] rates;
    private double[][] totals;

    public Baselines(Layout layout) {
        this(layout, layout.getPlan().getHistory());
    }

    Baselines(Layout layout, NumberTable history) {
        this.layout = layout;
        rates = new double[layout.getIncidentMetricCount()][layout.getCohortCount()];
        totals = NumberTables.decodeColumns(history);
        fitRates();
    }

    public double getRate(int metric, int cohort) {
        return rates[metric][cohort];
    }

    /** Returns the debounced events per counted event. */
    public double getDebouncedRatio(int metric, int cohort) {
        double priorRatio = 1 / DistinctFilter.getPassingShare(layout.getRobotCount(cohort));
        return (getColumn(metric, DEBOUNCED)[cohort] + priorRatio) / (getEventCount(metric, cohort) + 1);
    }

    /** Returns the fleet's debounced events over those that its counted events predict if no incident repeats. */
    public double getRepeatFactor(int metric) {
        double debouncedCount = PRIOR_EVENT_COUNT;
        double predictedCount = PRIOR_EVENT_COUNT;
        for (int cohort = 0; cohort < layout.getCohortCount(); cohort++) {
            debouncedCount += getColumn(metric, DEBOUNCED)[cohort];
            predictedCount +=
                    getEventCount(metric, cohort) / DistinctFilter.getPassingShare(layout.getRobotCount(cohort));
        }
        return debouncedCount / predictedCount;
    }

    /** Returns the number of events on which the cohort's rate rests. */
    public double getEventCount(int metric, int cohort) {
        return getColumn(metric, COUNTED)[cohort];
    }

    /** Adds observations of the old model. They take effect with the next {@link #fitRates}. */
    public void addTotals(int metric, int cohort, double workingSeconds, double countedCount, double debouncedCount) {
        getColumn(metric, SECONDS)[cohort] += Math.rint(workingSeconds);
        getColumn(metric, COUNTED)[cohort] += countedCount;
        getColumn(metric, DEBOUNCED)[cohort] += debouncedCount;
    }

    /**
     * Discounts the history's working time if the old model now has far more events than the history predicts. The history
     * then did not cover the metric: an import omitted it, or it was defined later.
     *
     * @return whether it did so
     */
    public boolean reconcileHistory(int metric, double observedCount, double expectedCount) {
        if (observedCount - 3 * Math.sqrt(observedCount) <= MAX_PLAUSIBLE_LEVEL * expectedCount) {
            return false;
        }
        double[] seconds = getColumn(metric, SECONDS);
        Arrays.setAll(seconds, cohort -> Math.rint(seconds[cohort] * expectedCount / observedCount));
        return true;
    }

    /** Fits fleet, task, hardware revision, site and cohort factors in turn, each shrunk toward 1. */
    public void fitRates() {
        for (int metric = 0; metric < rates.length; metric++) {
            double[] metricRates = rates[metric];
            double[] seconds = getColumn(metric, SECONDS);
            double[] counts = getColumn(metric, COUNTED);
            Arrays.fill(metricRates, DEFAULT_RATE);
            for (int scope = layout.getFleetScope(); scope >= 0; scope--) {
                double observedCount = PRIOR_EVENT_COUNT;
                double expectedCount = PRIOR_EVENT_COUNT;
                for (int cohort : layout.getMembers(scope)) {
                    observedCount += counts[cohort];
                    expectedCount += metricRates[cohort] * seconds[cohort];
                }
                for (int cohort : layout.getMembers(scope)) {
                    metricRates[cohort] *= observedCount / expectedCount;
                }
            }
        }
    }

    public NumberTable saveTotals() {
        return NumberTables.encodeColumns(totals, layout.getCohortCount());
    }

    public void restoreTotals(NumberTable table) {
        totals = NumberTables.decodeColumns(table);
        fitRates();
    }

    private double[] getColumn(int metric, int column) {
        return totals[metric * COLUMN_COUNT + column];
    }
}
