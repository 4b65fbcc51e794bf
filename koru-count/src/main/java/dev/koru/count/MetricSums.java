package dev.koru.count;

import dev.koru.count.proto.CountUpdate;

/**
 * One cohort's numerators and denominators, over all models: completions and working seconds, values and their number, or
 * nothing and attempts. Each has a cumulative total, and a recent one that decays with a time constant of 5 minutes.
 */
public final class MetricSums {
    public static final double RECENT_MILLIS = 300_000;
    private static final double CURRENT_MILLIS = 120_000;
    private static final int NUMERATOR = 0;
    private static final int DENOMINATOR = 1;
    private static final int RECENT_NUMERATOR = 2;
    private static final int RECENT_DENOMINATOR = 3;
    private static final int UPDATED_MILLIS = 4;
    private static final int FIELD_COUNT = 5;

    private final SumTable table;
    private final int offset;

    MetricSums(SumTable table) {
        this(table, table.addRow(table.hasRecentSums ? FIELD_COUNT : DENOMINATOR + 1));
    }

    MetricSums(SumTable table, int offset) {
        this.table = table;
        this.offset = offset;
    }

    /** Returns the key for {@link FleetCounts#getSums}, which spares a pass over the fleet one cache miss per cohort. */
    public int getOffset() {
        return offset;
    }

    public double getNumerator(int metricId) {
        return getValue(metricId, NUMERATOR);
    }

    public double getDenominator(int metricId) {
        return getValue(metricId, DENOMINATOR);
    }

    public double getRecentNumerator(int metricId) {
        return getValue(metricId, RECENT_NUMERATOR);
    }

    public double getRecentDenominator(int metricId) {
        return getValue(metricId, RECENT_DENOMINATOR);
    }

    /** Returns whether anything was added to the metric in the last two minutes. */
    public boolean isCurrent(int metricId, long nowMillis) {
        return (double) nowMillis - getValue(metricId, UPDATED_MILLIS) < CURRENT_MILLIS;
    }

    int getMetricIdLimit() {
        return table.getMetricIdLimit();
    }

    void addSums(int metricId, double numerator, double denominator, long nowMillis) {
        double[] values = table.reserveColumn(metricId);
        values[offset + NUMERATOR] += numerator;
        values[offset + DENOMINATOR] += denominator;
        if (!table.hasRecentSums) {
            return;
        }
        double decay =
                RECENT_MILLIS / (RECENT_MILLIS + Math.max(0, (double) nowMillis - values[offset + UPDATED_MILLIS]));
        values[offset + RECENT_NUMERATOR] = decay * values[offset + RECENT_NUMERATOR] + numerator;
        values[offset + RECENT_DENOMINATOR] = decay * values[offset + RECENT_DENOMINATOR] + denominator;
        values[offset + UPDATED_MILLIS] = (double) nowMillis;
    }

    void writeRow(CountUpdate.Cohort.Builder row) {
        for (int metricId = 0; metricId < table.getMetricIdLimit(); metricId++) {
            if (getDenominator(metricId) > 0 || getNumerator(metricId) > 0) {
                row.addSumMetricIds(metricId).addSums(getNumerator(metricId)).addSums(getDenominator(metricId));
            }
        }
    }

    /** Sets the totals to those of {@code row}. Their increase is recent only if the row {@code continues} earlier ones. */
    void applyRow(CountUpdate.Cohort row, boolean continues, long nowMillis) {
        for (int i = 0; i < row.getSumMetricIdsCount(); i++) {
            int metricId = row.getSumMetricIds(i);
            double numerator = row.getSums(2 * i);
            double denominator = row.getSums(2 * i + 1);
            if (numerator == getNumerator(metricId) && denominator == getDenominator(metricId)) {
                continue;
            }
            boolean recent =
                    continues && numerator >= getNumerator(metricId) && denominator >= getDenominator(metricId);
            addSums(
                    metricId,
                    recent ? numerator - getNumerator(metricId) : 0,
                    recent ? denominator - getDenominator(metricId) : 0,
                    nowMillis);
            table.reserveColumn(metricId)[offset + NUMERATOR] = numerator;
            table.reserveColumn(metricId)[offset + DENOMINATOR] = denominator;
        }
    }

    void shiftClock(long shiftMillis) {
        for (int metricId = 0; metricId < table.getMetricIdLimit(); metricId++) {
            if (getValue(metricId, UPDATED_MILLIS) != 0) {
                table.reserveColumn(metricId)[offset + UPDATED_MILLIS] += (double) shiftMillis;
            }
        }
    }

    private double getValue(int metricId, int field) {
        return table.getValue(metricId, offset + field);
    }
}
