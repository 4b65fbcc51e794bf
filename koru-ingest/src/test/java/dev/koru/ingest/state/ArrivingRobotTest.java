package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.ModelCounts;
import dev.koru.count.RobotGauge;
import dev.koru.ingest.ReportRow;
import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.SummaryBatchWriter;
import dev.koru.protocol.wire.Batch;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Events count for the cohort that their reports name, whichever moves of their robot the partition has applied. */
class ArrivingRobotTest {
    private static final int ROBOT_ID = TestFleet.findCanaryRobot();
    private static final int COHORT_ID = TestFleet.CANARY_COHORT_ID;
    private static final int OTHER_COHORT_ID = COHORT_ID - 1;
    private static final int ABSENT = RobotState.NO_COHORT;

    private enum Form {
        SUMMARY,
        TIMELY_BLOCK,
        LATE_BLOCK
    }

    private final TestPartition partition = new TestPartition(0);

    /** Each case has the robot's cohorts in the configurations before the report, and in those after it. */
    static Stream<Arguments> listCases() {
        return Stream.of(Form.values())
                .flatMap(form -> Stream.of(
                        Arguments.of(form, List.of(ABSENT, COHORT_ID), List.of()),
                        Arguments.of(form, List.of(ABSENT), List.of(COHORT_ID)),
                        Arguments.of(form, List.of(ABSENT), List.of()),
                        Arguments.of(form, List.of(OTHER_COHORT_ID), List.of(COHORT_ID)),
                        Arguments.of(form, List.of(OTHER_COHORT_ID, COHORT_ID), List.of()),
                        Arguments.of(form, List.of(OTHER_COHORT_ID, ABSENT), List.of(COHORT_ID)),
                        Arguments.of(form, List.of(OTHER_COHORT_ID, COHORT_ID, ABSENT), List.of()),
                        Arguments.of(form, List.of(COHORT_ID), List.of(OTHER_COHORT_ID))));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void eventCountsOnceForTheNamedCohort(Form form, List<Integer> earlierCohortIds, List<Integer> laterCohortIds)
            throws IOException {
        partition.clockMillis = 100_000;
        earlierCohortIds.forEach(id -> partition.moveRobot(ROBOT_ID, id));
        assertThat(applyEvent(form, COHORT_ID).refusedRobotIds()).isEmpty();
        partition.restartFromSnapshot();
        laterCohortIds.forEach(id -> partition.moveRobot(ROBOT_ID, id));
        partition.clockMillis += 60_000;
        partition.applySummaries(1);

        assertThat(IntStream.range(0, TestFleet.COHORT_COUNT).filter(id -> countTakeovers(id) > 0))
                .containsExactly(COHORT_ID);
        assertThat(countTakeovers(COHORT_ID)).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void reportsOfACohortThatThePartitionLacksAreRefused(Form form) {
        partition.moveRobot(ROBOT_ID, COHORT_ID);

        assertThat(applyEvent(form, TestFleet.COHORT_COUNT).refusedRobotIds()).containsExactly(ROBOT_ID);
        assertThat(partition.getCounts().getReportCount()).isZero();
    }

    @Test
    void robotThatNamesAnotherCohortIsNotSilent() {
        partition.moveRobot(ROBOT_ID, OTHER_COHORT_ID);
        for (int sequence = 1; sequence <= 60; sequence++) {
            partition.clockMillis += 1000;
            SummaryRow.Builder frame = TestFleet.createSummaryFrame(ROBOT_ID, sequence, 0);
            frame.getSummariesBuilder(0).setCohortNumber((sequence < 30 ? OTHER_COHORT_ID : COHORT_ID) + 1);
            partition.applySummaries(1, frame);
        }

        assertThat(readCandidate(OTHER_COHORT_ID).getRobotCount(RobotGauge.WORKING))
                .isEqualTo(1);
        assertThat(readCandidate(OTHER_COHORT_ID).getTotalCount(BuiltInMetrics.SILENCE))
                .isZero();
    }

    private ApplyResult applyEvent(Form form, int cohortId) {
        if (form == Form.SUMMARY) {
            // The partition refuses the other summaries of a robot that has never been its own.
            SummaryBatchWriter batch = new SummaryBatchWriter(1);
            batch.addReroutedSummary(
                    ROBOT_ID,
                    TestFleet.BOOT_ID,
                    0,
                    TestFleet.createSummaryFrame(ROBOT_ID, 1, 1)
                            .getSummariesBuilder(0)
                            .setAgeMillis(500)
                            .setCohortNumber(cohortId + 1)
                            .build());
            return partition.applyEntry(PartitionEntry.newBuilder()
                    .setSummaryBatch(Batch.newBuilder().setGeneration(1).setBody(batch.finishBatch())));
        }
        ReportRow.Builder frame = TestFleet.createReportFrame(ROBOT_ID, 1, 1);
        frame.getBlockBuilder()
                .setModelId(TestFleet.CANDIDATE_ID)
                .setScorable(true)
                .setAgeMillis(form == Form.LATE_BLOCK ? 30_000 : 500)
                .setCohortNumber(cohortId + 1);
        return partition.applyReports(frame);
    }

    private long countTakeovers(int cohortId) {
        return readCandidate(cohortId).getTotalCount(BuiltInMetrics.TAKEOVER);
    }

    private ModelCounts readCandidate(int cohortId) {
        return partition.readGateCounts().getCohort(cohortId).getModel(TestFleet.CANDIDATE_ID);
    }
}
