package dev.koru.ingest.state;

import static dev.koru.ingest.TestFleet.createSummaryFrame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.count.FleetCounts;
import dev.koru.count.ModelCounts;
import dev.koru.count.RobotGauge;
import dev.koru.ingest.ReportRow;
import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.MetricSummaryWriter;
import dev.koru.protocol.wire.IncidentPosting;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.WorstRobots;
import dev.koru.protocol.wire.WorstRobotsQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SummaryApplierTest {
    private static final long FLEET_GATEWAY = 1;
    private static final long CANARY_GATEWAY = 2;
    private static final int CANARY = TestFleet.findCanaryRobot();

    private final TestPartition partition = new TestPartition();
    private long sequence;

    @BeforeEach
    void connectFleet() {
        runSeconds(30, () -> partition.applySummaries(CANARY_GATEWAY, createSummaryFrame(CANARY, sequence, 0)));
    }

    @Test
    void scoresOnlySummariesWithNewSequenceNumbers() {
        assertThat(partition
                        .applySummaries(FLEET_GATEWAY, createSummaryFrame(CANARY, sequence, 1))
                        .duplicateCount())
                .isEqualTo(1);
        partition.applySummaries(
                FLEET_GATEWAY, createSummaryFrame(CANARY, 1, 0).setBootId(8), createSummaryFrame(CANARY, sequence, 1));
        assertThat(partition.countScoredEvents()).isZero();

        partition.applySummaries(FLEET_GATEWAY, createSummaryFrame(CANARY, 2, 1).setBootId(8));
        assertThat(partition.countScoredEvents()).isPositive();
    }

    @Test
    void remembersSummariesOfArchivedBoot() {
        IntStream.range(0, 10)
                .forEach(bootId -> partition.applySummaries(
                        FLEET_GATEWAY, createSummaryFrame(CANARY, 1, 0).setBootId(bootId)));

        assertThat(partition.applySummaries(
                        FLEET_GATEWAY,
                        createSummaryFrame(CANARY, sequence, 1),
                        createSummaryFrame(CANARY, sequence + 1, 0)))
                .extracting(ApplyResult::duplicateCount, ApplyResult::acceptedCount)
                .containsExactly(1L, 1L);
    }

    @Test
    void scoresSilenceOfRobotOnHealthyGateway() {
        runSeconds(15, () -> partition.applySummaries(CANARY_GATEWAY));
        assertThat(partition.countScoredEvents()).isPositive();
    }

    @Test
    void masksSilenceAfterGatewayIsLost() {
        runSeconds(60, () -> {});

        assertThat(partition.countScoredEvents()).isZero();
        assertThat(partition.stateMachine.getQueries().getWatermarkMillis()).isEqualTo(partition.clockMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevels.THIRD, FeatureLevels.FOURTH})
    void marksRobotsThatDoNotReturnFromALostGatewayAsSilent(int featureLevel) {
        TestPartition leveled = TestPartition.createAtLevel(featureLevel);
        leveled.applySummaries(CANARY_GATEWAY, createSummaryFrame(CANARY, 1, 0));

        for (int second = 0; second < 60; second++) {
            leveled.clockMillis += 1000;
            leveled.applySummaries(FLEET_GATEWAY);
        }

        FleetCounts counts = leveled.readGateCounts();
        assertThat(IntStream.range(0, TestFleet.COHORT_COUNT)
                        .map(id -> counts.getCohort(id).getRobotCount(RobotGauge.SILENT))
                        .sum())
                .isEqualTo(featureLevel == FeatureLevels.FOURTH ? 1 : 0);
    }

    @Test
    void masksSilenceThatGatewayAttributesToItself() {
        partition.applySummaries(
                CANARY_GATEWAY,
                createSummaryFrame(CANARY, 0, 0)
                        .clearSummaries()
                        .setDisconnected(true)
                        .setGatewayFault(true));
        runSeconds(60, () -> partition.applySummaries(CANARY_GATEWAY));

        assertThat(partition.countScoredEvents()).isZero();
    }

    @Test
    void scoresSummaryThatWaitedForLongElection() {
        partition.term++;
        partition.clockMillis += 40_000;
        runSeconds(2, () -> {});
        assertThat(partition.countScoredEvents()).isZero();

        ApplyResult result = partition.applyEntry(PartitionEntry.newBuilder()
                .setSummaryBatch(TestFleet.createSummaryBatch(CANARY_GATEWAY, createSummaryFrame(CANARY, sequence, 1))
                        .setAgeMillis(41_000)));

        assertThat(result.lateCount()).isZero();
        assertThat(partition.countScoredEvents()).isPositive();
    }

    @Test
    void doesNotScoreReplayedSummary() {
        SummaryRow.Builder frame = createSummaryFrame(CANARY, sequence + 1, 1);
        frame.getSummariesBuilder(0).setAgeMillis(200_000);

        assertThat(partition.applySummaries(CANARY_GATEWAY, frame).lateCount()).isEqualTo(1);
        assertThat(partition.countScoredEvents()).isZero();
    }

    @Test
    void countsTheTimeOfAFirstReportAndATakeoverAfterAHalt() {
        SummaryRow.Builder first = createSummaryFrame(0, sequence + 1, 1);
        first.getSummariesBuilder(0).setModelId(TestFleet.CANDIDATE_ID);
        SummaryRow.Builder halted = createSummaryFrame(1, sequence + 1, 1);
        halted.getSummariesBuilder(0).setModelId(TestFleet.CANDIDATE_ID).setWorkingMillis(0);

        partition.applySummaries(FLEET_GATEWAY, first, halted);

        ModelCounts candidate = partition.readGateCounts().getCohort(0).getModel(TestFleet.CANDIDATE_ID);
        assertThat(candidate.getEventCount(BuiltInMetrics.TAKEOVER)).isEqualTo(2);
        assertThat(candidate.getWorkingSeconds()).isEqualTo(1);
    }

    @Test
    void scoresDefinedMetricsBesideAnUndefinedName() {
        MetricSummaryWriter writer = new MetricSummaryWriter(new SplittableRandom(1));
        SummaryRow.Builder[] frames = {createSummaryFrame(0, sequence + 1, 0), createSummaryFrame(1, sequence + 1, 0)};
        for (SummaryRow.Builder frame : frames) {
            writer.addReadings(TestFleet.createReport(0)
                    .withReadings(List.of(
                            MetricReading.ofCount("battery_swaps", 7),
                            MetricReading.ofCount("collision_count", 1 + frame.getRobotId()),
                            MetricReading.ofValue("cycle_time", 4.5 + frame.getRobotId()))));
            writer.drainInto(frame.getSummariesBuilder(0));
        }

        partition.applySummaries(FLEET_GATEWAY, frames);

        assertThat(partition.countScoredEvents()).isEqualTo(3);
        assertThat(partition
                        .getRobots()
                        .findWorstRobots(WorstRobotsQuery.newBuilder()
                                .setModelId(TestFleet.KNOWN_GOOD_ID)
                                .setMetricId(TestFleet.COLLISION.getId())
                                .addCohortIds(0)
                                .setLimit(5)
                                .build())
                        .getRobotsList())
                .extracting(WorstRobots.Robot::getRobotId, WorstRobots.Robot::getEventCount)
                .containsExactly(tuple(1, 2), tuple(0, 1));
        assertThat(partition.readGateCounts().getCohort(0).getSums().getNumerator(TestFleet.CYCLE_TIME.getId()))
                .isEqualTo(10);
    }

    @RepeatedTest(30)
    void scoresEachReportOnceWhicheverLaneDeliversIt(RepetitionInfo repetition) throws IOException {
        Random random = new Random(repetition.getCurrentRepetition());
        List<Integer> blockIndexes =
                new ArrayList<>(IntStream.range(0, 20).boxed().toList());
        Collections.shuffle(blockIndexes, random);
        for (int reportSequence = 1; reportSequence <= 60; reportSequence++) {
            SummaryRow.Builder frame =
                    createSummaryFrame(0, reportSequence, reportSequence % 3).setBootId(9);
            frame.getSummariesBuilder(0).setFirstReportSequence(reportSequence).setReportCount(1);
            if (random.nextInt(4) > 0) {
                partition.applySummaries(FLEET_GATEWAY, frame);
            }
            ReportRow.Builder block = TestFleet.createReportFrame(
                            0, 1 + 3L * blockIndexes.get((reportSequence - 1) / 3), 3)
                    .setBootId(9);
            block.getBlockBuilder().setBootId(9).setScorable(true).setAgeMillis(20_000);
            partition.applyReports(block);
            if (random.nextInt(10) == 0) {
                partition.applySummaries(
                        FLEET_GATEWAY, createSummaryFrame(0, 1, 0).setBootId(100 + reportSequence));
                partition.restartFromSnapshot();
            }
        }

        assertThat(partition.countScoredEvents()).isEqualTo(60);
    }

    @Test
    void scoresACollisionFromAnEarlierBootHoursLater() {
        ReportRow.Builder block =
                TestFleet.createReadingFrame(CANARY, 3, List.of(MetricReading.ofCount("collision_count", 1)));
        block.getBlockBuilder()
                .setBootId(9)
                .setScorable(true)
                .setModelId(TestFleet.CANDIDATE_ID)
                .setAgeMillis(10_000_000);

        partition.applyReports(block, block);

        assertThat(partition
                        .readGateCounts()
                        .getCohort(TestFleet.CANARY_COHORT_ID)
                        .getModel(TestFleet.CANDIDATE_ID)
                        .getStaleCount(TestFleet.COLLISION.getId()))
                .isEqualTo(1);
    }

    @Test
    void countsPostedIncidentsOnceUnderTheModelOfTheirTime() throws IOException {
        IncidentPosting.Builder posting = IncidentPosting.newBuilder();
        for (long modelId : new long[] {TestFleet.CANDIDATE_ID, TestFleet.KNOWN_GOOD_ID}) {
            partition.applySummaries(
                    FLEET_GATEWAY,
                    createSummaryFrame(0, 0, 0)
                            .setStatus(RobotStatus.newBuilder().setRunningModelId(modelId)));
            posting.addIncidentsBuilder()
                    .setRobotName("robot-0")
                    .setMetricName("takeover")
                    .setEpochMillis(1_000_500 + partition.clockMillis)
                    .setKeyHash(modelId);
            partition.clockMillis += 1000;
        }
        PartitionEntry.Builder entry = PartitionEntry.newBuilder().setIncidentPosting(posting);

        assertThat(partition.applyEntry(entry).acceptedCount()).isEqualTo(2);
        partition.restartFromSnapshot();

        assertThat(partition.applyEntry(entry).duplicateCount()).isEqualTo(2);
        assertThat(partition.countScoredEvents()).isEqualTo(2);
        assertThat(partition
                        .readGateCounts()
                        .getCohort(0)
                        .getModel(TestFleet.CANDIDATE_ID)
                        .getRawCount(BuiltInMetrics.TAKEOVER))
                .isEqualTo(1);
        assertThat(partition.readReports())
                .extracting(
                        StoredReport::getPosted,
                        StoredReport::getModelId,
                        StoredReport::getEndEpochMillis,
                        row -> row.getReadings(0).getName())
                .containsExactly(
                        tuple(
                                true,
                                TestFleet.CANDIDATE_ID,
                                posting.getIncidents(0).getEpochMillis(),
                                "takeover"),
                        tuple(
                                true,
                                TestFleet.KNOWN_GOOD_ID,
                                posting.getIncidents(1).getEpochMillis(),
                                "takeover"));
        assertThat(partition.catalog.countReports()).isZero();
    }

    /** Each second, runs {@code canaryTraffic} and sends a summary for every other robot. */
    private void runSeconds(int secondCount, Runnable canaryTraffic) {
        for (int second = 0; second < secondCount; second++) {
            partition.clockMillis += 1000;
            sequence++;
            partition.applySummaries(
                    FLEET_GATEWAY,
                    IntStream.range(0, TestFleet.ROBOT_COUNT)
                            .filter(robotId -> robotId != CANARY)
                            .mapToObj(robotId -> createSummaryFrame(robotId, sequence, 0))
                            .toArray(SummaryRow.Builder[]::new));
            canaryTraffic.run();
        }
    }
}
