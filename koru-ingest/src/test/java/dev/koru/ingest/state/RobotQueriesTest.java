package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.TotalsQuery;
import java.util.List;
import org.junit.jupiter.api.Test;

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
