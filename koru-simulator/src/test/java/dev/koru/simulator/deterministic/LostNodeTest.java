package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.access.Role;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.cluster.RepairRequest;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.controller.Controller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.StateCodec;
import dev.koru.ingest.IngestNode;
import dev.koru.security.Signatures;
import dev.koru.testkit.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that miss a change of the controllers, or that a restored state lacks. */
class LostNodeTest {
    private final Simulation simulation = new Simulation(1);
    private VirtualCluster cluster;
    private VirtualClient client;
    private List<VirtualNode> controllers;
    private VirtualNode gateway;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new VirtualCluster(simulation);
        client = new VirtualClient(simulation, cluster);
        controllers = cluster.listControllers();
        gateway = cluster.listNodes().get(controllers.size());
        runSeconds(10);
    }

    @Test
    void gatewayWithAnEmptyDiskFindsTheReplacementsOfAllItsControllers() {
        for (VirtualNode controller : controllers) {
            NodeSpec spare = cluster.startSpareNode();
            client.mutate((api, context) -> api.cluster().replaceNode(context, controller.getName(), spare));
            runSeconds(20);
            stopNode(controller);
        }

        gateway.getMachine().losePower();
        gateway.getMachine().getDisk().wipe();
        runSeconds(20);

        assertThat(gateway.isReady()).isTrue();
        assertThat(readStatus().nodes()).allMatch(ClusterStatus.NodeStatus::reachable);
    }

    @Test
    void restartedNodesFindALeaderThatOnlyAbsentNodesReplace() {
        for (VirtualNode controller : controllers) {
            NodeSpec spare = cluster.startSpareNode();
            stopNode(cluster.listNodes().get(cluster.listNodes().size() - 1));
            client.mutate((api, context) -> api.cluster().replaceNode(context, controller.getName(), spare));
            runSeconds(5);
        }

        gateway.getMachine().losePower();
        runSeconds(20);

        assertThat(gateway.isReady()).isTrue();
    }

    @Test
    void gatewayThatMissesTwoRestoresReturnsItsRevocations() throws IOException {
        client.mutate((api, context) -> api.access()
                .createToken(
                        context,
                        new TokenRequest("former", Role.ADMIN, TokenSecrets.computeDigest("former"), null, null)));
        byte[] backup = client.call(api -> api.cluster().createBackup());
        client.mutate((api, context) -> api.access().revokeToken(context, "former"));
        runSeconds(2);
        Runnable release = stopNode(gateway);

        restoreBackup(backup, 0, true);
        restoreBackup(backup, 100, false);
        assertThat(listRevokedTokens()).isEmpty();
        release.run();
        runSeconds(10);

        assertThat(listRevokedTokens()).containsExactly("former");
    }

    @Test
    void statusPrintsTheCommandThatAddsANodeWhichTheBackupLacks() throws IOException {
        byte[] backup = client.call(api -> api.cluster().createBackup());
        NodeSpec spare = cluster.startSpareNode();
        client.mutate((api, context) -> api.cluster().addNode(context, spare));
        runSeconds(20);

        restoreBackup(backup, 0, false);
        assertThat(readStatus().warnings())
                .anyMatch(warning -> warning.endsWith(
                        "koru node add %1$s --host %1$s --base-port 7000 --roles controller,ingest,gateway"
                                .formatted(spare.name())));

        client.mutate((api, context) -> api.cluster().addNode(context, spare));
        client.mutate((api, context) -> api.cluster().removeNode(context, gateway.getName()));
        runSeconds(5);
        assertThat(readStatus().warnings()).noneMatch(warning -> warning.contains("does not list it"));
    }

    @Test
    void statusPrintsTheCommandThatRecoversAPartitionWhoseRecoveredReplicaIsLost() throws IOException {
        byte[] backup = client.call(api -> api.cluster().createBackup());
        ControllerState.Builder state = StateCodec.readState(new ByteArrayInputStream(backup)).toBuilder();
        state.getTopologyBuilder().getPartitionsBuilder(0).setRecoveredGeneration(7);

        restoreBackup(StateCodec.encodeState(state.build()), 0, false);

        assertThat(readStatus().warnings())
                .filteredOn(warning -> warning.contains("koru cluster recover"))
                .singleElement()
                .asString()
                .endsWith("koru cluster recover --partitions 0");
    }

    @Test
    void statusPrintsTheCommandThatRecoversAPartitionWithoutAMajority() {
        List<String> names = readStatus().partitions().get(0).replicas();
        controllers.stream()
                .filter(node -> names.subList(1, names.size()).contains(node.getName()))
                .forEach(LostNodeTest::stopNode);
        runSeconds(10);

        assertThat(client.call(api -> api.cluster().getStatus()).warnings())
                .anyMatch(warning -> warning.endsWith("koru cluster recover --partitions 0"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statusNamesTheSurvivorOfAPartitionThatIsNoLongerAssignedToIt(boolean isRemoved) throws IOException {
        List<String> names = readStatus().partitions().get(0).replicas();
        String survivor = names.get(0);
        byte[] backup = client.call(api -> api.cluster().createBackup());
        ControllerState.Builder state = StateCodec.readState(new ByteArrayInputStream(backup)).toBuilder();
        state.getTopologyBuilder().getPartitionsBuilder(0).clearNodeNames().addAllNodeNames(names.subList(1, 3));
        for (VirtualNode node : controllers) {
            node.getMachine().losePower();
            if (!node.getName().equals(survivor)) {
                node.getMachine().getDisk().getRoot().delete("ingest");
            }
        }
        restoreBackup(StateCodec.encodeState(state.build()), 0, false);
        if (isRemoved) {
            client.mutate((api, context) -> api.cluster().removeNode(context, survivor));
            runSeconds(20);
        }

        assertThat(readStatus().partitions().get(0).replicas()).doesNotContain(survivor);
        assertThat(readStatus().warnings())
                .filteredOn(warning -> warning.endsWith("koru cluster recover --partitions 0"))
                .singleElement()
                .asString()
                .contains("stop the survivor " + survivor + " ");
    }

    @Test
    void replicasRejoinAPartitionThatWasRecoveredOnAnUnassignedNode() throws IOException {
        List<String> names = readStatus().partitions().get(0).replicas();
        List<String> assignedNames = names.subList(1, 3);
        byte[] backup = client.call(api -> api.cluster().createBackup());
        ControllerState.Builder state = StateCodec.readState(new ByteArrayInputStream(backup)).toBuilder();
        state.getTopologyBuilder().getPartitionsBuilder(0).clearNodeNames().addAllNodeNames(assignedNames);
        for (VirtualNode node : controllers) {
            node.getMachine().losePower();
            if (node.getName().equals(names.get(0))) {
                IngestNode.forceRecovery(
                        node.getMachine().getDisk().getRoot(),
                        node.getName(),
                        0,
                        Simulation.START_TIME.getEpochSecond());
            }
        }
        restoreBackup(StateCodec.encodeState(state.build()), 0, false);

        for (String name : assignedNames) {
            RepairRequest request = new RepairRequest(Signatures.signRepair(
                    ClusterEndpoints.REJOIN_NODE.forName(name).path(),
                    SharedCredentials.AUTHORITY.nodes().root()));
            client.mutate((api, context) -> api.cluster().rejoinNode(context, name, request));
        }
        runSeconds(30);

        assertThat(readStatus().partitions().get(0).leader()).isIn(assignedNames);
    }

    @Test
    void statusPrintsTheCommandThatRecoversAPartitionWithOnlyEmptyReplicas() throws IOException {
        restoreBackup(client.call(api -> api.cluster().createBackup()), 0, true);

        assertThat(readStatus().warnings())
                .anyMatch(warning -> warning.endsWith("koru cluster recover --partitions 0"));
    }

    @Test
    void overrideReachesARemovedNodeThatStillVotes() {
        NodeSpec spare = cluster.startSpareNode();
        stopNode(cluster.listNodes().get(cluster.listNodes().size() - 1));
        String leader = readStatus().leader();
        List<VirtualNode> followers = controllers.stream()
                .filter(node -> !node.getName().equals(leader))
                .toList();
        VirtualNode removed = followers.get(0);
        client.mutate((api, context) -> api.cluster().replaceNode(context, removed.getName(), spare));
        runSeconds(5);
        followers.subList(1, 1 + controllers.size() / 2).forEach(LostNodeTest::stopNode);
        removed.getMachine().kill();
        runSeconds(10);
        assertThat(client.call(api -> api.cluster().getStatus()).majorityAvailable())
                .isFalse();

        RepairRequest request = new RepairRequest(Signatures.signRepair(
                ClusterEndpoints.OVERRIDE_ALL_RESTART_RULES.path(),
                SharedCredentials.AUTHORITY.nodes().root()));
        client.mutate((api, context) -> api.cluster().overrideRestartRule(context, null, request));
        runSeconds(5);

        assertThat(client.call(api -> api.cluster().getStatus()).majorityAvailable())
                .isTrue();
    }

    private void restoreBackup(byte[] backup, int offsetSeconds, boolean disksLost) throws IOException {
        ControllerState state = Generations.createRecoveredState(
                StateCodec.readState(new ByteArrayInputStream(backup)),
                Simulation.START_TIME.plusSeconds(offsetSeconds));
        for (VirtualNode node : controllers) {
            node.getMachine().losePower();
            if (disksLost) {
                node.getMachine().getDisk().wipe();
            }
            Controller.format(node.getMachine().getDisk().getRoot(), node.getName(), state);
        }
        runSeconds(20);
    }

    private List<String> listRevokedTokens() {
        return client.call(api -> api.access().listTokens()).stream()
                .filter(TokenInfo::revoked)
                .map(TokenInfo::name)
                .toList();
    }

    private ClusterStatus readStatus() {
        return client.call(api -> api.cluster()
                .getSettings()
                .thenCompose(onLeader -> api.cluster().getStatus()));
    }

    /** The node restarts after the result has run. */
    private static Runnable stopNode(VirtualNode node) {
        node.getMachine().kill();
        return node.hold();
    }

    private void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }
}
