package dev.koru.controller.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.robot.RobotTimeline;
import dev.koru.api.robot.TimelineQuery;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A canary of "next", which follows the promoted "release". */
class TimelineBuilderTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private final List<RobotStatusPage.Robot> records = new ArrayList<>();
    private int cohortId;

    @BeforeEach
    void startSecondRollout() {
        cluster.startRelease();
        cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
        recordChange("v2");
        cluster.runSeconds(10);
        cluster.registerModel("v3", false);
        cluster.startRollout(
                RolloutSpec.of("next", "v3", List.of(ControllerCluster.FIRST_STAGE, ControllerCluster.LAST_STAGE), 1L));
        cohortId = cluster.getEdge().listCanaries().get(0);
        recordChange("v3");
        cluster.runSeconds(5);
    }

    @Test
    void namesARollbackThatWasSavedLongAfterTheRobotObeyedIt() {
        List<String> stoppedNames = ControllerCluster.listOthers("c1");
        stoppedNames.forEach(name -> cluster.getMachine(name).kill());
        requestRollback();
        cluster.runSeconds(1);
        recordChange("v2");
        cluster.runSeconds(120);
        stoppedNames.forEach(cluster::startController);
        cluster.runSeconds(15);

        assertThat(listChanges())
                .last()
                .extracting(
                        RobotTimeline.ModelStart::rollout,
                        RobotTimeline.ModelStart::decision,
                        RobotTimeline.ModelStart::actor)
                .containsExactly("next", "rollback", "admin");
    }

    @Test
    void namesNoDecisionForALeaseExpiry() {
        recordChange("v2");
        cluster.runSeconds(10);
        requestRollback();
        cluster.runSeconds(5);

        assertThat(listChanges())
                .extracting(RobotTimeline.ModelStart::rollout)
                .containsExactly("release", "next", null);
    }

    @Test
    void arrivalInAPartitionWithTheSameModelIsNoChange() {
        recordChange("v3");

        assertThat(listChanges()).extracting(RobotTimeline.ModelStart::model).containsExactly("v2", "v3");
    }

    private void requestRollback() {
        cluster.getApi("c1").rollouts().rollBack(cluster.createContext(), "next", new RollbackRequest(List.of(), null));
    }

    /** Each change is in the timeline of another partition. */
    private void recordChange(String modelName) {
        records.add(RobotStatusPage.Robot.newBuilder()
                .setCohortId(-1)
                .addModelChanges(RobotStatusPage.ModelChange.newBuilder()
                        .setEpochSeconds(Simulation.START_TIME
                                .plusMillis(cluster.getSimulation().getTimeMillis())
                                .getEpochSecond())
                        .setModelId(ModelDigests.toModelId(ControllerCluster.getDigest(modelName)))
                        .setCohortId(cohortId))
                .build());
    }

    private List<RobotTimeline.ModelStart> listChanges() {
        cluster.getEdge()
                .setQueryHandler(request -> IngestResponse.newBuilder()
                        .setRobotStatusPage(RobotStatusPage.newBuilder().addAllRobots(records)));
        String robotId = cluster.awaitView().fleet().getRobotNames(0);
        return cluster.call(api -> api.robots().getTimeline(new TimelineQuery(robotId)))
                .changes();
    }
}
