package dev.koru.protocol.report;

import com.google.protobuf.UnsafeByteOperations;
import dev.koru.protocol.wire.PackedColumns;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Builds {@link PackedColumns}, row by row. Not thread-safe.
 *
 * @param <C> the columns, in their serialized order
 */
final class ColumnWriter<C extends Enum<C>> {
    private final long[][] columns;
    private int rowCount;

    ColumnWriter(Class<C> columnType) {
        columns = new long[columnType.getEnumConstants().length][32];
    }

    /** Starts a row whose values are 0. */
    ColumnWriter<C> addRow() {
        if (rowCount == columns[0].length) {
            Arrays.setAll(columns, index -> Arrays.copyOf(columns[index], 4 * rowCount));
        }
        rowCount++;
        return this;
    }

    /** Sets a value of the last row. */
    ColumnWriter<C> set(C column, long value) {
        columns[column.ordinal()][rowCount - 1] = value;
        return this;
    }

    int getRowCount() {
        return rowCount;
    }

    PackedColumns packColumns() {
        PackedColumns.Builder packed = PackedColumns.newBuilder().setRowCount(rowCount);
        for (long[] values : columns) {
            packed.addColumns(packColumn(values));
        }
        return packed.build();
    }

    private PackedColumns.Column packColumn(long[] values) {
        long minimum = values[0];
        long maximum = values[0];
        for (int row = 1; row < rowCount; row++) {
            minimum = Math.min(minimum, values[row]);
            maximum = Math.max(maximum, values[row]);
        }
        int bitWidth = Math.max(1, Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum));
        ByteBuffer words = ByteBuffer.allocate((int) ColumnReader.getSizeBytes(rowCount, bitWidth))
                .order(ByteOrder.LITTLE_ENDIAN);
        long word = 0;
        int usedBits = 0;
        for (int row = 0; row < rowCount; row++) {
            long difference = values[row] - minimum;
            word |= difference << usedBits;
            usedBits += bitWidth;
            if (usedBits >= Long.SIZE) {
                words.putLong(word);
                usedBits -= Long.SIZE;
                word = usedBits == 0 ? 0 : difference >>> (bitWidth - usedBits);
            }
        }
        if (usedBits > 0) {
            words.putLong(word);
        }
        return PackedColumns.Column.newBuilder()
                .setMinimum(minimum)
                .setBitWidth(bitWidth)
                .setWords(UnsafeByteOperations.unsafeWrap(words.array()))
                .build();
    }
}
