package dev.koru.ingest.state;

import static dev.koru.ingest.TestFleet.createReportFrame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.koru.ingest.ReportRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.wire.MetricTotal;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.TotalsQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReportApplierTest {
    private final TestPartition partition = new TestPartition();

    @Test
    void storesOnlyTheNewPartsOfOverlappingBlock() throws IOException {
        partition.applyReports(createReportFrame(0, 3, 2), createReportFrame(0, 3, 2));
        partition.clockMillis = 2000;
        partition.applyReports(createReportFrame(0, 1, 6));

        assertThat(partition.getCounts())
                .isEqualTo(ReportCounts.newBuilder()
                        .setReportCount(6)
                        .setDuplicateReportCount(4)
                        .setWorkingMillis(6000)
                        .setTakeoverCount(6)
                        .setPickAttemptCount(21)
                        .build());
        assertThat(partition.readReports())
                .extracting(
                        StoredReport::getSequence, StoredReport::getPickAttemptCount, StoredReport::getEndEpochMillis)
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 6)
                        .mapToObj(sequence -> tuple((long) sequence, sequence, 996_000 + 1000L * sequence))
                        .toList());
    }

    @Test
    void keepsEqualSequenceNumbersOfDifferentRobotsAndBoots() {
        partition.applyReports(createReportFrame(0, 1, 1), createReportFrame(1, 1, 1), createFrameOfBoot(8));

        assertThat(partition.getCounts().getReportCount()).isEqualTo(3);
        assertThat(partition.getCounts().getLateReportCount()).isEqualTo(1);
    }

    @Test
    void keepsStreamsAcrossSealsAndSnapshots() throws IOException {
        List<Tuple> expected = new ArrayList<>();
        for (int step = 0; step < 3000; step++) {
            int robotId = step / 700 + step % 2;
            partition.clockMillis += 500;
            partition.applyReports(createReportFrame(robotId, step + 1, 1));
            expected.add(tuple(TestFleet.createFleet().getRobotNames(robotId), step + 1L));
            if (step % 450 == 0) {
                partition.restartFromSnapshot();
            }
        }

        assertThat(partition.catalog.nextSegmentNumber()).isGreaterThan(10);
        assertThat(partition.readReports())
                .extracting(StoredReport::getRobotName, StoredReport::getSequence)
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void flagsEachReportThatIsTooOldForTheGateOnEnteringTheLog() throws IOException {
        ReportRow.Builder frame = createReportFrame(0, 1, 4).setWaitMillis(2000);
        frame.getBlockBuilder().setAgeMillis(4000);
        partition.applyEntry(PartitionEntry.newBuilder()
                .setReportBatch(TestFleet.createReportBatch(frame).setAgeMillis(3000)));

        assertThat(partition.readReports()).extracting(StoredReport::getLate).containsExactly(true, true, false, false);
        assertThat(partition.readReports())
                .extracting(StoredReport::getArrivalEpochMillis)
                .containsOnly(1_000_000L);
        assertThat(partition.readReports())
                .extracting(StoredReport::getEndEpochMillis)
                .containsExactly(988_000L, 989_000L, 990_000L, 991_000L);
        assertThat(partition.getCounts().getLateReportCount()).isEqualTo(2);
    }

    @Test
    void countsOnlyUnstoredReportsAsGap() throws IOException {
        ReportRow.Builder gap = createReportFrame(0, 1, 0);
        gap.getBlockBuilder().setGap(true).setReportCount(1 << 30);
        partition.applyReports(createReportFrame(0, 5, 1), gap, gap);

        assertThat(partition.getCounts().getGapReportCount()).isEqualTo((1 << 30) - 1);
        assertThat(partition.readReports())
                .extracting(StoredReport::getSequence, StoredReport::getGapReportCount)
                .containsExactly(tuple(5L, 0), tuple(1L, 4), tuple(6L, (1 << 30) - 5));
    }

    static Stream<Consumer<ReportBlock.Builder>> listDefects() {
        return Stream.of(
                block -> block.setFirstSequence(0),
                block -> block.setFirstSequence(Long.MAX_VALUE),
                block -> block.setReportCount(3),
                block -> block.setReportCount(1),
                block -> block.setAgeMillis(-1),
                block -> block.setSiteId(-2),
                block -> block.setSiteId(10),
                block -> block.setReports(block.getReports().substring(0, 4)));
    }

    @ParameterizedTest
    @MethodSource("listDefects")
    void refusesInvalidFirstBlockAndStoresTheOthers(Consumer<ReportBlock.Builder> defect) {
        ReportRow.Builder invalid = createReportFrame(0, 1, 2);
        ReportRow.Builder valid = createReportFrame(1, 1, 5);
        BlockTotals totals = BlockTotals.sumBlock(invalid.getBlock());
        defect.accept(invalid.getBlockBuilder());
        ReportBatchWriter batch = new ReportBatchWriter();
        batch.addBlock(0, invalid.getBootId(), 0, invalid.getBlock(), totals);
        batch.addBlock(1, valid.getBootId(), 0, valid.getBlock(), BlockTotals.sumBlock(valid.getBlock()));

        assertThat(partition
                        .applyEntry(PartitionEntry.newBuilder()
                                .setReportBatch(TestFleet.createReportBatch().setBody(batch.finishBatch())))
                        .refusedRobotIds())
                .containsExactly(0);
        assertThat(partition.applyReports(createReportFrame(0, 1, 2)).acceptedCount())
                .isEqualTo(2);
        assertThat(partition.getCounts().getReportCount()).isEqualTo(7);
    }

    @Test
    void countsTheSpoolOfACopiedDiskImageOnce() throws IOException {
        partition.applyReports(createReportFrame(0, 1, 3));
        for (int robotId : new int[] {50, 1, 60}) {
            ReportRow.Builder neverSent =
                    createReportFrame(0, 1, 4).setRobotId(robotId).setBootId(robotId);
            neverSent.getBlockBuilder().setBootId(77);
            partition.applyReports(
                    createReportFrame(0, 1, 5).setRobotId(robotId).setBootId(robotId), neverSent);
            partition.restartFromSnapshot();
        }

        assertThat(partition.getCounts().getReportCount()).isEqualTo(9);
        assertThat(partition.readReports())
                .filteredOn(report -> report.getRobotName().equals("robot-0"))
                .hasSize(5);
    }

    @Test
    void storesAndSumsReadingsWhileTheirNamesChange() throws IOException {
        SplittableRandom random = new SplittableRandom(7);
        List<MetricReading> expected = new ArrayList<>();
        for (int sequence = 1; sequence <= 1000; sequence++) {
            List<MetricReading> readings = List.of(
                    MetricReading.ofValue("value_" + random.nextInt(3), random.nextInt(-999, 1000)),
                    MetricReading.ofCount("collision_count", 100 * sequence),
                    MetricReading.ofCount("drops", 0),
                    MetricReading.ofCount("replans", 0));
            partition.applyReports(TestFleet.createReadingFrame(12, sequence, readings));
            expected.addAll(readings);
        }
        partition.restartFromSnapshot();

        assertThat(partition.readReports().stream()
                        .sorted(Comparator.comparingLong(StoredReport::getSequence))
                        .flatMap(report -> report.getReadingsList().stream())
                        .map(reading -> new MetricReading(reading.getName(), reading.getCounter(), reading.getValue())))
                .isEqualTo(expected);
        assertThat(listRobotMetrics(12))
                .isEqualTo(partition
                        .getRobots()
                        .getTotals(TotalsQuery.getDefaultInstance())
                        .getMetricsList())
                .extracting(MetricTotal::getName, MetricTotal::getReadingCount, MetricTotal::getSum)
                .hasSize(6)
                .contains(tuple("collision_count", 1000L, 50_050_000.0), tuple("replans", 1000L, 0.0));
        assertThat(listRobotMetrics(11)).isEmpty();
    }

    @Test
    void keepsTheTotalsOfDefinedNamesWhileARobotSendsEverNewOnes() throws IOException {
        partition.applyReports(
                TestFleet.createReadingFrame(12, 1, List.of(MetricReading.ofCount("collision_count", 3))));
        for (int sequence = 2; sequence <= 2 * MetricTotals.MAX_SERIES_COUNT; sequence++) {
            partition.clockMillis++;
            partition.applyReports(TestFleet.createReadingFrame(
                    12, sequence, List.of(MetricReading.ofCount("order_" + sequence, sequence))));
            if (sequence % 500 == 0) {
                partition.restartFromSnapshot();
            }
        }

        assertThat(listRobotMetrics(12))
                .hasSize(MetricTotals.MAX_ROBOT_SERIES_COUNT)
                .allSatisfy(
                        total -> assertThat(total.getName()).isIn("collision_count", "order_" + (long) total.getSum()))
                .extracting(MetricTotal::getName, MetricTotal::getSum)
                .contains(tuple("collision_count", 3.0), tuple("order_2048", 2048.0), tuple("order_1922", 1922.0));
    }

    private List<MetricTotal> listRobotMetrics(int robotId) {
        return partition
                .getRobots()
                .getTotals(TotalsQuery.newBuilder()
                        .addRobotIds(robotId)
                        .setRobotLimit(1)
                        .build())
                .getRobots(0)
                .getMetricsList();
    }

    @Test
    void refusesOnlyIsolatedRangesAtTheRangeLimit() {
        IntStream.range(0, RobotState.MAX_RANGE_COUNT)
                .forEach(index -> partition.applyReports(createReportFrame(0, 1 + 2L * index, 1)));

        assertThat(partition.applyReports(createReportFrame(0, 1_000_000, 1)).refusedRobotIds())
                .containsExactly(0);
        assertThat(partition
                        .applyReports(createReportFrame(0, 2, 1), createReportFrame(0, 1_000_000, 1))
                        .acceptedCount())
                .isEqualTo(2);
    }

    @Test
    void storesReportsOfSiteThatARestoreRemoved() throws IOException {
        ReportRow.Builder frame = createReportFrame(0, 1, 1);
        frame.getBlockBuilder().setSiteId(ReportBatchWriter.REMOVED_SITE_ID);

        assertThat(partition.applyReports(frame, frame).refusedRobotIds()).isEmpty();
        assertThat(partition.readReports())
                .extracting(StoredReport::getSiteName)
                .containsExactly("");
    }

    @Test
    void remembersEveryBootAndRefusesNewOnesAtTheLimit() throws IOException {
        long[] bootIds =
                new SplittableRandom(1).longs(RobotState.MAX_BOOT_COUNT).toArray();
        LongStream.of(bootIds).forEach(bootId -> partition.applyReports(createFrameOfBoot(bootId)));
        partition.clockMillis = Duration.ofDays(400).toMillis();
        partition.restartFromSnapshot();

        assertThat(partition.applyReports(createFrameOfBoot(0)).refusedRobotIds())
                .containsExactly(0);
        LongStream.of(bootIds).limit(1000).forEach(bootId -> partition.applyReports(createFrameOfBoot(bootId)));

        assertThat(partition.getCounts().getReportCount()).isEqualTo(RobotState.MAX_BOOT_COUNT);
        assertThat(partition.getCounts().getDuplicateReportCount()).isEqualTo(1000);
        assertThat(listRanges()).hasSize(RobotState.MAX_BOOT_COUNT);
    }

    @Test
    void acceptsMissingReportsOfEarlierBoots() {
        partition.applyReports(createReportFrame(0, 2, 1), createFrameOfBoot(1));
        LongStream.range(10, 20).forEach(bootId -> partition.applyReports(createFrameOfBoot(bootId)));
        ReportRow.Builder archived = createReportFrame(0, 1, 5);
        archived.getBlockBuilder().setBootId(1);

        assertThat(partition.applyReports(createReportFrame(0, 1, 3)).acceptedCount())
                .isEqualTo(2);
        assertThat(partition.applyReports(archived).acceptedCount()).isEqualTo(4);
    }

    @Property(seed = "5", tries = 30)
    void storesEachReportOnceAcrossInterleavedBoots(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        TestPartition tested = new TestPartition();
        long[] lastSequences = new long[6];
        Set<List<Long>> expected = new HashSet<>();
        int bootId = 0;
        for (int step = 0; step < 400; step++) {
            bootId = random.nextInt(4) == 0 ? random.nextInt(lastSequences.length) : bootId;
            long first =
                    random.nextInt(4) == 0 ? random.nextLong(1, lastSequences[bootId] + 5) : lastSequences[bootId] + 1;
            ReportRow.Builder frame = createReportFrame(0, first, 3);
            frame.getBlockBuilder().setBootId(bootId);
            tested.applyReports(frame);
            lastSequences[bootId] = Math.max(lastSequences[bootId], first + 2);
            for (long sequence = first; sequence < first + 3; sequence++) {
                expected.add(List.of((long) bootId, sequence));
            }
            if (random.nextInt(40) == 0) {
                tested.restartFromSnapshot();
            } else if (random.nextInt(10) == 0) {
                tested.writeSnapshot();
            }
        }

        assertThat(tested.readReports().stream().map(report -> List.of(report.getBootId(), report.getSequence())))
                .hasSize(expected.size())
                .containsAll(expected);
    }

    private List<PartitionTotals.Range> listRanges() {
        return partition
                .getRobots()
                .getTotals(TotalsQuery.newBuilder().setRobotLimit(1).build())
                .getRobots(0)
                .getRangesList();
    }

    private static ReportRow.Builder createFrameOfBoot(long bootId) {
        ReportRow.Builder frame = createReportFrame(0, 1, 1);
        frame.getBlockBuilder().setBootId(bootId);
        return frame;
    }

    @Test
    void storesEachReassignedSiteUnderItsOwnName() throws IOException {
        List<String> siteNames = List.of("leeds", "bonn");
        for (int index = 0; index < siteNames.size(); index++) {
            ReportRow.Builder frame = TestFleet.createReportFrame(0, index + 1, 1);
            frame.getBlockBuilder()
                    .setSiteId(ReportBatchWriter.REMOVED_SITE_ID)
                    .setSiteName(ByteString.copyFromUtf8(siteNames.get(index)));
            partition.applyReports(frame);
        }

        assertThat(partition.readReports())
                .extracting(StoredReport::getSiteName)
                .containsExactlyInAnyOrderElementsOf(siteNames);
    }
}
