package dev.koru.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.EdgeNode;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Identity;
import dev.koru.security.OrderSignatures;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeServiceTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private final EdgeNode edge = cluster.getEdge();

    @Test
    void isolatedLeaderConfirmsNothing() {
        String leader = cluster.awaitLeader();
        cluster.getSimulation()
                .getNetwork()
                .partition(List.of(leader, ControllerCluster.EDGE_NAME), ControllerCluster.listOthers(leader));

        long requestId = edge.requestConfirmation();
        cluster.runSeconds(10);

        assertThat(edge.findConfirmedView(requestId)).isEmpty();
    }

    @Test
    void confirmationListsAPartitionThatHasStoppedPublishing() {
        for (boolean publishing : List.of(true, false, true)) {
            edge.setPublishing(publishing);
            cluster.runSeconds(3);
            edge.requestConfirmation();
            cluster.runSeconds(1);

            assertThat(edge.getUnavailablePartitionIds()).isEqualTo(publishing ? List.of() : List.of(0));
        }
    }

    @Test
    void pausedLeaderDoesNotConfirmCandidateThatItsSuccessorRolledBack() {
        cluster.startRelease();
        String deposed = cluster.awaitLeader();
        cluster.getSimulation()
                .getNetwork()
                .partition(List.of(deposed, ControllerCluster.EDGE_NAME), ControllerCluster.listOthers(deposed));
        cluster.getMachine(deposed).pause();
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));

        long requestId = edge.requestConfirmation();
        cluster.getSimulation().runFor(Duration.ofMillis(100));
        cluster.getMachine(deposed).resume();
        cluster.runSeconds(5);

        assertThat(edge.listCanaries()).isNotEmpty();
        assertThat(edge.findConfirmedView(requestId)).isEmpty();
    }

    @Test
    void followersDeliverDecisionsWhenTheLeaderCannot() {
        cluster.startRelease();
        String leader = cluster.awaitLeader();
        cluster.getSimulation().getNetwork().partition(List.of(leader), List.of(ControllerCluster.EDGE_NAME));

        cluster.await(cluster.requestRollback(leader));
        cluster.runSeconds(1);

        assertThat(edge.listCanaries()).isEmpty();
    }

    @Test
    void confirmationFollowsAViewOfManyChunks() {
        List<InventoryRow> rows = IntStream.range(0, 20_000)
                .mapToObj(index -> new InventoryRow("r".repeat(100) + index, "large", "rev-0", "pick"))
                .toList();

        cluster.mutate((api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, false)));
        long requestId = edge.requestConfirmation();
        cluster.runSeconds(1);

        assertThat(edge.findConfirmedView(requestId).orElseThrow().fleet().getRobotNamesCount())
                .isEqualTo(20_400);
    }

    @Test
    void savesSuspendOrderOnce() {
        RevertOrder order = signOrder(
                ControllerCluster.CLUSTER_ID, startRelease(), "collisions", ControllerCluster.AUTHORITY.operator());

        sendOrders(order, order, order);

        assertThat(edge.listCanaries()).isEmpty();
        assertThat(cluster.listDecisions())
                .extracting(Decision::kind)
                .containsExactly(DecisionKind.START, DecisionKind.SUSPEND);
        assertThat(cluster.listDecisions().get(1).reason()).isEqualTo("collisions");
    }

    @Test
    void ignoresSuspendOrdersOfOtherSignersClustersAndRollouts() {
        long rolloutId = startRelease();
        Identity operator = ControllerCluster.AUTHORITY.operator();

        sendOrders(
                signOrder(
                        ControllerCluster.CLUSTER_ID,
                        rolloutId,
                        "",
                        ClusterAuthority.create().operator()),
                signOrder("other-cluster", rolloutId, "", operator),
                signOrder(ControllerCluster.CLUSTER_ID, rolloutId + 1, "", operator));

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.RUNNING);
    }

    private long startRelease() {
        return HexFormat.fromHexDigitsToLong(cluster.startRelease().id());
    }

    private static RevertOrder signOrder(String clusterId, long rolloutId, String reason, Identity signer) {
        return OrderSignatures.signAsOperator(
                RevertOrders.createSuspension(clusterId, ControllerCluster.getDigest("v2"), rolloutId, reason), signer);
    }

    private void sendOrders(RevertOrder... orders) {
        Stream.of(orders)
                .forEach(order -> edge.broadcast(ControllerRequest.newBuilder().setRevertOrder(order)));
        cluster.runSeconds(1);
    }
}
