package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.count.ModelCounts;
import dev.koru.ingest.ReportRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.segment.CohortResolver;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.report.SummaryBatchWriter;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IncidentContext;
import dev.koru.protocol.wire.IncidentKeyQuery;
import dev.koru.protocol.wire.IncidentPosting;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Summary;
import dev.koru.protocol.wire.WorstRobots;
import dev.koru.protocol.wire.WorstRobotsQuery;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that arrive after their robot has left the cohort in which they occurred. */
class MovedRobotTest {
    private static final int ROBOT_ID = TestFleet.findCanaryRobot();
    private static final int OTHER_COHORT_ID = 3;

    private final TestPartition partition = new TestPartition();

    @BeforeEach
    void connectRobot() {
        partition.applySummaries(
                1,
                TestFleet.createSummaryFrame(ROBOT_ID, 1, 0)
                        .setStatus(RobotStatus.newBuilder().setRunningModelId(TestFleet.CANDIDATE_ID)));
        partition.clockMillis = 60_000;
    }

    @ParameterizedTest
    @ValueSource(ints = {OTHER_COHORT_ID, RobotState.NO_COHORT})
    void postedBurstCountsOnceInTheFormerCohort(int newCohortId) throws IOException {
        partition.moveRobot(ROBOT_ID, newCohortId);
        partition.restartFromSnapshot();
        IncidentPosting.Builder posting = IncidentPosting.newBuilder();
        for (long clockMillis : new long[] {10_000, 12_000}) {
            IncidentPosting.Incident.Builder incident = createIncident(clockMillis);
            posting.addIncidents(incident.setFormerCohortId(
                    describeIncident(incident).getDeparture().getCohortId()));
        }

        assertThat(partition
                        .applyEntry(PartitionEntry.newBuilder().setIncidentPosting(posting))
                        .acceptedCount())
                .isEqualTo(2);
        partition.clockMillis += 60_000;
        partition.applySummaries(1);

        assertThat(readCandidateCounts(TestFleet.CANARY_COHORT_ID).getRawCount(BuiltInMetrics.TAKEOVER))
                .isEqualTo(2);
        assertThat(readCandidateCounts(TestFleet.CANARY_COHORT_ID).getEventCount(BuiltInMetrics.TAKEOVER))
                .isEqualTo(1);
        assertThat(partition.countScoredEvents()).isEqualTo(2);
    }

