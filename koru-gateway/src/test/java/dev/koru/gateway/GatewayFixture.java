package dev.koru.gateway;

import dev.koru.cluster.DiskHealth;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.cluster.NodeTrust;
import dev.koru.cluster.SuspendClient;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Services;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.ConfirmationResponse;
import dev.koru.protocol.wire.ControllerHeartbeat;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.CounterBatch;
import dev.koru.protocol.wire.CounterReceipt;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.GrantRefusal;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.MonitoredRollout;
import dev.koru.protocol.wire.MonitoredRollouts;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Summary;
import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.protocol.wire.SuspendResponse;
import dev.koru.protocol.wire.Topology;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.NodeKeyring;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A real gateway between a scripted controller, a scripted partition and scripted robots. */
final class GatewayFixture {
    static final ClusterAuthority AUTHORITY = ClusterAuthority.create();
    static final Credentials NODE_CREDENTIALS = AUTHORITY.issueNodeCredentials("node", "node");
    static final String CANDIDATE = "c".repeat(64);
    static final long ROLLOUT_ID = 77;
    private static final NodeAddress GATEWAY = new NodeAddress("gateway", "gateway", 0);
    static final Topology TOPOLOGY = Topology.newBuilder()
            .addNodes(Topology.Node.newBuilder()
                    .setName("server")
                    .setHost("server")
                    .setController(true)
                    .setIngest(true))
            .addNodes(Topology.Node.newBuilder()
                    .setName("gateway")
                    .setHost("gateway")
                    .setGateway(true))
            .addPartitions(Topology.Partition.newBuilder().addNodeNames("server"))
            .build();

    final Simulation simulation = new Simulation(1);
    final List<ControllerRequest> controllerRequests = new ArrayList<>();
    final List<IngestRequest> ingestRequests = new ArrayList<>();
    List<Integer> unavailablePartitionIds = List.of();
    final List<CounterBatch> counterBatches = new ArrayList<>();
    CounterReceipt counterReceipt = CounterReceipt.getDefaultInstance();
    boolean answersCounters = true;
    boolean hasMajority = true;
    boolean gateReachable = true;
    boolean bulkLaneStopped;
    int stoppedPartitionId = -1;

    final SimulatedMachine gatewayMachine = simulation.addMachine("gateway");
    private Connection<ControllerResponse> subscriber;
    private Connection<ControllerResponse> counterConnection;
    private int unansweredBatchCount;
    private ViewUpdate view = ViewUpdate.getDefaultInstance();
    private NodeKeyring keyring = NodeKeyring.fromCredentials(NODE_CREDENTIALS, List.of());

    GatewayFixture() {
        Environment server = simulation.addMachine("server").start();
        List<EventLoop> eventLoops = List.of(server.createEventLoop("server"));
        publishView(true);
        server.getNetwork().listen(Services.CONTROLLER, eventLoops, connection -> {
            connection.send(ControllerResponse.newBuilder().setViewUpdate(view).build());
            return createListener(request -> handleControllerRequest(connection, request));
        });
        server.getNetwork()
                .listen(
                        Services.INGEST,
                        eventLoops,
                        connection -> createListener(request -> connection.send(handleIngestRequest(request))));
        restartGateway();
    }

