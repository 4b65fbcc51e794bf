package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.ApiException;
import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.cluster.RegionAssignment;
import dev.koru.api.fleet.Selector;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.TotalsQuery;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.server.config.ClusterSpec;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 0 to 2 have all roles, and nodes 3 to 8 only ingest. The region of node N is N modulo 3. */
class ReplicaPlacementTest {
    private static final int CLUSTER_SIZE = 9;
    private static final int FAILURE_TIMEOUT_SECONDS = 30;

    private final Simulation simulation = new Simulation(1);
    private RunningFleet fleet;

    @BeforeEach
    void startCluster() throws IOException {
        List<NodeSpec> nodes = IntStream.range(0, CLUSTER_SIZE)
                .mapToObj(index -> new NodeSpec(
                        "node-" + index,
                        "node-" + index,
                        7000,
                        index < 3 ? List.of(NodeRole.values()) : List.of(NodeRole.INGEST)))
                .toList();
        fleet = RunningFleet.start(simulation, new VirtualCluster(simulation, new ClusterSpec(nodes, 6)));
        fleet.operator().setNodeFailureTimeout(FAILURE_TIMEOUT_SECONDS);
    }

    @Test
    void runningClusterGetsRegionsAndThenSurvivesTheLossOfOne() {
        assertThat(readStatus().partitions())
                .as("the first placement ignores index / 3")
                .anyMatch(partition -> partition.replicas().stream()
                                .map(name -> getIndex(name) / 3)
                                .distinct()
                                .count()
                        == 1);

        setRegions(index -> "region-" + index / 3);
        runSeconds(60);

        assertThat(readStatus().partitions())
                .allSatisfy(partition -> assertThat(partition.replicas())
                        .extracting(name -> getIndex(name) / 3)
                        .containsExactlyInAnyOrder(0, 1, 2));
        assertThat(readStatus().warnings())
                .singleElement()
                .asString()
                .contains("region-0 would stop the controllers and every gateway");

        List.of(3, 4, 5).forEach(this::stopNode);
        runSeconds(3 * FAILURE_TIMEOUT_SECONDS);

        assertThat(listAuditEntries("node.evacuate")).isEmpty();
        assertEveryReportIsStoredOnce();
    }

    @Test
    void replicasOfADestroyedNodeMoveWithinItsRegion() {
        setRegions(index -> "region-" + index % 3);
        runSeconds(30);
        stopNode(4);

        runSeconds(FAILURE_TIMEOUT_SECONDS - 5);
        assertThat(listAuditEntries("node.evacuate")).isEmpty();
        runSeconds(60);

        assertThat(listAuditEntries("node.evacuate"))
                .extracting(AuditEntry::target)
                .containsExactly("node-4", "node-4");
        assertThat(readStatus().warnings()).singleElement().asString().contains("node-4 is unreachable");
        assertThat(readStatus().partitions())
                .allSatisfy(partition -> assertThat(partition.replicas())
                        .doesNotContain("node-4")
                        .extracting(name -> getIndex(name) % 3)
                        .containsExactlyInAnyOrder(0, 1, 2));
        List.of(2, 5, 8).forEach(this::stopNode);
        assertEveryReportIsStoredOnce();
    }

    @Test
    void returnedNodeGetsReplicasAgain() {
        Runnable release = fleet.cluster().listNodes().get(4).hold();
        fleet.cluster().listNodes().get(4).getMachine().losePower();
        runSeconds(FAILURE_TIMEOUT_SECONDS + 60);
        assertThat(countReplicas("node-4")).isZero();

        release.run();
        runSeconds(FAILURE_TIMEOUT_SECONDS - 5);
        assertThat(countReplicas("node-4")).isZero();
        runSeconds(60);

        assertThat(countReplicas("node-4")).isEqualTo(2);
        assertThat(readStatus().warnings()).isEmpty();
        assertEveryReportIsStoredOnce();
    }

    @Test
    void partitionWithoutAMajorityKeepsItsNodes() {
        ClusterStatus.PartitionStatus stopped = readStatus().partitions().stream()
                .filter(partition -> partition.replicas().stream().allMatch(name -> getIndex(name) >= 3))
                .findFirst()
                .orElseThrow();
        stopped.replicas().subList(0, 2).forEach(name -> stopNode(getIndex(name)));

        runSeconds(4 * FAILURE_TIMEOUT_SECONDS);

        assertThat(readStatus().partitions().get(stopped.id()).replicas()).isEqualTo(stopped.replicas());
    }

