package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.api.ControllerApi;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.model.RecallRequest;
import dev.koru.controller.Controller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.StateCodec;
import dev.koru.ingest.IngestNode;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Disk;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.config.NodeConfig;
import dev.koru.testkit.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The old servers run beside a cluster that was rebuilt on one new node. */
class FormerNodesTest {
    private final Simulation simulation = new Simulation(1);
    private RunningFleet fleet;
    private VirtualModel model;
    private VirtualNode rebuilt;

    @BeforeEach
    void rebuildCluster() throws IOException {
        fleet = RunningFleet.start(simulation);
        model = fleet.operator().promoteModel();
        simulation.runFor(Duration.ofSeconds(20));
        ControllerState backup = StateCodec.readState(new ByteArrayInputStream(
                fleet.client().call(api -> api.cluster().createBackup())));
        NodeSpec spec = new NodeSpec("rebuilt", "rebuilt", 7000, List.of(NodeRole.values()));
        ClusterSpec cluster =
                new ClusterSpec(List.of(spec), backup.getTopology().getPartitionsCount());
        rebuilt = new VirtualNode(
                simulation,
                NodeConfig.create(backup.getSettings().getClusterId(), spec, cluster),
                SharedCredentials.AUTHORITY.getTrustRoots());
        Topology topology = cluster.toTopology();
        ControllerState state = Generations.createRecoveredState(
                Generations.replaceTopology(backup, topology, List.of(), Simulation.START_TIME), Simulation.START_TIME);
        Disk disk = rebuilt.getMachine().getDisk().getRoot();
        Controller.format(disk, spec.name(), state);
        IngestNode.format(disk, spec.name(), topology, state.getStamp().getGeneration());
    }

    @Test
    void robotsThatReachOnlyFormerNodesGetARecallOfTheRebuiltCluster() {
        recallModel();

        assertThat(fleet.robots()).noneMatch(robot -> robot.isRunning(model.getDigest()));
        assertThat(callRebuiltNode(api -> api.cluster().getStatus()).warnings())
                .noneMatch(warning -> warning.contains("koru node add"));
    }

    @Test
    void formerControllerAdvisesNoAdditionOfAFormerNode() {
        recallModel();

        CompletableFuture<ClusterStatus> status = fleet.cluster()
                .listControllers()
                .get(0)
                .callApi(api -> api.cluster().getStatus());

        assertThat(simulation.awaitResult(status, Duration.ofSeconds(10)).warnings())
                .noneMatch(warning -> warning.contains("does not list it"));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void robotsGetTheRecallAlthoughTheRebuiltClusterReachesNoFormerNode() {
        fleet.cluster().listNodes().forEach(node -> simulation.getNetwork().block(rebuilt.getName(), node.getName()));

        recallModel();

        assertAll(() -> assertThat(fleet.robots()).noneMatch(robot -> robot.isRunning(model.getDigest())));
    }

    private void recallModel() {
        fleet.robots()
                .forEach(robot ->
                        simulation.getNetwork().block(robot.getMachine().getName(), rebuilt.getName()));
        simulation.runFor(Duration.ofSeconds(10));
        InventoryImport addition = new InventoryImport(List.of(new InventoryRow("added", "added", "a", "pick")), false);
        callRebuiltNode(api -> api.fleet().importInventory(fleet.client().createContext(), addition));
        new VirtualRobot(simulation, "added", List.of(ClusterSpec.toAddress(rebuilt.getSpec())), Map.of());

        callRebuiltNode(api -> api.models()
                .recallModel(fleet.client().createContext(), model.getName(), new RecallRequest(null, true)));
        simulation.runFor(Duration.ofSeconds(30));
    }

    @Test
    void rebuiltClusterWithoutRobotsLeavesTheLiveOneAlone() {
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(callRebuiltNode(api -> api.cluster().getStatus()).majorityAvailable())
                .isTrue();
        assertThat(fleet.client().call(api -> api.cluster().getStatus()).warnings())
                .isEmpty();
    }

    private <T> T callRebuiltNode(Function<ControllerApi, CompletableFuture<T>> request) {
        CompletableFuture<T> response = rebuilt.callApi(request);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(response).isDone();
        return response.join();
    }
}
