package dev.koru.transfer.codec;

import com.github.luben.zstd.util.Native;
import dev.koru.runtime.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Compresses a block of a model file, alone or against a base, which is an earlier version of the file. Blocks are
 * independent, so a transfer can resume anywhere. An encoded block has the id of its format, the distance to the base's
 * bytes, the CRC-32C of the decoded block, and the format's output. Thread-safe.
 */
public final class BlockCodec {
    /** A smaller block gains too little. */
    public static final int MIN_BLOCK_BYTES = 1024;

    static final int HEADER_BYTES = Byte.BYTES + Long.BYTES + Integer.BYTES;
    static final int IDENTICAL_ID = 0;

    private static final int SAMPLE_PIECE_COUNT = 8;
    private static final int SAMPLE_PIECE_BYTES = 256;
    private static final double MAX_ESTIMATED_RATIO = 0.96;

    /** A later format has to be clearly better, because the estimates are noisy. */
    private static final double MIN_ESTIMATED_GAIN = 0.98;

    private static final byte[] NO_BASE = new byte[0];
    private static final List<BlockFormat> FORMATS = List.of(
            new BytePlanes(1),
            new BytePlanes(2),
            new BytePlanes(4),
            new ByteDelta(),
            new FloatDelta(FloatGrid.BF16, 0),
            new FloatDelta(FloatGrid.BF16, 1),
            new FloatDelta(FloatGrid.FP16, 0),
            new FloatDelta(FloatGrid.FP16, 1),
            new FloatDelta(FloatGrid.FP32, 0),
            new FloatDelta(FloatGrid.FP32, 1),
            new FloatDelta(FloatGrid.FP32, 2),
            new FloatDelta(FloatGrid.FP32, 3));

    /** The bytes of the base that begin {@code shift} after the block's offset, with the block's length. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared, and a copy would cost as much as a delta.
    public record BaseBlock(long shift, byte[] bytes) {}

    /** Loads the native library at the first use, which needs a writable and executable temporary directory. */
    private static final class Library {
        private static final boolean LOADED = tryLoad();

        private static boolean tryLoad() {
            try {
                Native.load();
                return true;
            } catch (LinkageError e) {
                LoggerFactory.getLogger(BlockCodec.class)
                        .warn("Models are transferred uncompressed, because zstd cannot be loaded: {}", e.toString());
                return false;
            }
        }
    }

    private BlockCodec() {}

    /** It blocks at the first call. */
    public static boolean isAvailable() {
        return Library.LOADED;
    }

    /** Encodes {@code block} in the format that suits a sample of it best. Returns empty unless that is smaller. */
    public static Optional<byte[]> encodeBlock(byte[] block, List<BaseBlock> bases) {
        for (BaseBlock base : bases) {
            if (Arrays.equals(block, base.bytes())) {
                byte[] header = new byte[HEADER_BYTES];
                writeHeader(ByteBuffer.wrap(header), IDENTICAL_ID, base.shift(), block);
                return Optional.of(header);
            }
        }
        byte[] sample = takeSample(block);
        List<BaseBlock> candidates = new ArrayList<>(List.of(new BaseBlock(0, NO_BASE)));
        candidates.addAll(bases);
        double minBits = 8.0 * sample.length * MAX_ESTIMATED_RATIO / MIN_ESTIMATED_GAIN;
        BlockFormat bestFormat = null;
        BaseBlock bestBase = candidates.get(0);
        for (BaseBlock base : candidates) {
            byte[] baseSample = takeSample(base.bytes());
            for (BlockFormat format : FORMATS) {
                double bits = format.needsBase() == (baseSample.length > 0)
                        ? format.estimateBits(sample, baseSample)
                        : Double.POSITIVE_INFINITY;
                if (bits < minBits * MIN_ESTIMATED_GAIN) {
                    minBits = bits;
                    bestFormat = format;
                    bestBase = base;
                }
            }
        }
        if (bestFormat == null) {
            return Optional.empty();
        }
        // The worst case is a symbol and a whole float for each one.
        ByteBuffer output = ByteBuffer.allocate(2 * block.length + 1024);
        writeHeader(output, bestFormat.getId(), bestBase.shift(), block);
        bestFormat.encodeBlock(block, bestBase.bytes(), output);
        return output.position() < block.length
                ? Optional.of(Arrays.copyOf(output.array(), output.position()))
                : Optional.empty();
    }

    static Optional<BlockFormat> findFormat(int formatId) {
        return FORMATS.stream().filter(format -> format.getId() == formatId).findFirst();
    }

    private static void writeHeader(ByteBuffer output, int formatId, long shift, byte[] block) {
        output.put((byte) formatId).putLong(shift).putInt(Checksums.computeChecksum(ByteBuffer.wrap(block)));
    }

    /** The pieces begin at multiples of 4, so the sample keeps the alignment of floats. */
    private static byte[] takeSample(byte[] block) {
        byte[] sample = new byte[SAMPLE_PIECE_COUNT * SAMPLE_PIECE_BYTES];
        if (block.length <= sample.length) {
            return block;
        }
        int strideBytes = block.length / SAMPLE_PIECE_COUNT & ~3;
        for (int index = 0; index < SAMPLE_PIECE_COUNT; index++) {
            System.arraycopy(block, index * strideBytes, sample, index * SAMPLE_PIECE_BYTES, SAMPLE_PIECE_BYTES);
        }
        return sample;
    }
}