    @Test
    void rolloutNeedsOnlyThePartitionsOfItsSites() {
        List<ClusterStatus.PartitionStatus> partitions = readStatus().partitions();
        assertThat(partitions.get(1).replicas())
                .doesNotContainAnyElementsOf(partitions.get(0).replicas());
        partitions.get(1).replicas().forEach(name -> stopNode(getIndex(name)));
        runSeconds(10);
        VirtualModel model = new VirtualModel(1);
        fleet.operator().registerModel(model);

        startRollout(model, "site-0");
        runSeconds(20);

        assertThat(fleet.robots()).anyMatch(robot -> robot.isRunning(model.getDigest()));
        assertThat(fleet.client()
                        .call(api -> api.rollouts().explainRollout("site-0"))
                        .dataAgeMillis())
                .isLessThan(2000);
        assertThatThrownBy(() -> startRollout(model, "site-1")).isInstanceOf(ApiException.class);
    }

    @Test
    void timeoutOfZeroMovesNoReplica() {
        fleet.operator().setNodeFailureTimeout(0);
        stopNode(4);

        runSeconds(4 * FAILURE_TIMEOUT_SECONDS);

        assertThat(countReplicas("node-4")).isEqualTo(2);
    }

    @Test
    void regionsOfOnlySomeNodesAreRefused() {
        assertThatThrownBy(() -> setRegions(index -> index == 8 ? "" : "east"))
                .hasMessageContaining("these would lack one: node-8.");
        setRegions(index -> "east");
        NodeSpec spare = fleet.cluster().startSpareNode();
        assertThatThrownBy(() ->
                        fleet.client().mutate((api, context) -> api.cluster().addNode(context, spare)))
                .hasMessageContaining("these would lack one: node-9.");
    }

    @Test
    void regionsThatDifferOnlyInCaseAreRefused() {
        assertThatThrownBy(() -> setRegions(index -> index == 8 ? "East" : "east"))
                .hasMessageContaining("'east' and 'East' differ only in case");
    }

    private void assertEveryReportIsStoredOnce() {
        runSeconds(20);
        fleet.robots().forEach(VirtualRobot::stopReporting);
        runSeconds(30);
        ReportTotals totals = fleet.client().call(api -> api.reports().getTotals(new TotalsQuery(null, true)));
        assertThat(fleet.robots()).allSatisfy(robot -> {
            assertThat(robot.getRobot().getUnacknowledgedReportCount()).isZero();
            assertThat(totals.robots())
                    .filteredOn(row -> row.robotId().equals(robot.getMachine().getName()))
                    .extracting(ReportTotals.RobotTotals::reportCount)
                    .containsExactly(robot.getRobot().getHistory().getReports().getProducedCount());
        });
    }

    private void setRegions(IntFunction<String> regionByIndex) {
        RegionAssignment assignment = new RegionAssignment(IntStream.range(0, CLUSTER_SIZE)
                .mapToObj(index -> new RegionAssignment.NodeRegion("node-" + index, regionByIndex.apply(index)))
                .toList());
        fleet.client().mutate((api, context) -> api.cluster().setRegions(context, assignment));
    }

    private void startRollout(VirtualModel model, String site) {
        RolloutSpec spec = new RolloutSpec(
                site,
                model.getName(),
                new Selector(List.of(site), List.of(), List.of()),
                List.of(StageSpec.of(50, false, 600L), StageSpec.of(100, false, 600L)),
                List.of(),
                null,
                false,
                true,
                List.of());
        fleet.client().mutate((api, context) -> api.rollouts().startRollout(context, spec));
    }

    private long countReplicas(String nodeName) {
        return readStatus().partitions().stream()
                .filter(partition -> partition.replicas().contains(nodeName))
                .count();
    }

    private List<AuditEntry> listAuditEntries(String action) {
        AuditQuery query = new AuditQuery(0, null, null, null, null, action, null, null, false);
        return fleet.client().call(api -> api.access().listAuditEntries(query));
    }

    private ClusterStatus readStatus() {
        return fleet.client().call(api -> api.cluster().getStatus());
    }

    private void stopNode(int index) {
        VirtualNode node = fleet.cluster().listNodes().get(index);
        node.hold();
        node.getMachine().losePower();
    }

    private void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    private static int getIndex(String nodeName) {
        return Integer.parseInt(nodeName.substring("node-".length()));
    }
}