    void restartGateway() {
        Environment environment = gatewayMachine.start();
        try {
            Gateway.start(
                    new NodeContext(
                            environment,
                            "cluster",
                            "gateway",
                            new NodeDirectory(TOPOLOGY),
                            new NodeTrust(environment, keyring),
                            DiskHealth.UNPROBED),
                    new SimpleMeterRegistry(),
                    2);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        runForMillis(1000);
    }

    /** Restarts the gateway with further keys in its credentials. */
    void installKeys(NodeKeys keys) {
        keyring = keyring.addStoredKeys(keys);
        restartGateway();
    }

    void runForMillis(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    static Assignments createAssignments(boolean rolloutActive) {
        DesiredState control = DesiredState.newBuilder()
                .setKnownGood(ModelManifest.newBuilder().setDigest("a".repeat(64)))
                .build();
        DesiredState canary = control.toBuilder()
                .setCandidate(ModelManifest.newBuilder().setDigest(CANDIDATE))
                .setRolloutId(ROLLOUT_ID)
                .build();
        return Assignments.newBuilder()
                .addStates(rolloutActive ? canary : control)
                .addStates(control)
                .addAllCohortStateIndexes(List.of(0, 1))
                .build();
    }

    void publishAssignments(boolean rolloutActive) {
        publishUpdate(ViewUpdate.newBuilder().setAssignments(createAssignments(rolloutActive)));
        runForMillis(50);
    }

    void publishView(boolean rolloutActive) {
        publishUpdate(ViewUpdate.newBuilder()
                .setFleet(FleetTable.newBuilder()
                        .addSites(FleetTable.Site.getDefaultInstance())
                        .addAllCohorts(Collections.nCopies(2, FleetTable.Cohort.getDefaultInstance()))
                        .addAllRobotNames(List.of("canary", "control"))
                        .addAllRobotCohortIds(List.of(0, 1)))
                .setTopology(TOPOLOGY)
                .setAssignments(createAssignments(rolloutActive))
                .setRollouts(MonitoredRollouts.newBuilder()
                        .addRollouts(MonitoredRollout.newBuilder()
                                .setRolloutId(ROLLOUT_ID)
                                .setCandidateModelId(ModelDigests.toModelId(CANDIDATE)))));
    }

    void addPartition() {
        publishPartitionCount(2);
        runForMillis(500);
    }

    void publishPartitionCount(int partitionCount) {
        publishUpdate(ViewUpdate.newBuilder()
                .setTopology(TOPOLOGY.toBuilder()
                        .addAllPartitions(Collections.nCopies(partitionCount - 1, TOPOLOGY.getPartitions(0)))));
    }

    void publishUpdate(ViewUpdate.Builder update) {
        view = update.setStamp(createStamp(view.getStamp().getIndex() + 1)).build();
        if (subscriber != null) {
            subscriber.send(ControllerResponse.newBuilder().setViewUpdate(view).build());
        }
    }

    /** Publishes {@code update} as the first view of generation 2. */
    void publishRestoredUpdate(ViewUpdate.Builder update) {
        view = update.setStamp(createStamp(1).toBuilder().setGeneration(2)).build();
        subscriber.send(ControllerResponse.newBuilder().setViewUpdate(view).build());
        runForMillis(1000);
    }

    /** Publishes the first view of a restore, which has only the canary and its cohort. */
    void publishRestoredView() {
        publishRestoredUpdate(ViewUpdate.newBuilder()
                .setFleet(FleetTable.newBuilder()
                        .addSites(FleetTable.Site.getDefaultInstance())
                        .addCohorts(FleetTable.Cohort.getDefaultInstance())
                        .addRobotNames("canary")
                        .addRobotCohortIds(0))
                .setAssignments(Assignments.newBuilder()
                        .addStates(DesiredState.getDefaultInstance())
                        .addCohortStateIndexes(0)));
    }

    void confirmRound(long requestId) {
        subscriber.send(ControllerResponse.newBuilder()
                .setConfirmationResponse(ConfirmationResponse.newBuilder()
                        .setRequestId(requestId)
                        .setConfirmed(true)
                        .addAllUnavailablePartitionIds(unavailablePartitionIds))
                .build());
    }

    void answerCounterBatches() {
        for (; unansweredBatchCount > 0; unansweredBatchCount--) {
            counterConnection.send(ControllerResponse.newBuilder()
                    .setCounterReceipt(counterReceipt)
                    .build());
        }
    }

    void sendLeaderHeartbeat() {
        subscriber.send(ControllerResponse.newBuilder()
                .setHeartbeat(ControllerHeartbeat.newBuilder().setLeader(true))
                .build());
    }

    SuspendResponse sendOrder(RevertOrder order) {
        return sendRequest(SuspendRequest.newBuilder().addOrders(order).build());
    }

    SuspendResponse sendRequest(SuspendRequest request) {
        Environment operator = simulation.addMachine("operator").start();
        return simulation.awaitResult(
                SuspendClient.send(
                        operator.getNetwork(),
                        operator.createEventLoop("operator"),
                        Services.SUSPEND,
                        GATEWAY,
                        request),
                Duration.ofSeconds(1));
    }

    void sendFromController(RevertOrder order) {
        subscriber.send(ControllerResponse.newBuilder().setRevertOrder(order).build());
        runForMillis(50);
    }

    /** Connects a robot with the current agent. */
    Robot connectAgent(String name, Hello.Builder hello) {
        return new Robot(name, hello.setObeysRevertOrders(true).setAcknowledgeOnRequest(true));
    }

    Robot connectRobot(String name) {
        return new Robot(name, createStamp(0));
    }

    Robot connectStandby(String name) {
        return new Robot(name, Hello.newBuilder().setStandby(true));
    }

    static Stamp createStamp(long index) {
        return Stamp.newBuilder().setGeneration(1).setEpoch(1).setIndex(index).build();
    }

    private void handleControllerRequest(Connection<ControllerResponse> connection, ControllerRequest request) {
        if (request.hasCounterBatch()) {
            counterConnection = connection;
            counterBatches.add(request.getCounterBatch());
            unansweredBatchCount++;
            if (answersCounters) {
                answerCounterBatches();
            }
            return;
        }
        subscriber = connection;
        controllerRequests.add(request);
        if (request.hasConfirmationRequest() && hasMajority) {
            confirmRound(request.getConfirmationRequest().getRequestId());
        }
    }

    private IngestResponse handleIngestRequest(IngestRequest request) {
        ingestRequests.add(request);
        return IngestResponse.newBuilder()
                .setRequestId(request.getRequestId())
                .setGateReachable(gateReachable)
                .setStatus(
                        (request.hasReportBatch() && bulkLaneStopped) || request.getPartitionId() == stoppedPartitionId
                                ? IngestResponse.Status.STATUS_OVERLOADED
                                : IngestResponse.Status.STATUS_OK)
                .build();
    }

    static <M> ConnectionListener<M> createListener(Consumer<M> consumer) {
        return new ConnectionListener<>() {
            @Override
            public void onMessage(M message) {
                consumer.accept(message);
            }

            @Override
            public void onClose(String reason) {}
        };
    }

    final class Robot {
        final List<GatewayMessage> messages = new ArrayList<>();
        final Connection<RobotMessage> connection;

        Robot(String name, Stamp highestStamp) {
            this(name, Hello.newBuilder().setHighestStamp(highestStamp));
        }

        private Robot(String name, Hello.Builder hello) {
            Environment environment = simulation.addMachine(name).start();
            connection = environment
                    .getNetwork()
                    .connect(Services.ROBOT, GATEWAY, environment.createEventLoop(name), createListener(messages::add));
            runForMillis(10);
            sendHello(hello);
        }

        void sendHello(Hello.Builder hello) {
            connection.send(
                    RobotMessage.newBuilder().setHello(hello.setBootId(5)).build());
            runForMillis(10);
        }

        static ReportFrame.Builder createFrame(long sequence) {
            return ReportFrame.newBuilder()
                    .setLeaseNonce(sequence)
                    .addSummaries(Summary.newBuilder().setSequence(sequence).setIntervalMillis(1000))
                    .addBlocks(ReportBlock.newBuilder()
                            .setBootId(5)
                            .setFirstSequence(sequence)
                            .setReportCount(1)
                            .setReports(ReportCodec.encode(List.of(new HealthReport(1000, true, 0, 0, 0, 0, 0)))));
        }

        void sendFrame(ReportFrame.Builder frame) {
            connection.send(RobotMessage.newBuilder().setFrame(frame).build());
        }

        void sendEverySecond(long firstSequence, long lastSequence) {
            for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
                sendFrame(createFrame(sequence));
                runForMillis(1000);
            }
        }

        /** Waits until the gateway acknowledges the last frame, which no other frame follows. */
        void waitForHeartbeat() {
            int messageCount = messages.size();
            simulation.runUntil(() -> messages.size() > messageCount, Duration.ofMillis(1500));
        }

        void requestGrant() {
            connection.send(RobotMessage.newBuilder()
                    .setGrantRequest(GrantRequest.newBuilder().setNonce(9).setDigest(CANDIDATE))
                    .build());
            runForMillis(100);
        }

        <T> List<T> getMessages(Predicate<GatewayMessage> filter, Function<GatewayMessage, T> extractor) {
            return messages.stream().filter(filter).map(extractor).toList();
        }

        List<DirectiveUpdate> getDirectiveUpdates() {
            return getMessages(GatewayMessage::hasDirectiveUpdate, GatewayMessage::getDirectiveUpdate);
        }

        DirectiveUpdate getLastUpdate() {
            return getDirectiveUpdates().get(getDirectiveUpdates().size() - 1);
        }

        List<Acknowledgement> getAcknowledgements() {
            return getMessages(GatewayMessage::hasAcknowledgement, GatewayMessage::getAcknowledgement);
        }

        List<GrantRefusal.Reason> getRefusalReasons() {
            return getMessages(
                    GatewayMessage::hasGrantRefusal,
                    message -> message.getGrantRefusal().getReason());
        }

        List<String> getRejections() {
            return getMessages(GatewayMessage::hasRejection, GatewayMessage::getRejection);
        }
    }
}
