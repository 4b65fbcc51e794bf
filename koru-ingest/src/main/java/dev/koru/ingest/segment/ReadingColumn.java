package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.encoding.ByteWriter;
import dev.koru.ingest.proto.SegmentColumns;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The encoding of the counts or value codes of one metric in a segment. Each is stored as its difference from the median.
 * The low bits of a difference are noise, so they are packed as they are. The rest fits one byte with few likely values,
 * which zstd's Huffman coder brings close to its entropy.
 */
final class ReadingColumn {
    private static final int SAMPLE_COUNT = 255;
    /** The interquartile range of the high parts has this many bits. */
    private static final int HIGH_RANGE_BITS = 4;

    private ReadingColumn() {}

    /** Not thread-safe. */
    static final class Writer {
        private int[] codes = new int[16];
        private int count;

        void addCode(int code) {
            if (count == codes.length) {
                codes = Arrays.copyOf(codes, 2 * count);
            }
            codes[count++] = code;
        }

        SegmentColumns.Readings.Builder encodeColumn() {
            int[] samples = IntStream.range(0, SAMPLE_COUNT)
                    .map(index -> codes[(int) ((long) index * count / SAMPLE_COUNT)])
                    .sorted()
                    .toArray();
            int center = samples[SAMPLE_COUNT / 2];
            int range = samples[3 * SAMPLE_COUNT / 4] - samples[SAMPLE_COUNT / 4];
            int lowBitCount = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(range) - HIGH_RANGE_BITS);
            ByteWriter highParts = new ByteWriter(count);
            ByteWriter lowBits = new ByteWriter(count / Byte.SIZE * lowBitCount);
            int pendingBits = 0;
            int pendingBitCount = 0;
            for (int index = 0; index < count; index++) {
                int difference = codes[index] - center;
                highParts.writeSignedVarint(difference >> lowBitCount);
                pendingBits |= (difference & ((1 << lowBitCount) - 1)) << pendingBitCount;
                for (pendingBitCount += lowBitCount; pendingBitCount >= Byte.SIZE; pendingBitCount -= Byte.SIZE) {
                    lowBits.writeByte(pendingBits);
                    pendingBits >>>= Byte.SIZE;
                }
            }
            lowBits.writeByte(pendingBits);
            return SegmentColumns.Readings.newBuilder()
                    .setCenter(center)
                    .setLowBitCount(lowBitCount)
                    .setHighParts(highParts.compressContent())
                    .setLowBits(lowBits.compressContent());
        }
    }

    /** Not thread-safe. */
    static final class Reader {
        private final int center;
        private final int lowBitCount;
        private final ByteReader highParts;
        private final ByteReader lowBits;
        private int pendingBits;
        private int pendingBitCount;

        Reader(SegmentColumns.Readings column) {
            center = column.getCenter();
            lowBitCount = column.getLowBitCount();
            highParts = ByteReader.fromCompressed(column.getHighParts());
            lowBits = ByteReader.fromCompressed(column.getLowBits());
        }

        int readCode() {
            for (; pendingBitCount < lowBitCount; pendingBitCount += Byte.SIZE) {
                pendingBits |= lowBits.readByte() << pendingBitCount;
            }
            int lowPart = pendingBits & ((1 << lowBitCount) - 1);
            pendingBits >>>= lowBitCount;
            pendingBitCount -= lowBitCount;
            return center + ((int) highParts.readSignedVarint() << lowBitCount) + lowPart;
        }
    }
}