    @Test
    void lateIncidentDoesNotDelayATimelyOne() {
        partition.clockMillis += 200_000;
        partition.applyEntry(PartitionEntry.newBuilder()
                .setIncidentPosting(IncidentPosting.newBuilder().addIncidents(createIncident(10_000))));
        partition.clockMillis += 2000;
        partition.applyEntry(PartitionEntry.newBuilder()
                .setIncidentPosting(IncidentPosting.newBuilder().addIncidents(createIncident(partition.clockMillis))));
        partition.clockMillis += 2000;
        partition.applySummaries(1);

        assertThat(readCandidateCounts(TestFleet.CANARY_COHORT_ID).getDebouncedCount(BuiltInMetrics.TAKEOVER))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"29, 0", "71, 10"})
    void dailyMovesAreKeptForTheRetentionPlusThirtyDays(int moveCount, int oldestKeptDay) throws IOException {
        for (int day = 0; day < moveCount; day++) {
            partition.moveRobot(ROBOT_ID, day % 2 == 0 ? OTHER_COHORT_ID : TestFleet.CANARY_COHORT_ID);
            partition.clockMillis += TimeUnit.DAYS.toMillis(1);
        }
        partition.restartFromSnapshot();

        assertThat(describeIncident(createIncident(10_000)).getDeparture().getEpochMillis())
                .isEqualTo(1_060_000 + TimeUnit.DAYS.toMillis(oldestKeptDay));
    }

    /** The import was saved at 30 s, and the partition applies it at 60 s, after an outage. */
    @ParameterizedTest
    @CsvSource({"29000, true", "31000, false"})
    void incidentDuringAnOutageHasTheCohortOfItsTime(int incidentMillis, boolean expectedFormerCohort) {
        PartitionConfiguration.Builder moved = partition.stateMachine.getQueries().getConfiguration().toBuilder()
                .setMoveEpochMillis(1_030_000);
        moved.getInventoryBuilder().setRobotCohortIds(ROBOT_ID, OTHER_COHORT_ID);
        partition.applyEntry(PartitionEntry.newBuilder()
                .setConfiguration(Compression.compress(moved.build().toByteString())));

        assertThat(describeIncident(createIncident(incidentMillis)).hasDeparture())
                .isEqualTo(expectedFormerCohort);
    }

    @Test
    void incidentAfterTheMoveBelongsToTheNewPartition() {
        partition.moveRobot(ROBOT_ID, RobotState.NO_COHORT);
        IncidentPosting.Incident.Builder incident = createIncident(61_000);

        assertThat(describeIncident(incident).hasDeparture()).isFalse();
        assertThat(describeIncident(incident).getModelId()).isEqualTo(TestFleet.CANDIDATE_ID);
        assertThat(partition
                        .applyEntry(PartitionEntry.newBuilder()
                                .setIncidentPosting(IncidentPosting.newBuilder().addIncidents(incident)))
                        .errorMessage())
                .contains("has left the partition");
    }

    @ParameterizedTest
    @ValueSource(ints = {OTHER_COHORT_ID, RobotState.NO_COHORT})
    void spooledEventsCountOnceInTheFormerCohort(int newCohortId) {
        partition.moveRobot(ROBOT_ID, newCohortId);
        partition.clockMillis += 3_600_000;
        for (int attempt = 0; attempt < 2; attempt++) {
            ReportRow.Builder frame = TestFleet.createReportFrame(ROBOT_ID, 1, 2);
            frame.getBlockBuilder()
                    .setModelId(TestFleet.CANDIDATE_ID)
                    .setAgeMillis(3_630_000)
                    .setScorable(true);
            partition.applyReports(frame);
        }

        assertThat(readCandidateCounts(TestFleet.CANARY_COHORT_ID).getStaleCount(BuiltInMetrics.TAKEOVER))
                .isEqualTo(3);
        assertThat(readCandidateCounts(OTHER_COHORT_ID).getStaleCount(BuiltInMetrics.TAKEOVER))
                .isZero();
    }

    /** The steps are the move (m), and the arrival of the summary (s), the rerouted summary (r) and the late block (b). */
    @ParameterizedTest
    @CsvSource({"-1, mr", "-1, ms", "-1, mb", "-1, mrrb", "-1, mbr", "-1, smrb", "-1, rmb", "-1, msrb", "3, msb"})
    void eventsAroundAMoveCountOnceInTheFormerCohort(int newCohortId, String steps) throws IOException {
        for (int index = 0; index < steps.length(); index++) {
            switch (steps.charAt(index)) {
                case 'm' -> partition.moveRobot(ROBOT_ID, newCohortId);
                case 'b' -> {
                    ReportRow.Builder frame = TestFleet.createReportFrame(ROBOT_ID, 1, 2);
                    frame.getBlockBuilder()
                            .setModelId(TestFleet.CANDIDATE_ID)
                            .setAgeMillis(12_000)
                            .setScorable(true);
                    partition.applyReports(frame);
                }
                default -> sendThreeTakeovers(steps.charAt(index) == 'r', 12_000);
            }
            partition.restartFromSnapshot();
        }

        assertThat(readCandidateCounts(TestFleet.CANARY_COHORT_ID).getTotalCount(BuiltInMetrics.TAKEOVER))
                .isEqualTo(3);
        assertThat(readCandidateCounts(OTHER_COHORT_ID).getTotalCount(BuiltInMetrics.TAKEOVER))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"900000, 0", "0, -900000"})
    void wrongWallClockDoesNotGiveNewEventsToTheFormerCohort(long moveErrorMillis, long eventErrorMillis)
            throws IOException {
        partition.wallClockErrorMillis = moveErrorMillis;
        partition.moveRobot(ROBOT_ID, OTHER_COHORT_ID);
        partition.restartFromSnapshot();
        partition.clockMillis += 60_000;
        partition.wallClockErrorMillis = eventErrorMillis;

        sendThreeTakeovers(false, 0);

        assertThat(readCandidateCounts(TestFleet.CANARY_COHORT_ID).getTotalCount(BuiltInMetrics.TAKEOVER))
                .isZero();
        assertThat(readCandidateCounts(OTHER_COHORT_ID).getRawCount(BuiltInMetrics.TAKEOVER))
                .isEqualTo(3);
    }

    @Test
    void eventsCountUntilTheGatewayLearnsOfTheMove() {
        partition.moveRobot(ROBOT_ID, RobotState.NO_COHORT);
        partition.clockMillis += 1000;

        sendThreeTakeovers(false, 0);

        assertThat(readCandidateCounts(TestFleet.CANARY_COHORT_ID).getTotalCount(BuiltInMetrics.TAKEOVER))
                .isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"1000000, 7", "2000000, -1"})
    void eventsOfAMovedRobotAreListedWithTheCohortThatItLeftDuringTheRollout(
            long startEpochMillis, int expectedCohortId) {
        sendThreeTakeovers(false, 0);
        partition.moveRobot(ROBOT_ID, RobotState.NO_COHORT);

        WorstRobots worst = partition
                .getRobots()
                .findWorstRobots(WorstRobotsQuery.newBuilder()
                        .setModelId(TestFleet.CANDIDATE_ID)
                        .setMetricId(BuiltInMetrics.TAKEOVER)
                        .addCohortIds(TestFleet.CANARY_COHORT_ID)
                        .setStartEpochMillis(startEpochMillis)
                        .setLimit(1)
                        .build());

        assertThat(worst.getMovedRobotsList())
                .extracting(WorstRobots.Robot::getEventCount, WorstRobots.Robot::getCohortId)
                .containsExactly(tuple(3, expectedCohortId));
    }

    @Test
    void reportsKeepACohortThatARestoreHasReassigned() throws IOException {
        int lastRobotId = TestFleet.ROBOT_COUNT - 1;
        partition.applyReports(TestFleet.createReportFrame(lastRobotId, 1, 1));
        partition.clockMillis += 1000;
        partition.configure(2, "tote");
        partition.restartFromSnapshot();

        CohortResolver cohorts = partition.getRobots().captureCohortResolver(FleetTable.getDefaultInstance());

        assertThat(partition.readReports())
                .extracting(report -> cohorts.addCohort(report).getTask())
                .containsExactly("pick");
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "2, 1", "3, 0", "3, 1"})
    void replicasAgreeOnARobotThatARestoreRemovedAndAnImportReturned(int restoreLevel, int cohortId)
            throws IOException {
        TestPartition running = TestPartition.createAtLevel(restoreLevel);
        TestPartition restarted = TestPartition.createAtLevel(restoreLevel);
        FleetTable fleet = TestFleet.createFleet();
        for (TestPartition replica : new TestPartition[] {running, restarted}) {
            replica.applySummaries(
                    1,
                    TestFleet.createSummaryFrame(0, 1, 0)
                            .setStatus(RobotStatus.newBuilder()
                                    .setSequence(1)
                                    .setRunningModelId(TestFleet.KNOWN_GOOD_ID)));
            replica.configure(
                    2, "pick", fleet.toBuilder().setRobotNames(0, "other").build());
        }

        restarted.restartFromSnapshot();
        for (TestPartition replica : new TestPartition[] {running, restarted}) {
            replica.featureLevel = FeatureLevels.THIRD;
            replica.configure(
                    2, "pick", fleet.toBuilder().setRobotCohortIds(0, cohortId).build());
        }

        assertThat(restarted.writeSnapshot()).isEqualTo(running.writeSnapshot());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void incidentOfARobotThatSentNoFrameHasTheCohortOfItsTime(boolean restarts) throws IOException {
        int formerCohortId = TestFleet.createFleet().getRobotCohortIds(0);
        if (restarts) {
            partition.restartFromSnapshot();
        }

        partition.moveRobot(0, OTHER_COHORT_ID);
        partition.restartFromSnapshot();

        IncidentContext context = describeIncident(createIncident(10_000).setRobotName("robot-0"));
        assertThat(context.hasDeparture()).isTrue();
        assertThat(context.getDeparture().getCohortId()).isEqualTo(formerCohortId);
    }

    private void sendThreeTakeovers(boolean rerouted, int ageMillis) {
        Summary summary = TestFleet.createSummaryFrame(ROBOT_ID, 2, 3)
                .getSummariesBuilder(0)
                .setModelId(TestFleet.CANDIDATE_ID)
                .setFirstReportSequence(1)
                .setReportCount(2)
                .setAgeMillis(ageMillis)
                .build();
        SummaryBatchWriter batch = new SummaryBatchWriter(1);
        if (rerouted) {
            batch.addReroutedSummary(ROBOT_ID, TestFleet.BOOT_ID, 0, summary);
        } else {
            batch.addFrame(
                    ROBOT_ID,
                    TestFleet.BOOT_ID,
                    0,
                    ReportFrame.newBuilder().addSummaries(summary).build());
        }
        partition.applyEntry(PartitionEntry.newBuilder()
                .setSummaryBatch(Batch.newBuilder().setGeneration(1).setBody(batch.finishBatch())));
    }

    private IncidentContext describeIncident(IncidentPosting.Incident.Builder incident) {
        return partition
                .stateMachine
                .getQueries()
                .describeIncidents(
                        IncidentKeyQuery.newBuilder().addIncidents(incident).build())
                .get(0);
    }

    private ModelCounts readCandidateCounts(int cohortId) {
        return partition.readGateCounts().getCohort(cohortId).getModel(TestFleet.CANDIDATE_ID);
    }

    private static IncidentPosting.Incident.Builder createIncident(long clockMillis) {
        return IncidentPosting.Incident.newBuilder()
                .setRobotName("robot-" + ROBOT_ID)
                .setSiteId(TestFleet.CANARY_COHORT_ID / 2)
                .setMetricName("takeover")
                .setEpochMillis(1_000_000 + clockMillis)
                .setKeyHash(clockMillis);
    }
}
