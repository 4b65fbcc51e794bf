package dev.koru.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.koru.consensus.wire.Entry;
import dev.koru.consensus.wire.LogBatch;
import dev.koru.runtime.Disk;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SegmentStoreTest {
    private static final int SEGMENT_BYTES = 4_000;

    @Test
    void keepsEverySyncedBatchThroughTornWritesAndSegmentReuse() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        SimulatedDisk disk = new SimulatedDisk(random);
        long syncedCount = 0;
        long releasedCount = 0;
        for (int restart = 0; restart < 3_000; restart++) {
            List<LogBatch> batches = new ArrayList<>();
            SegmentStore store = SegmentStore.open(disk.getRoot(), batches::add);
            assertThat(batches)
                    .containsAll(LongStream.range(releasedCount, syncedCount)
                            .mapToObj(SegmentStoreTest::createBatch)
                            .toList());
            assertThat(batches).allMatch(batch -> batch.equals(createBatch(batch.getPreviousIndex())));

            releasedCount = Math.max(0, syncedCount - 10);
            store.releaseSegments(releasedCount);
            disk.losePowerAfter(random.nextInt(20));
            try {
                while (true) {
                    store.appendBatch(createBatch(syncedCount), SEGMENT_BYTES, random);
                    syncedCount++;
                }
            } catch (IOException | UncheckedIOException powerLoss) {
                disk.losePower();
            }
        }
        assertThat(syncedCount).isGreaterThan(5_000);
        assertThat(disk.getUsedBytes()).isLessThan(20 * SEGMENT_BYTES);
    }

    @Test
    void detectsCorruptionOfAnyByteBeforeLastFrame() throws IOException {
        SplittableRandom random = new SplittableRandom(2);
        Disk directory = new SimulatedDisk(random).getRoot();
        SegmentStore store = SegmentStore.open(directory, batch -> {});
        store.appendBatch(createBatch(0), SEGMENT_BYTES, random);
        store.appendBatch(createBatch(1), SEGMENT_BYTES, random);
        byte[] intact = directory.readFile("segment-0").orElseThrow();

        for (int offset = 0; offset < FrameCodec.getFrameBytes(createBatch(0)); offset++) {
            byte[] corrupt = intact.clone();
            corrupt[SegmentHeader.BYTES + offset] ^= (byte) 0x80;
            directory.replaceFile("segment-0", corrupt);

            assertThatThrownBy(() -> SegmentStore.open(directory, batch -> {}))
                    .isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void usesReservedSegmentOnFullDiskAndResumesAfterFailedWrite() throws IOException {
        SplittableRandom random = new SplittableRandom(3);
        SimulatedDisk disk = new SimulatedDisk(random);
        SegmentStore store = SegmentStore.open(disk.getRoot(), batch -> {});
        List<LogBatch> expected = new ArrayList<>();

        assertThatThrownBy(() -> {
                    while (expected.size() < 100) {
                        store.appendBatch(createBatch(expected.size()), SEGMENT_BYTES, random);
                        expected.add(createBatch(expected.size()));
                        disk.setFreeBytes(0);
                    }
                })
                .hasMessageContaining("No space");
        assertThat(expected.stream().mapToInt(FrameCodec::getFrameBytes).sum()).isGreaterThan(SEGMENT_BYTES);

        disk.setFreeBytes(1 << 20);
        store.appendBatch(createBatch(expected.size()), SEGMENT_BYTES, random);
        expected.add(createBatch(expected.size()));
        disk.losePower();
        List<LogBatch> actual = new ArrayList<>();
        SegmentStore.open(disk.getRoot(), actual::add).close();
        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void reusesWholeSegmentsOnAFullDisk() throws IOException {
        SplittableRandom random = new SplittableRandom(4);
        SimulatedDisk disk = new SimulatedDisk(random);
        SegmentStore store = SegmentStore.open(disk.getRoot(), batch -> {});
        int batchCount = 60;
        for (int index = 0; index < batchCount; index++) {
            // The large commands leave a quarter of each segment unused, and the small ones less.
            byte[] command = new byte[index < 10 ? 1_500_000 : 500_000];
            store.appendBatch(
                    LogBatch.newBuilder()
                            .setPreviousIndex(index)
                            .addEntries(Entry.newBuilder().setCommand(ByteString.copyFrom(command)))
                            .build(),
                    4_100_000,
                    random);
            store.releaseSegments(index);
            disk.setFreeBytes(index < 9 ? Long.MAX_VALUE / 2 : 0);
        }

        List<LogBatch> actual = new ArrayList<>();
        SegmentStore.open(disk.getRoot(), actual::add).close();
        assertThat(actual).last().extracting(LogBatch::getPreviousIndex).isEqualTo(batchCount - 1L);
    }

    private static LogBatch createBatch(long previousIndex) {
        SplittableRandom random = new SplittableRandom(previousIndex);
        byte[] command = new byte[random.nextInt(1_500)];
        random.nextBytes(command);
        return LogBatch.newBuilder()
                .setPreviousIndex(previousIndex)
                .addEntries(Entry.newBuilder().setCommand(ByteString.copyFrom(command)))
                .build();
    }
}
