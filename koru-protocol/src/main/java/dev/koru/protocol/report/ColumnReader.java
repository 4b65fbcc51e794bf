package dev.koru.protocol.report;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.protocol.wire.PackedColumns;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Unpacks {@link PackedColumns} into arrays that it reuses. Not thread-safe.
 *
 * @param <C> the columns, in their serialized order
 */
public final class ColumnReader<C extends Enum<C>> {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final long[][] columns;
    private byte[] words = new byte[Long.BYTES];
    private int rowCount;

    public ColumnReader(Class<C> columnType) {
        columns = new long[columnType.getEnumConstants().length][0];
    }

    static long getSizeBytes(int rowCount, int bitWidth) {
        return (Integer.toUnsignedLong(rowCount) * bitWidth + Long.SIZE - 1) / Long.SIZE * Long.BYTES;
    }

    /** Replaces the rows with those of {@code packed}. */
    public void unpackColumns(PackedColumns packed) throws InvalidProtocolBufferException {
        unpackColumns(packed, columns.length);
    }

    /** Reads a format that has only the first {@code columnCount} columns. The others become 0. */
    public void unpackColumns(PackedColumns packed, int columnCount) throws InvalidProtocolBufferException {
        validateColumns(packed, columnCount);
        rowCount = packed.getRowCount();
        if (rowCount > columns[0].length) {
            words = new byte[(2 * rowCount + 1) * Long.BYTES];
            Arrays.setAll(columns, index -> new long[2 * rowCount]);
        }
        for (int index = 0; index < columnCount; index++) {
            unpackColumn(packed.getColumns(index), columns[index]);
        }
        for (int index = columnCount; index < columns.length; index++) {
            Arrays.fill(columns[index], 0, rowCount, 0);
        }
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getLong(int row, C column) {
        return columns[column.ordinal()][row];
    }

    public int getInt(int row, C column) {
        return (int) getLong(row, column);
    }

    public void set(int row, C column, long value) {
        columns[column.ordinal()][row] = value;
    }

    private static void validateColumns(PackedColumns packed, int columnCount) throws InvalidProtocolBufferException {
        if (packed.getColumnsCount() != columnCount) {
            throw new InvalidProtocolBufferException(
                    "it has " + packed.getColumnsCount() + " columns, expected " + columnCount);
        }
        for (PackedColumns.Column column : packed.getColumnsList()) {
            int bitWidth = column.getBitWidth();
            int sizeBytes = column.getWords().size();
            if (bitWidth < 1 || bitWidth > Long.SIZE || sizeBytes != getSizeBytes(packed.getRowCount(), bitWidth)) {
                throw new InvalidProtocolBufferException("a column has %d bytes for row_count %d and bit_width %d"
                        .formatted(sizeBytes, packed.getRowCount(), bitWidth));
            }
        }
    }

    private boolean isZero(int sizeBytes) {
        for (int offset = 0; offset < sizeBytes; offset += Long.BYTES) {
            if ((long) WORDS.get(words, offset) != 0) {
                return false;
            }
        }
        return true;
    }

    private void unpackColumn(PackedColumns.Column column, long[] values) {
        column.getWords().copyTo(words, 0);
        long minimum = column.getMinimum();
        int bitWidth = column.getBitWidth();
        if (isZero(column.getWords().size())) {
            // Most columns are constant, such as the counts of rare events.
            Arrays.fill(values, 0, rowCount, minimum);
            return;
        }
        long mask = -1L >>> (Long.SIZE - bitWidth);
        long bitOffset = 0;
        for (int row = 0; row < rowCount; row++, bitOffset += bitWidth) {
            int offset = (int) (bitOffset >>> 6) * Long.BYTES;
            int shift = (int) bitOffset & 63;
            long word = (long) WORDS.get(words, offset);
            long nextWord = (long) WORDS.get(words, offset + Long.BYTES);
            // The next word is shifted in two steps, because a shift by 64 has no effect.
            values[row] = minimum + (((word >>> shift) | (nextWord << 1 << (63 - shift))) & mask);
        }
    }
}
