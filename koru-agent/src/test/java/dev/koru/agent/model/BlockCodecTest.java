package dev.koru.agent.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.koru.testkit.TestWeights;
import dev.koru.transfer.codec.BlockCodec;
import dev.koru.transfer.codec.BlockDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCodecTest {
    private static final int WEIGHT_COUNT = 20_000;

    private final Random random = new Random(11);
    private final BlockDecoder decoder = new BlockDecoder();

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
        assertThat(decodeBlock(encoded, base)).isEqualTo(block);
    }

    @Test
    void unrelatedBaseIsNotUsed() throws IOException {
        byte[] block = createWeights("bf16", 0, 0);

        byte[] encoded = encodeBlock(block, createRandomBytes(block.length)).orElseThrow();

        assertThat((double) encoded.length / block.length).isLessThan(0.72);
        assertThat(decoder.decodeBlock(ByteString.copyFrom(encoded), block.length, (shift, target) -> {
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

            assertThat(decodeBlock(encodeBlock(block, base).orElseThrow(), base))
                    .isEqualTo(block);
        }
    }

    /** Updates of one value select the grids of bf16 and fp16 at many scales. Every pattern occurs as a base. */
    @ParameterizedTest
    @ValueSource(ints = {7, 10})
    void everyPatternOf16BitsSurvivesAtAnyScale(int fractionBits) throws IOException {
        ByteBuffer base = ByteBuffer.allocate(Short.BYTES << 17).order(ByteOrder.LITTLE_ENDIAN);
        ByteBuffer block = ByteBuffer.allocate(base.capacity()).order(ByteOrder.LITTLE_ENDIAN);
        for (int exponent = 0; exponent < 1 << (15 - fractionBits); exponent += 7) {
            for (int index = 0; index < 1 << 17; index++) {
                int distance = random.nextInt(4);
                int bits = index % 2 == 0
                        ? index / 2
                        : ((exponent - distance) << fractionBits) + random.nextInt(1 << fractionBits);
                int change = index % 2 == 0 ? random.nextInt(3) - 1 : (int) (random.nextGaussian() * (4 << distance));
                base.putShort(Short.BYTES * index, (short) bits);
                block.putShort(Short.BYTES * index, (short) (bits + change));
            }

            assertThat(decodeBlock(encodeBlock(block.array(), base.array()).orElseThrow(), base.array()))
                    .isEqualTo(block.array());
        }
    }

    @Test
    void prunedWeightsCostLittle() throws IOException {
        byte[] base = createWeights("bf16", 0, 0);
        byte[] block = createWeights("bf16", 0.02, 0);
        for (int offset = 0; offset < block.length; offset += Short.BYTES) {
            if (random.nextBoolean()) {
                Arrays.fill(base, offset, offset + Short.BYTES, (byte) 0);
                Arrays.fill(block, offset, offset + Short.BYTES, (byte) 0);
            }
        }

        byte[] encoded = encodeBlock(block, base).orElseThrow();

        assertThat((double) encoded.length / block.length).isLessThan(0.22);
        assertThat(decodeBlock(encoded, base)).isEqualTo(block);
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
                    assertThat(decodeBlock(input, base)).isEqualTo(block);
                } catch (BlockDecoder.DecodingException e) {
                    refusalCount++;
                }
            }
        }

        assertThat(refusalCount).isGreaterThan(encoded.length);
        base[100] ^= 1;
        assertThatThrownBy(() -> decodeBlock(encoded, base)).isInstanceOf(BlockDecoder.DecodingException.class);
    }

    private byte[] decodeBlock(byte[] encoded, byte[] base) throws IOException {
        return decoder.decodeBlock(
                ByteString.copyFrom(encoded),
                base.length,
                (shift, block) -> System.arraycopy(base, 0, block, 0, base.length));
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
