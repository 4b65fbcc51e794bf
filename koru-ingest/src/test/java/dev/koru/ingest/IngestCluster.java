package dev.koru.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.cluster.PartitionClient;
import dev.koru.consensus.LogOptions;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.PartitionStatus;
import dev.koru.protocol.wire.PartitionStatusQuery;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.RejoinOrder;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.StoredReportPage;
import dev.koru.protocol.wire.Topology;
import dev.koru.protocol.wire.TotalsQuery;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.testkit.SimulatedDisk;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Simulated ingest nodes with one partition, a fake controller and a client. */
final class IngestCluster {
    private static final Credentials NODE_CREDENTIALS =
            ClusterAuthority.create().issueNodeCredentials("node", "node");

    static final List<String> NODE_NAMES = List.of("a", "b", "c", "d", "e", "f");
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final IngestOptions OPTIONS =
            new IngestOptions(2048, 32, 4 << 20, new LogOptions(16 << 10, 8 << 20), Optional.empty());

    final Simulation simulation;
    final FakeController controller;
    final PartitionClient client;
    final MeterRegistry registry = new SimpleMeterRegistry();

    private final Map<String, SimulatedMachine> machines = new TreeMap<>();
    private final Map<String, IngestNode> nodes = new TreeMap<>();
    private final NodeContext clientContext;
    private final EventLoop clientLoop;

    IngestCluster(long seed) throws IOException {
        simulation = new Simulation(seed);
        controller = new FakeController(simulation.addMachine("controller").start());
        Topology.Builder topology = controller.view.getTopologyBuilder();
        topology.addNodesBuilder()
                .setName("controller")
                .setHost("controller")
                .setBasePort(7000)
                .setController(true);
        NODE_NAMES.forEach(name -> topology.addNodesBuilder()
                .setName(name)
                .setHost(name)
                .setBasePort(7000)
                .setIngest(true));
        topology.addPartitionsBuilder().addAllNodeNames(NODE_NAMES.subList(0, 3));
        for (String name : NODE_NAMES) {
            machines.put(name, simulation.addMachine(name));
            IngestNode.format(getDisk(name).getRoot(), name, topology.build());
            startNode(name);
        }
        clientContext = createContext(simulation.addMachine("client"));
        clientLoop = clientContext.environment().createEventLoop("client");
        client = createClient();
        sendRequest(IngestRequest.newBuilder());
    }

    SimulatedMachine getMachine(String name) {
        return machines.get(name);
    }

    SimulatedDisk getDisk(String name) {
        return getMachine(name).getDisk();
    }

    IngestNode getNode(String name) {
        return nodes.get(name);
    }

    PartitionClient createClient() {
        return new PartitionClient(clientContext, clientLoop, 0);
    }

    void startNode(String name) throws IOException {
        startNode(name, OPTIONS);
    }

    void startNode(String name, IngestOptions options) throws IOException {
        nodes.put(name, IngestNode.start(createContext(getMachine(name)), registry, options));
    }

    /** Sends the operator's order to discard a log that is older than {@code generation}. */
    void orderRejoin(String name, long generation) {
        Connection<IngestRequest> connection = clientContext
                .environment()
                .getNetwork()
                .connect(Services.INGEST, new NodeAddress(name, name, 7000), clientLoop, new ConnectionListener<>() {
                    @Override
                    public void onMessage(IngestResponse response) {}

                    @Override
                    public void onClose(String reason) {}
                });
        simulation.runUntil(connection::isOpen, TIMEOUT);
        connection.send(IngestRequest.newBuilder()
                .setRejoinOrder(RejoinOrder.newBuilder().setGeneration(generation))
                .build());
    }

    List<String> getAssignedNodes() {
        return controller.view.getTopology().getPartitions(0).getNodeNamesList();
    }

    void assignNodes(List<String> names) {
        controller
                .view
                .getTopologyBuilder()
                .getPartitionsBuilder(0)
                .clearNodeNames()
                .addAllNodeNames(names);
        controller.publishView();
        clientContext.directory().update(controller.view.getStamp(), controller.view.getTopology());
    }

