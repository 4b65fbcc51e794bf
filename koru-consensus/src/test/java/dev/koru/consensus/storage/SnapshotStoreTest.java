package dev.koru.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.consensus.wire.ChunkRequest;
import dev.koru.consensus.wire.SnapshotChunk;
import dev.koru.consensus.wire.SnapshotMetadata;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotStoreTest {
    private static final int STATE_BYTES = 100_000;

    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));

    @Test
    void powerLossLeavesPreviousOrNewSnapshot() throws IOException {
        saveSnapshot(new SnapshotStore(disk.getRoot()), 1);
        long minimumIndex = 1;
        for (int index = 2; index < 300; index++) {
            SnapshotStore store = new SnapshotStore(disk.getRoot());
            disk.losePowerAfter(index % 8);
            try {
                saveSnapshot(store, index);
                minimumIndex = index;
            } catch (IOException e) {
                assertThat(e).hasMessageContaining("power loss");
            }
            disk.losePower();

            assertThat(readVerifiedIndex(new SnapshotStore(disk.getRoot()))).isGreaterThanOrEqualTo(minimumIndex);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void activatesDownloadOnlyIfIntact(boolean isIntact) throws IOException {
        SnapshotStore source = new SnapshotStore(disk.getRoot().openDirectory("source"));
        SnapshotStore target = new SnapshotStore(disk.getRoot().openDirectory("target"));
        saveSnapshot(target, 1);
        saveSnapshot(source, 2);

        for (int offset = isIntact ? 0 : 30_000; offset < STATE_BYTES; offset += 30_000) {
            ChunkRequest request = ChunkRequest.newBuilder()
                    .setSnapshotIndex(2)
                    .setOffset(offset)
                    .build();
            target.writeChunk(source.readChunk(request, 30_000).orElseThrow());
        }

        assertThat(readVerifiedIndex(target)).isEqualTo(isIntact ? 2 : 1);
    }

    /** A replica repeats a download if it could not read the result, and the leader may have no later snapshot. */
    @Test
    void completesRepeatedDownloadOfCurrentSnapshot() throws IOException {
        SnapshotStore source = new SnapshotStore(disk.getRoot().openDirectory("source"));
        SnapshotStore target = new SnapshotStore(disk.getRoot().openDirectory("target"));
        saveSnapshot(source, 2);
        SnapshotChunk chunk = source.readChunk(ChunkRequest.getDefaultInstance(), 2 * STATE_BYTES)
                .orElseThrow();
        assertThat(target.writeChunk(chunk)).isTrue();

        assertThat(target.writeChunk(chunk)).isTrue();
        assertThat(readVerifiedIndex(target)).isEqualTo(2);
    }

    private static void saveSnapshot(SnapshotStore store, long index) throws IOException {
        store.saveSnapshot(
                SnapshotMetadata.newBuilder().setIndex(index).build(), output -> output.write(createState(index)));
    }

    private static long readVerifiedIndex(SnapshotStore store) throws IOException {
        return store.readSnapshot((metadata, input) -> {
                    assertThat(input.readAllBytes()).isEqualTo(createState(metadata.getIndex()));
                    return metadata.getIndex();
                })
                .orElseThrow();
    }

    private static byte[] createState(long index) {
        byte[] state = new byte[STATE_BYTES];
        new SplittableRandom(index).nextBytes(state);
        return state;
    }
}
