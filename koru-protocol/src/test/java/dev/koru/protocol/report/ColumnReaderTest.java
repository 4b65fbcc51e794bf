package dev.koru.protocol.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.protocol.wire.PackedColumns;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ColumnReaderTest {
    private enum Column {
        VALUE,
        UNSET
    }

    private final ColumnReader<Column> reader = new ColumnReader<>(Column.class);

    @Test
    void restoresEveryBitWidthAndRowCount() throws InvalidProtocolBufferException {
        SplittableRandom random = new SplittableRandom(1);
        for (int rowCount = 0; rowCount <= 130; rowCount++) {
            for (int bitWidth = 1; bitWidth <= Long.SIZE; bitWidth++) {
                int shift = Long.SIZE - bitWidth;
                long[] values =
                        random.longs(rowCount).map(value -> value >> shift).toArray();
                reader.unpackColumns(packValues(values));

                assertThat(readColumn(Column.VALUE)).isEqualTo(values);
                assertThat(readColumn(Column.UNSET)).isEqualTo(new long[rowCount]);
            }
        }
    }

    static Stream<Consumer<PackedColumns.Builder>> listDefects() {
        return Stream.of(
                packed -> packed.setRowCount(-1),
                packed -> packed.setRowCount(Integer.MAX_VALUE),
                packed -> packed.removeColumns(1),
                packed -> packed.getColumnsBuilder(0).setBitWidth(0).clearWords(),
                packed -> packed.getColumnsBuilder(0).setBitWidth(65),
                packed -> packed.getColumnsBuilder(1).clearWords());
    }

    @ParameterizedTest
    @MethodSource("listDefects")
    void refusesInconsistentSizes(Consumer<PackedColumns.Builder> defect) {
        PackedColumns.Builder packed = packValues(1, 2, 3).toBuilder();
        defect.accept(packed);

        assertThatThrownBy(() -> reader.unpackColumns(packed.build()))
                .isInstanceOf(InvalidProtocolBufferException.class);
    }

    private long[] readColumn(Column column) {
        return IntStream.range(0, reader.getRowCount())
                .mapToLong(row -> reader.getLong(row, column))
                .toArray();
    }

    private static PackedColumns packValues(long... values) {
        ColumnWriter<Column> writer = new ColumnWriter<>(Column.class);
        for (long value : values) {
            writer.addRow().set(Column.VALUE, value);
        }
        return writer.packColumns();
    }
}