    /** Sends {@code request} with the stamp of the latest view, and runs until the leader answers. */
    IngestResponse sendRequest(IngestRequest.Builder request) {
        return simulation.awaitResult(client.send(() -> request.setMinStamp(controller.view.getStamp())), TIMEOUT);
    }

    IngestResponse storeReports(ReportRow.Builder... frames) {
        return sendRequest(IngestRequest.newBuilder()
                .setReportBatch(TestFleet.createReportBatch(frames)
                        .setGeneration(controller.view.getStamp().getGeneration())));
    }

    /** Stores 200 reports for each robot, which takes several segments and snapshots. Returns their number. */
    int fillSegments(long firstSequence) {
        IntStream.range(0, TestFleet.ROBOT_COUNT)
                .forEach(robotId -> storeReports(TestFleet.createReportFrame(robotId, firstSequence, 200)));
        return 200 * TestFleet.ROBOT_COUNT;
    }

    PartitionTotals getTotals() {
        return sendRequest(IngestRequest.newBuilder()
                        .setTotalsQuery(TotalsQuery.newBuilder().setRobotLimit(1000)))
                .getTotals();
    }

    PartitionStatus getStatus() {
        return sendRequest(
                        IngestRequest.newBuilder().setPartitionStatusQuery(PartitionStatusQuery.getDefaultInstance()))
                .getPartitionStatus();
    }

    void waitForStatus(Predicate<PartitionStatus> condition) {
        long deadlineNanos = simulation.getNanoTime() + TIMEOUT.toNanos();
        for (PartitionStatus status = getStatus(); !condition.test(status); status = getStatus()) {
            assertThat(simulation.getNanoTime())
                    .as("waiting in status %s", status)
                    .isLessThan(deadlineNanos);
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    void waitForFullReplication() {
        waitForStatus(PartitionStatus::getFullyReplicated);
    }

    StoredReportPage readPage(ReportQuery.Builder query) {
        IngestResponse response = sendRequest(IngestRequest.newBuilder().setReportQuery(query));
        assertThat(response.getErrorMessage()).isEmpty();
        return assertDoesNotThrow(() -> StoredReportPage.parseFrom(response.getReportPage()));
    }

    /** Returns the concatenation of all pages. */
    StoredReportPage exportReports(ReportQuery.Builder query) {
        StoredReportPage.Builder all = StoredReportPage.newBuilder();
        do {
            StoredReportPage page = readPage(query.setLimit(300));
            all.addAllReports(page.getReportsList())
                    .addAllSums(page.getSumsList())
                    .setLostSegmentCount(all.getLostSegmentCount() + page.getLostSegmentCount());
            query.setPageToken(page.getNextPageToken());
        } while (!query.getPageToken().isEmpty());
        return all.build();
    }

    /** Checks that totals and export agree on {@code expectedCount} distinct reports with the right content. */
    List<StoredReport> verifyStoredReports(int expectedCount) {
        StoredReportPage export = exportReports(ReportQuery.newBuilder());
        List<StoredReport> reports = export.getReportsList();
        assertThat(export.getLostSegmentCount()).isZero();
        assertThat(getTotals().getCounts().getReportCount()).isEqualTo(expectedCount);
        assertThat(reports.size()).isEqualTo(expectedCount);
        assertThat(reports.stream()
                        .map(report -> report.getRobotName() + "/" + report.getSequence())
                        .distinct()
                        .count())
                .isEqualTo(expectedCount);
        assertThat(reports)
                .allMatch(report -> report.getPickAttemptCount()
                        == TestFleet.createReport(report.getSequence()).pickAttemptCount());
        return reports;
    }

    private NodeContext createContext(SimulatedMachine machine) {
        return new NodeContext(
                machine.start(),
                "cluster",
                machine.getName(),
                new NodeDirectory(controller.view.getTopology()),
                NODE_CREDENTIALS);
    }
}
