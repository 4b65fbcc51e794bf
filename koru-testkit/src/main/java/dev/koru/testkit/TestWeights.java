package dev.koru.testkit;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;

/** Normally distributed weights. One seed gives the same model, with an update of {@code updateScale} standard deviations. */
public final class TestWeights {
    private static final double STANDARD_DEVIATION = 0.02;

    private TestWeights() {}

    public static byte[] createBf16(long seed, int weightCount, double updateScale) {
        ByteBuffer floats =
                ByteBuffer.wrap(createFp32(seed, weightCount, updateScale)).order(ByteOrder.LITTLE_ENDIAN);
        ByteBuffer weights = ByteBuffer.allocate(Short.BYTES * weightCount).order(ByteOrder.LITTLE_ENDIAN);
        while (floats.hasRemaining()) {
            weights.putShort((short) ((floats.getInt() + 0x8000) >>> 16));
        }
        return weights.array();
    }

    public static byte[] createFp32(long seed, int weightCount, double updateScale) {
        Random random = new Random(seed);
        ByteBuffer weights = ByteBuffer.allocate(Float.BYTES * weightCount).order(ByteOrder.LITTLE_ENDIAN);
        while (weights.hasRemaining()) {
            weights.putFloat(
                    (float) (STANDARD_DEVIATION * (random.nextGaussian() + updateScale * random.nextGaussian())));
        }
        return weights.array();
    }
}
