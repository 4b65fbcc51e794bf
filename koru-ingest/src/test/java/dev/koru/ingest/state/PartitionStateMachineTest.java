package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.koru.consensus.SnapshotWriter;
import dev.koru.consensus.UnreadableDataException;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.StoredReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PartitionStateMachineTest {
    @Property(seed = "2", tries = 20)
    void reachesTheSameStateWithAndWithoutRestarts(@ForAll long seed) throws IOException {
        for (int upgradeStep : List.of(1, 150, Integer.MAX_VALUE)) {
            compareReplicas(seed, upgradeStep);
        }
    }

    /** The entries have feature level 2 before {@code upgradeStep}, and the latest level from then on. */
    private static void compareReplicas(long seed, int upgradeStep) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        TestPartition continuous = TestPartition.createAtLevel(FeatureLevels.SECOND);
        TestPartition restarted = TestPartition.createAtLevel(FeatureLevels.SECOND);
        for (int step = 1; step <= 300; step++) {
            if (step == upgradeStep) {
                continuous.featureLevel = FeatureLevels.MAX_SUPPORTED;
                restarted.featureLevel = FeatureLevels.MAX_SUPPORTED;
            }
            PartitionEntry.Builder entry = createRandomEntry(random, step);
            continuous.clockMillis += random.nextInt(1 + random.nextInt(3000));
            restarted.clockMillis = continuous.clockMillis;
            continuous.applyEntry(entry);
            restarted.applyEntry(entry);
            if (random.nextInt(20) == 0) {
                restarted.restartFromSnapshot();
            }
        }
        assertThat(restarted.writeSnapshot()).isEqualTo(continuous.writeSnapshot());
        assertThat(restarted.getCounts()).isEqualTo(continuous.getCounts());
        assertThat(restarted.readReports()).isEqualTo(continuous.readReports());
    }

    @Property(seed = "3", tries = 40)
    void storesExactlyWhatItCountsOfMutatedBatches(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        TestPartition partition = new TestPartition();
        EntryParser validator = new EntryParser();
        for (int step = 1; step <= 1000; step++) {
            PartitionEntry.Builder entry = createRandomEntry(random, step);
            Batch.Builder batch =
                    entry.hasReportBatch() ? entry.getReportBatchBuilder() : entry.getSummaryBatchBuilder();
            byte[] body = batch.getBody().toByteArray();
            random.ints(random.nextInt(1, 4), 0, body.length).forEach(index -> body[index] = (byte) random.nextInt());
            batch.setBody(
                    ByteString.copyFrom(body, 0, random.nextInt(10) == 0 ? random.nextInt(body.length) : body.length));
            try {
                validator.validateEntry(
                        entry.setFeatureLevel(FeatureLevels.SECOND).build());
            } catch (IllegalArgumentException refusal) {
                continue;
            }
            partition.applyEntry(entry);
        }
        partition.restartFromSnapshot();

        List<StoredReport> reports = partition.readReports();
        assertThat(reports.stream()
                        .filter(report -> report.getGapReportCount() == 0)
                        .count())
                .isPositive()
                .isEqualTo(partition.getCounts().getReportCount());
        assertThat(reports.stream().mapToLong(StoredReport::getTakeoverCount).sum())
                .isEqualTo(partition.getCounts().getTakeoverCount());
    }

    @Test
    void capturedSnapshotIgnoresLaterEntries() throws IOException {
        TestPartition partition = new TestPartition();
        partition.applyReports(TestFleet.createReportFrame(0, 1, 5));
        byte[] expected = partition.writeSnapshot();

        SnapshotWriter writer = partition.stateMachine.captureSnapshot();
        partition.applyReports(TestFleet.createReportFrame(0, 6, 5));
        partition.applySummaries(1, TestFleet.createSummaryFrame(0, 1, 1));

        assertThat(TestPartition.writeSnapshot(writer)).isEqualTo(expected);
    }

    @Test
    void snapshotDoesNotGrowWithStoredReports() throws IOException {
        TestPartition partition = new TestPartition();
        partition.applyReports(TestFleet.createReportFrame(0, 1, 2000));
        int initialSize = partition.writeSnapshot().length;

        IntStream.range(1, 200)
                .forEach(index -> partition.applyReports(TestFleet.createReportFrame(0, 1 + 2000L * index, 2000)));

        assertThat(partition.catalog.nextSegmentNumber()).isEqualTo(200);
        assertThat(partition.writeSnapshot().length).isLessThan(initialSize + 32);
    }

    @Test
    void expiresSegmentsButKeepsTotalsAndDeduplication() {
        TestPartition partition = new TestPartition();
        partition.applyReports(TestFleet.createReportFrame(0, 1, 5));
        partition.clockMillis = Duration.ofDays(30).toMillis();
        partition.applyEntry(PartitionEntry.newBuilder());
        assertThat(partition.stateMachine.getQueries().describeRetention().getRetainedReportCount())
                .isEqualTo(5);

        partition.clockMillis += Duration.ofHours(1).toMillis();
        partition.applyReports(TestFleet.createReportFrame(0, 1, 5));

        assertThat(partition.stateMachine.getQueries().describeRetention().getRetainedReportCount())
                .isZero();
        assertThat(partition.catalog.getFirstSegmentNumber()).isEqualTo(1);
        assertThat(partition.getCounts().getReportCount()).isEqualTo(5);
    }

    @Test
    void dropsTheHistoryOfReassignedCohortId() {
        TestPartition partition = new TestPartition();
        partition.applyEntry(PartitionEntry.newBuilder()
                .setHistoryImport(Compression.compress(ByteString.copyFrom(TestFleet.HISTORY.toBytes()))));

        partition.configure(2, "tote");

        assertThat(partition.stateMachine.getQueries().captureHistory().get().getCohortCount())
                .isEqualTo(TestFleet.COHORT_COUNT - 1);
    }

    @Test
    void haltsWithoutChangeOnAnEntryThatItCannotRead() throws IOException {
        TestPartition partition = new TestPartition();
        byte[] expected = partition.writeSnapshot();
        partition.clockMillis += 1000;
        UnknownFieldSet unknownBody = UnknownFieldSet.newBuilder()
                .mergeLengthDelimitedField(99, ByteString.EMPTY)
                .build();

        assertThat(List.of(
                        PartitionEntry.newBuilder().setFeatureLevel(FeatureLevels.MAX_SUPPORTED + 1),
                        PartitionEntry.newBuilder().setUnknownFields(unknownBody),
                        PartitionEntry.newBuilder().setReportBatch(Batch.getDefaultInstance()),
                        PartitionEntry.newBuilder().setSummaryBatch(Batch.getDefaultInstance())))
                .allSatisfy(entry -> assertThatThrownBy(() -> partition.applyEntry(entry))
                        .isInstanceOf(UnreadableDataException.class));
        assertThat(partition.writeSnapshot()).isEqualTo(expected);
    }

    private static PartitionEntry.Builder createRandomEntry(SplittableRandom random, int step) {
        int robotId = (TestFleet.findCanaryRobot() + random.nextInt(12)) % TestFleet.ROBOT_COUNT;
        if (random.nextBoolean()) {
            return PartitionEntry.newBuilder()
                    .setReportBatch(TestFleet.createReportBatch(
                            TestFleet.createReportFrame(robotId, random.nextInt(1, 500), random.nextInt(1, 40))
                                    .setBootId(TestFleet.BOOT_ID + random.nextInt(2))));
        }
        return PartitionEntry.newBuilder()
                .setSummaryBatch(TestFleet.createSummaryBatch(
                        random.nextInt(3),
                        TestFleet.createSummaryFrame(robotId, step + random.nextInt(40), random.nextInt(2))
                                .setBootId(random.nextInt(2))
                                .setDisconnected(random.nextInt(10) == 0)
                                .setStatus(RobotStatus.newBuilder().setSequence(random.nextInt(step)))));
    }
}
