package dev.koru.agent.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.testkit.TestWeights;
import dev.koru.transfer.codec.BlockCodec;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockCodecTest {
    private static final int WEIGHT_COUNT = 20_000;

    private final Random random = new Random(11);

    @ParameterizedTest
    @CsvSource({
        "bf16, 0, 0, 0.001",
        "bf16, 0.002, 0, 0.22",
        "bf16, 0.02, 0, 0.35",
        "bf16, 0.02, 1, 0.35",
        "bf16, 0.1, 0, 0.5",
        "fp32, 0.02, 0, 0.68",
        "fp32, 0.02, 1, 0.68",
        "fp32, 0.02, 2, 0.68",
        "fp32, 0.02, 3, 0.68"
    })
    void deltaOfAFineTuneIsSmallAtAnyAlignment(String type, double updateScale, int skippedBytes, double maxRatio)
            throws IOException {
        byte[] base = createWeights(type, 0, skippedBytes);
        byte[] block = createWeights(type, updateScale, skippedBytes);

        byte[] encoded = encodeBlock(block, base).orElseThrow();

        assertThat((double) encoded.length / block.length).isLessThan(maxRatio);
        assertThat(BlockCodec.decodeBlock(encoded, block.length, shift -> base)).isEqualTo(block);
    }

    @Test
    void unrelatedBaseIsNotUsed() throws IOException {
        byte[] block = createWeights("bf16", 0, 0);

        byte[] encoded = encodeBlock(block, createRandomBytes(block.length)).orElseThrow();

        assertThat((double) encoded.length / block.length).isLessThan(0.72);
        assertThat(BlockCodec.decodeBlock(encoded, block.length, shift -> {
                    throw new AssertionError("the base was read");
                }))
                .isEqualTo(block);
    }

    @Test
    void incompressibleBlockIsNotEncoded() {
        assertThat(encodeBlock(createRandomBytes(100_000), createRandomBytes(100_000)))
                .isEmpty();
    }

    /** The outliers include infinities, NaNs and changes of the sign. */
    @Test
    void anyBitPatternSurvives() throws IOException {
        for (int trialIndex = 0; trialIndex < 300; trialIndex++) {
            String type = random.nextBoolean() ? "bf16" : "fp32";
            int skippedBytes = random.nextInt(4);
            int length = 1024 + random.nextInt(3000);
            byte[] base = Arrays.copyOf(createWeights(type, 0, skippedBytes), length);
            byte[] block = Arrays.copyOf(createWeights(type, random.nextDouble(0.05), skippedBytes), length);
            for (int index = random.nextInt(100); index >= 0; index--) {
                (random.nextBoolean() ? block : base)[random.nextInt(length)] =
                        (byte) (random.nextBoolean() ? 0xff : random.nextInt());
            }

            assertThat(BlockCodec.decodeBlock(encodeBlock(block, base).orElseThrow(), length, shift -> base))
                    .isEqualTo(block);
        }
    }

    @Test
    void malformedBlockOrWrongBaseYieldsNoOtherBytes() throws IOException {
        byte[] base = Arrays.copyOf(createWeights("bf16", 0, 0), 4000);
        byte[] block = Arrays.copyOf(createWeights("bf16", 0.02, 0), 4000);
        byte[] encoded = encodeBlock(block, base).orElseThrow();
        int refusalCount = 0;
        for (int index = 0; index < encoded.length; index++) {
            byte[] altered = encoded.clone();
            altered[index] ^= (byte) (1 + random.nextInt(255));
            for (byte[] input : List.of(altered, Arrays.copyOf(encoded, index))) {
                try {
                    assertThat(BlockCodec.decodeBlock(input, block.length, shift -> base))
                            .isEqualTo(block);
                } catch (BlockCodec.DecodingException e) {
                    refusalCount++;
                }
            }
        }

        assertThat(refusalCount).isGreaterThan(encoded.length);
        base[100] ^= 1;
        assertThatThrownBy(() -> BlockCodec.decodeBlock(encoded, block.length, shift -> base))
                .isInstanceOf(BlockCodec.DecodingException.class);
    }

    private static Optional<byte[]> encodeBlock(byte[] block, byte[] base) {
        return BlockCodec.encodeBlock(block, List.of(new BlockCodec.BaseBlock(0, base)));
    }

    private static byte[] createWeights(String type, double updateScale, int skippedBytes) {
        byte[] weights = type.equals("bf16")
                ? TestWeights.createBf16(1, WEIGHT_COUNT, updateScale)
                : TestWeights.createFp32(1, WEIGHT_COUNT, updateScale);
        return Arrays.copyOfRange(weights, skippedBytes, weights.length);
    }

    private byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
