package dev.koru.count;

import java.util.Arrays;

/** Stores the {@link MetricSums} of all cohorts by metric, so that a pass over the fleet reads consecutive memory. */
final class SumTable {
    private static final double[] EMPTY_COLUMN = {};

    /** Only gates read the recent sums. A partition omits them, so that its table fits the CPU cache. */
    final boolean hasRecentSums;

    private double[][] columns = {};
    private int columnLength;

    SumTable(boolean hasRecentSums) {
        this.hasRecentSums = hasRecentSums;
    }

    /** Returns the offset of {@code fieldCount} new fields in each column. */
    int addRow(int fieldCount) {
        columnLength += fieldCount;
        return columnLength - fieldCount;
    }

    int getMetricIdLimit() {
        return columns.length;
    }

    double getValue(int metricId, int index) {
        return metricId < columns.length && index < columns[metricId].length ? columns[metricId][index] : 0;
    }

    /** Returns a metric's column with all rows so far, for writing. */
    double[] reserveColumn(int metricId) {
        int previousLimit = columns.length;
        if (metricId >= previousLimit) {
            columns = Arrays.copyOf(columns, metricId + 1);
            Arrays.fill(columns, previousLimit, columns.length, EMPTY_COLUMN);
        }
        if (columns[metricId].length < columnLength) {
            columns[metricId] = Arrays.copyOf(columns[metricId], columnLength + columnLength / 4);
        }
        return columns[metricId];
    }
}
