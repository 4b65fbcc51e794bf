package dev.koru.controller.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.cluster.ClusterView;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A robot leaves a cohort after the rollback of a model that it may still have. */
class MovedRobotTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private int robotId;
    private int cohortId;

    @BeforeEach
    void rollBackAndMoveRobot() {
        cluster.startRelease();
        robotId = 10 * cluster.getEdge().listCanaries().get(0);
        Cohort control = cluster.callForList(api -> api.fleet().listCohorts()).stream()
                .filter(cohort -> !cluster.getEdge().isCanary(cohort.id()))
                .findFirst()
                .orElseThrow();
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));
        List<InventoryRow> rows = List.of(
                new InventoryRow("robot-" + robotId, control.site(), control.hardwareRevision(), control.task()));
        cluster.mutate((api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, false, true)));
        cohortId = cluster.awaitView().fleet().getRobotCohortIds(robotId);
    }

    @Test
    void onlyItsNewCohortLearnsOfTheRollback() {
        ClusterView view = cluster.awaitView();

        assertThat(view.getDesiredState(cohortId).getFormerRevokedModelIdsList())
                .containsExactly(ModelDigests.toModelId(ControllerCluster.getDigest("v2")));
        assertThat(IntStream.range(0, view.fleet().getCohortsCount())
                        .filter(id -> view.getDesiredState(id).getFormerRevokedModelIdsCount() > 0))
                .containsExactly(cohortId);
    }

    @Test
    void progressCountsItIfItIsOutOfService() {
        RobotStatusPage.Robot row = RobotStatusPage.Robot.newBuilder()
                .setRobotId(robotId)
                .setCohortId(cohortId)
                .setConnected(true)
                .setLastSeenAgeMillis(0)
                .setStatus(RobotStatus.newBuilder()
                        .setConfirmedStamp(cluster.awaitView().stamp())
                        .setCondition(RobotStatus.Condition.CONDITION_OUT_OF_SERVICE))
                .build();
        cluster.getEdge().setQueryHandler(request -> {
            RobotStatusPage.Builder page = RobotStatusPage.newBuilder();
            if (request.getRobotStatusQuery().getRobotIdsList().contains(robotId)) {
                page.addRobots(row).setMatchCount(1);
            }
            return IngestResponse.newBuilder().setRobotStatusPage(page);
        });

        assertThat(cluster.call(api -> api.rollouts().getProgress("release")).outOfServiceCount())
                .isEqualTo(1);
    }
}
