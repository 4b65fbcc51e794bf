package dev.koru.gate.design;

import dev.koru.gate.proto.NumberTable;
import java.util.Arrays;

/** Stores columns of numbers exactly and compactly. */
public final class NumberTables {
    private NumberTables() {}

    /** Encodes {@code columns}, each of which has {@code rowCount} values or none. */
    public static NumberTable encodeColumns(double[][] columns, int rowCount) {
        NumberTable.Builder table = NumberTable.newBuilder().setRowCount(rowCount);
        for (double[] values : columns) {
            table.addColumns(encodeColumn(values));
        }
        return table.build();
    }

    public static double[][] decodeColumns(NumberTable table) {
        return table.getColumnsList().stream()
                .map(column -> decodeColumn(column, table.getRowCount()))
                .toArray(double[][]::new);
    }

    /** Returns {@code table} with rows of zeros up to {@code rowCount}. */
    public static NumberTable padRows(NumberTable table, int rowCount) {
        return encodeColumns(
                Arrays.stream(decodeColumns(table))
                        .map(values -> Arrays.copyOf(values, rowCount))
                        .toArray(double[][]::new),
                rowCount);
    }

    private static NumberTable.Column encodeColumn(double[] values) {
        boolean zero = true;
        boolean integral = true;
        boolean singlePrecision = true;
        for (double value : values) {
            zero &= value == 0;
            integral &= value == Math.rint(value);
            singlePrecision &= value == (float) value;
        }
        NumberTable.Column.Builder column = NumberTable.Column.newBuilder();
        for (int row = 0; row < values.length && !zero; row++) {
            if (integral) {
                column.addIntegers((long) values[row]);
            } else if (singlePrecision) {
                column.addFloats((float) values[row]);
            } else {
                column.addDoubles(values[row]);
            }
        }
        return column.build();
    }

    private static double[] decodeColumn(NumberTable.Column column, int rowCount) {
        double[] values = new double[rowCount];
        if (column.getIntegersCount() > 0) {
            Arrays.setAll(values, row -> (double) column.getIntegers(row));
        } else if (column.getFloatsCount() > 0) {
            Arrays.setAll(values, column::getFloats);
        } else if (column.getDoublesCount() > 0) {
            Arrays.setAll(values, column::getDoubles);
        }
        return values;
    }
}
