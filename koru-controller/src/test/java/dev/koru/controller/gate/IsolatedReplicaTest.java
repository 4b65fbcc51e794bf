package dev.koru.controller.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.PauseRequest;
import dev.koru.api.rollout.RolloutState;
import dev.koru.cluster.ControllerClient;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.EdgeNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IsolatedReplicaTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private final EdgeNode edge = cluster.getEdge();
    private final String leader = cluster.awaitLeader();
    private final String follower = ControllerCluster.listOthers(leader).get(0);

    @BeforeEach
    void startRelease() {
        cluster.startRelease();
        cluster.mutate((api, context) -> api.rollouts().pauseRollout(context, "release", new PauseRequest(null, null)));
        cluster.runSeconds(3);
    }

    @Test
    void outdatedFollowerActsOnlyOnceTheMajorityIsLost() {
        cluster.isolateController(follower);
        cluster.registerModel("v3", false);
        cluster.runSeconds(6);
        cluster.getMachine(leader).stallThread("controller-gate", Duration.ofSeconds(60));
        edge.harmCanaries();

        cluster.runSeconds(40);
        assertThat(edge.getReceivedOrders()).isEmpty();

        ControllerCluster.listOthers(follower)
                .forEach(name -> cluster.getMachine(name).kill());
        cluster.runSeconds(6);
        edge.setTakeoverFactors(cohortId -> edge.isCanary(cohortId) ? 300 : 1);
        cluster.runSeconds(60);
        assertThat(edge.getReceivedOrders()).isNotEmpty();
    }

    @Test
    void outdatedFollowerActsOnCountsThatTheLeaderDoesNotReceive() {
        NodeContext gateway = cluster.startProcess("gateway");
        new ControllerClient(gateway, gateway.environment().createEventLoop("control"), view -> {}).start();
        cluster.getSimulation()
                .getNetwork()
                .partition(List.of(follower, ControllerCluster.EDGE_NAME), ControllerCluster.listOthers(follower));
        cluster.registerModel("v3", false);
        cluster.runSeconds(6);
        edge.harmCanaries();

        cluster.runSeconds(40);

        assertThat(edge.getReceivedOrders()).isNotEmpty();
    }

    @Test
    void removedControllerSendsNoOrder() {
        cluster.mutate((api, context) -> api.cluster().removeNode(context, follower));
        cluster.runSeconds(10);
        cluster.getMachine(cluster.awaitLeader()).stallThread("controller-gate", Duration.ofSeconds(60));
        edge.harmCanaries();

        cluster.runSeconds(40);

        assertThat(edge.getReceivedOrders()).isEmpty();
    }

    @Test
    void leaderWithoutCountsTransfersTheLeadership() {
        cluster.getSimulation().getNetwork().partition(List.of(leader), List.of(ControllerCluster.EDGE_NAME));
        edge.harmCanaries();

        cluster.runSeconds(30);

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.ROLLED_BACK);
    }
}
