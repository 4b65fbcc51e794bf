package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.testkit.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaRepairsTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void oneOverrideRestoresTheMajorityOfTwoRestartedNodes() {
        cluster.startRelease();
        restartWithoutThirdNode();

        overrideAllNodes();

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.RUNNING);
    }

    @Test
    void overrideIsRefusedIfANodeHasSeenALaterDecision() {
        List<SimulatedDisk> disks = ControllerCluster.listOthers("c3").stream()
                .map(name -> cluster.getMachine(name).getDisk())
                .toList();
        var oldCopies = disks.stream().map(SimulatedDisk::captureImage).toList();
        cluster.startRelease();
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        IntStream.range(0, 2).forEach(index -> disks.get(index).restoreImage(oldCopies.get(index)));
        restartWithoutThirdNode();

        assertFails(ErrorCode.CONFLICT, "node edge has seen the decision", this::overrideAllNodes);
    }

    private void restartWithoutThirdNode() {
        cluster.getMachine("c3").kill();
        ControllerCluster.listOthers("c3").forEach(cluster::startController);
        cluster.runSeconds(5);
        assertThat(cluster.await(cluster.getApi("c1").cluster().getStatus()).majorityAvailable())
                .isFalse();
    }

    private void overrideAllNodes() {
        cluster.await(cluster.getApi("c1").cluster().overrideRestartRule(cluster.createContext(), null));
    }
}
