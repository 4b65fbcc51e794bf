package dev.koru.simulator.robot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.koru.runtime.Disk;
import dev.koru.testkit.SimulatedDisk;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratedModelDiskTest {
    private static final int SIZE_BYTES = 1_300_003;
    private static final int CHUNK_BYTES = 100_001;

    private final Disk disk = new SimulatedDisk(new SplittableRandom(1)).getRoot();
    private String digest;
    private ByteString content;

    @BeforeEach
    void writeModel(@TempDir Path directory) throws IOException {
        digest = new GeneratedModel(7).writeFile(directory.resolve("model"), SIZE_BYTES);
        content = ByteString.copyFrom(Files.readAllBytes(directory.resolve("model")));
    }

    @Test
    void downloadResumesAndVerifiesWithoutStoringItsBytes() throws IOException {
        for (int offset = 0; offset < SIZE_BYTES; offset += CHUNK_BYTES) {
            assertThat(openStore().getDownloadSize(digest)).isEqualTo(offset);
            ByteString chunk = content.substring(offset, Math.min(SIZE_BYTES, offset + CHUNK_BYTES));
            assertThat(openStore().writeChunk(digest, SIZE_BYTES, offset, chunk))
                    .isTrue();
        }

        assertThat(openStore().verifyModel(digest)).isTrue();
        assertThat(disk.readFile(digest).orElseThrow()).hasSizeLessThan(32);
    }

    @Test
    void refusesAChunkOfAnotherOffset() throws IOException {
        ByteString chunk = content.substring(0, CHUNK_BYTES);
        openStore().writeChunk(digest, SIZE_BYTES, 0, chunk);

        assertThatThrownBy(() -> openStore().writeChunk(digest, SIZE_BYTES, CHUNK_BYTES, chunk))
                .hasMessageContaining("do not continue the generated model");
    }

    private ModelStore openStore() {
        return ModelStore.openLazily(new GeneratedModelDisk(disk));
    }
}
