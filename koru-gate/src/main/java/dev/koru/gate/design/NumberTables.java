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
            NumberTable.Column.Builder column = NumberTable.Column.newBuilder();
            if (Arrays.stream(values).anyMatch(value -> value != Math.rint(value))) {
                if (Arrays.stream(values).allMatch(value -> value == (float) value)) {
                    Arrays.stream(values).forEach(value -> column.addFloats((float) value));
                } else {
                    Arrays.stream(values).forEach(column::addDoubles);
                }
            } else if (Arrays.stream(values).anyMatch(value -> value != 0)) {
                Arrays.stream(values).forEach(value -> column.addIntegers((long) value));
            }
            table.addColumns(column);
        }
        return table.build();
    }

    public static double[][] decodeColumns(NumberTable table) {
        return table.getColumnsList().stream()
                .map(column -> decodeColumn(column, table.getRowCount()))
                .toArray(double[][]::new);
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
