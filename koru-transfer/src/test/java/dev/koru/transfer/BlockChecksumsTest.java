package dev.koru.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockChecksumsTest {
    private final byte[] chunk = new byte[ModelStore.CHUNK_BYTES];

    @ParameterizedTest
    @CsvSource({"1, 16384", "1024, 16384", "1025, 32768", "9000, 262144"})
    void largeFileHasLargeBlocksThatStillRevealAFlippedBit(int chunkCount, int expectedBlockBytes) {
        BlockChecksums checksums = new BlockChecksums();
        for (long index = 0; index < chunkCount; index++) {
            checksums.addBytes(index * chunk.length, fillChunk(index));
        }

        assertThat(checksums.getBlockBytes()).isEqualTo(expectedBlockBytes);
        for (long index = 0; index < chunkCount; index += 7) {
            assertThat(checksums.matchesBytes(index * chunk.length, fillChunk(index)))
                    .isTrue();
            chunk[(int) (index * 9973 % chunk.length)] ^= 1;
            assertThat(checksums.matchesBytes(index * chunk.length, chunk)).isFalse();
            chunk[(int) (index * 9973 % chunk.length)] ^= 1;
        }
    }

    private byte[] fillChunk(long index) {
        return ByteBuffer.wrap(chunk).putLong(index).array();
    }
}
