package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.ingest.ReportRow;
import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.TotalsQuery;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RobotQueriesTest {
    private final TestPartition partition = new TestPartition();

    @Test
    void ignoresFramesThatThePreviousGatewayDeliversLate() {
        partition.clockMillis = 1000;
        partition.applySummaries(2, createStatusFrame(0, 2, 20));
        partition.applySummaries(
                1,
                createStatusFrame(0, 1, 10).setWaitMillis(500),
                createStatusFrame(0, 9, 30).setBootId(3).setWaitMillis(400),
                createStatusFrame(0, 0, 0).clearStatus().setDisconnected(true));
        assertThat(listRobotIds(RobotStatusQuery.newBuilder().setConnected(true).setRunningModelId(20)))
                .containsExactly(0);

        partition.applySummaries(2, createStatusFrame(0, 0, 0).clearStatus().setDisconnected(true));
        assertThat(listRobotIds(
                        RobotStatusQuery.newBuilder().setConnected(false).setRunningModelId(20)))
                .containsExactly(0);
    }

    @Test
    void filtersStatuses() {
        SummaryRow.Builder suspended = createStatusFrame(6, 1, 20);
        suspended.getStatusBuilder().setCondition(RobotStatus.Condition.CONDITION_SUSPENDED);
        partition.applySummaries(1, createStatusFrame(0, 1, 10), createStatusFrame(5, 1, 10), suspended);

        assertThat(listRobotIds(RobotStatusQuery.newBuilder().setRunningModelId(10)))
                .containsExactly(0, 5);
        assertThat(listRobotIds(RobotStatusQuery.newBuilder().addConditions(RobotStatus.Condition.CONDITION_SUSPENDED)))
                .containsExactly(6);
        assertThat(listRobotIds(RobotStatusQuery.newBuilder().addCohortIds(1).setConnected(false)))
                .containsExactly(7, 8, 9);
        assertThat(listRobotIds(RobotStatusQuery.newBuilder().addAllRobotIds(List.of(9, -1, 3, 9, 5000))))
                .containsExactly(3, 9);
    }

    @Test
    void needsTheConfirmationOfBothAgentsThatShareAnId() {
        RobotStatusQuery.Builder unconfirmed = RobotStatusQuery.newBuilder().setConnected(true);
        unconfirmed.addUnconfirmedRollbacksBuilder().setModelId(20);
        for (int second = 1; second <= 3; second++) {
            partition.clockMillis += 1000;
            partition.applySummaries(1, createStatusFrame(0, 1, 20).setBootId(3), createStatusFrame(0, 1, 10));
            partition.applySummaries(
                    1, createStatusFrame(1, 1, second < 3 ? 20 : 10).setBootId(second < 3 ? 4 : 5));
        }

        assertThat(listRobotIds(unconfirmed)).containsExactly(0);
        assertThat(listRobotIds(unconfirmed.addExcludedRobotIds(0))).isEmpty();
    }

    @Test
    void regroupsRobotsWhenTheirGatewayTimesOutAndReturns() {
        RobotStatusQuery.Builder connected = RobotStatusQuery.newBuilder().setConnected(true);
        partition.applySummaries(1, createStatusFrame(0, 1, 10));
        partition.applySummaries(2, createStatusFrame(1, 1, 10));
        assertThat(listRobotIds(connected)).containsExactly(0, 1);

        for (int second = 0; second < 4; second++) {
            partition.clockMillis += 1000;
            partition.applySummaries(2);
        }
        assertThat(listRobotIds(connected)).containsExactly(1);

        partition.applySummaries(2, createStatusFrame(1, 0, 0).clearStatus().setDisconnected(true));
        assertThat(listRobotIds(connected)).isEmpty();
        partition.applySummaries(1);
        assertThat(listRobotIds(connected)).containsExactly(0);
    }

    @ParameterizedTest
    @CsvSource({"2", "3"})
    void datesAnOfflineRevertByItsLateReports(int featureLevel) throws IOException {
        TestPartition partition = TestPartition.createAtLevel(featureLevel);
        partition.applySummaries(1, createStatusFrame(0, 1, TestFleet.CANDIDATE_ID));
        partition.clockMillis = 600_000;
        partition.applySummaries(1, createStatusFrame(0, 2, TestFleet.KNOWN_GOOD_ID));
        ReportRow.Builder backlog = TestFleet.createReportFrame(0, 121, 401);
        backlog.getBlockBuilder().setAgeMillis(80_000);
        partition.applyReports(backlog);
        partition.restartFromSnapshot();

        assertThat(partition
                        .getRobots()
                        .getStatuses(RobotStatusQuery.newBuilder()
                                .addRobotIds(0)
                                .setLimit(1)
                                .setIncludeModelChanges(true)
                                .build())
                        .getRobots(0)
                        .getModelChangesList())
                .extracting(RobotStatusPage.ModelChange::getEpochSeconds, RobotStatusPage.ModelChange::getModelId)
                .containsExactly(tuple(1000L, TestFleet.CANDIDATE_ID), tuple(1120L, TestFleet.KNOWN_GOOD_ID));
    }

    @Test
    void pagesTotalsByRobotId() {
        partition.applyReports(TestFleet.createReportFrame(60, 1, 2), TestFleet.createReportFrame(60, 5, 1));

        PartitionTotals first = partition
                .getRobots()
                .getTotals(TotalsQuery.newBuilder().setRobotLimit(60).build());
        PartitionTotals second = partition
                .getRobots()
                .getTotals(TotalsQuery.newBuilder()
                        .setRobotLimit(60)
                        .setStartRobotId(first.getNextRobotId())
                        .build());

        assertThat(first.getRobotsCount()).isEqualTo(60);
        assertThat(second.getRobotsCount()).isEqualTo(40);
        assertThat(second.hasNextRobotId()).isFalse();
        assertThat(second.getRobots(0).getCounts().getReportCount()).isEqualTo(3);
        assertThat(second.getRobots(0).getRangesList())
                .extracting(PartitionTotals.Range::getLastSequence)
                .containsExactly(2L, 5L);
    }

    @Test
    void selectsRobotsThatHaveNotConfirmedARollback() {
        Stamp stamp = Stamp.newBuilder().setIndex(8).build();
        partition.applySummaries(1, createConfirmation(5, 10, 7), createConfirmation(6, 10, 8));
        partition.clockMillis += 5000;
        partition.applySummaries(1, createConfirmation(7, 10, 7), createConfirmation(8, 20, 9));
        RobotStatusQuery.Builder query = RobotStatusQuery.newBuilder();
        query.addUnconfirmedRollbacksBuilder().addCohortIds(1).setStamp(stamp).setModelId(20);

        assertThat(listRobotIds(query)).containsExactly(5, 7, 8, 9);
        assertThat(listRobotIds(query.setMinLastSeenAgeMillis(5000))).containsExactly(5, 9);
    }

    @ParameterizedTest
    @CsvSource({"5, false", "20, true"})
    void awaitsASilentBootOnlyIfItOverlappedForLongerThanFramesCanBeDelayed(int overlapSeconds, boolean awaited) {
        RobotStatusQuery.Builder unconfirmed = RobotStatusQuery.newBuilder().setConnected(true);
        unconfirmed.addUnconfirmedRollbacksBuilder().setModelId(20);
        for (int second = 0; second <= 60; second++) {
            partition.clockMillis += 1000;
            if (second <= overlapSeconds) {
                partition.applySummaries(2, createStatusFrame(0, 1, 20).setBootId(3));
            }
            partition.applySummaries(1, createStatusFrame(0, 1, 10));
        }

        assertThat(listRobotIds(unconfirmed)).isEqualTo(awaited ? List.of(0) : List.of());
    }

    @ParameterizedTest
    @CsvSource({"0, false", "20, true"})
    void awaitsABootThatResumesOnlyIfItKeepsReporting(int resumedSeconds, boolean awaited) {
        RobotStatusQuery.Builder unconfirmed = RobotStatusQuery.newBuilder().setConnected(true);
        unconfirmed.addUnconfirmedRollbacksBuilder().setModelId(20);
        for (int second = 0; second <= 120; second++) {
            partition.clockMillis += 1000;
            if (second == 0 || (second >= 60 && second <= 60 + resumedSeconds)) {
                partition.applySummaries(2, createStatusFrame(0, 1, 20).setBootId(3));
            }
            partition.applySummaries(1, createStatusFrame(0, 1, 10));
        }

        assertThat(listRobotIds(unconfirmed)).isEqualTo(awaited ? List.of(0) : List.of());
    }

    /** The log's clock does not advance while all replicas are down, but a gateway measures that wait. */
    @Test
    void restartDuringAnOutageOfThePartitionIsNoSecondAgent() {
        RobotStatusQuery.Builder unconfirmed = RobotStatusQuery.newBuilder().setConnected(true);
        unconfirmed.addUnconfirmedRollbacksBuilder().setModelId(20);
        partition.clockMillis = 100_000;
        partition.applySummaries(1, createStatusFrame(0, 1, 20).setBootId(3));

        partition.clockMillis += 1000;
        partition.applySummaries(1, createStatusFrame(0, 1, 10).setWaitMillis(40_000), createStatusFrame(0, 1, 10));

        assertThat(listRobotIds(unconfirmed)).isEmpty();
    }

    private static SummaryRow.Builder createConfirmation(int robotId, long modelId, long stampIndex) {
        SummaryRow.Builder frame = createStatusFrame(robotId, 1, modelId);
        frame.getStatusBuilder().getConfirmedStampBuilder().setIndex(stampIndex);
        return frame;
    }

    private List<Integer> listRobotIds(RobotStatusQuery.Builder query) {
        RobotStatusPage page =
                partition.getRobots().getStatuses(query.setLimit(100).build());
        assertThat(page.getMatchCount()).isEqualTo(page.getRobotsCount());
        return page.getRobotsList().stream()
                .map(RobotStatusPage.Robot::getRobotId)
                .toList();
    }

    private static SummaryRow.Builder createStatusFrame(int robotId, long sequence, long modelId) {
        return SummaryRow.newBuilder()
                .setRobotId(robotId)
                .setBootId(TestFleet.BOOT_ID)
                .setStatus(RobotStatus.newBuilder().setSequence(sequence).setRunningModelId(modelId));
    }
}
