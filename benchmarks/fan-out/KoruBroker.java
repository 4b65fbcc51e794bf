import com.google.protobuf.ByteString;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.gateway.Gateway;
import dev.koru.netty.SystemEnvironment;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Services;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.Capability;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.ConfirmationResponse;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Summary;
import dev.koru.protocol.wire.Topology;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Port;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.OrderSignatures;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The production gateway in its own process, behind a scripted controller and partition in this one. */
final class KoruBroker implements Broker {
    private static final String HOST = "127.0.0.1";
    private static final String CLUSTER_ID = "benchmark";
    private static final String CANDIDATE = "c".repeat(64);
    private static final int REPORTS_PER_FRAME = 10;
    private static final ByteString REPORTS =
            ReportCodec.encode(Collections.nCopies(REPORTS_PER_FRAME, new HealthReport(100, true, 0, 0, 0, 0, 0)));

    private final ClusterAuthority authority;
    private final int basePort;
    private final EventLoop eventLoop;
    private final Process process;
    private Connection<ControllerResponse> subscriber;
    private volatile RevertOrder order;
    private long rolloutId;

    KoruBroker(ClusterAuthority authority, Path directory, String cpus, int basePort, int robotCount)
            throws IOException {
        this.authority = authority;
        this.basePort = basePort;
        SystemEnvironment environment = new SystemEnvironment(
                directory.resolve("server"), authority.issueNodeCredentials("server", HOST), HOST, basePort + 10);
        eventLoop = environment.createEventLoop("server");
        environment
                .getNetwork()
                .listen(
                        Services.CONTROLLER,
                        List.of(eventLoop),
                        connection -> createListener(request -> answerGateway(connection, request, robotCount)));
        environment
                .getNetwork()
                .listen(
                        Services.INGEST,
                        List.of(eventLoop),
                        connection -> createListener(request -> connection.send(IngestResponse.newBuilder()
                                .setRequestId(request.getRequestId())
                                .setGateReachable(true)
                                .build())));
        authority.issueNodeCredentials("gateway", HOST).save(directory.resolve("credentials"));
        List<String> command = new ArrayList<>(List.of(
                "taskset", "-c", cpus, "java", "@packaging/bin/server-jvm-options", "-XX:+UseTransparentHugePages"));
        List.of(System.getenv().getOrDefault("KORU_JAVA_OPTIONS", "").split(" +")).stream()
                .filter(option -> !option.isEmpty())
                .forEach(command::add);
        command.addAll(
                List.of("-cp", System.getProperty("java.class.path"), "KoruBroker", directory + "", basePort + ""));
        process = new ProcessBuilder(command).inheritIO().start();
    }

    /** Runs the gateway. The arguments are its directory and base port. */
    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        int basePort = Integer.parseInt(arguments[1]);
        Credentials credentials = Credentials.load(directory.resolve("credentials"));
        Gateway.start(
                new NodeContext(
                        new SystemEnvironment(directory.resolve("gateway"), credentials, HOST, basePort),
                        CLUSTER_ID,
                        "gateway",
                        new NodeDirectory(createTopology(basePort)),
                        credentials),
                new SimpleMeterRegistry(),
                Math.min(4, Runtime.getRuntime().availableProcessors()));
        Thread.currentThread().join();
    }

    static RevertOrder createOrder(ClusterAuthority authority, long rolloutId) {
        return OrderSignatures.signAsOperator(
                RevertOrders.createSuspension(CLUSTER_ID, CANDIDATE, rolloutId, "x".repeat(300)), authority.operator());
    }

    /** Returns a frame of a storm, of which every second requests an answer. */
    static byte[] createMessage(long sequence) {
        long firstReportSequence = 1 + (sequence - 1) * REPORTS_PER_FRAME;
        return addLength(RobotMessage.newBuilder()
                .setFrame(ReportFrame.newBuilder()
                        .setLeaseNonce(sequence)
                        .setSessionMillis(1000 * sequence)
                        .setAcknowledgementRequested(sequence % 2 == 0)
                        .addSummaries(Summary.newBuilder()
                                .setSequence(sequence)
                                .setModelId(1)
                                .setIntervalMillis(1000)
                                .setWorkingMillis(1000)
                                .setFirstReportSequence(firstReportSequence)
                                .setReportCount(REPORTS_PER_FRAME)
                                .setActivationCounts(ActivationCounts.newBuilder()
                                        .setFirstReportSequence(1)
                                        .setReportCount(sequence * REPORTS_PER_FRAME)
                                        .setWorkingMillis(sequence * 1000)))
                        .addBlocks(ReportBlock.newBuilder()
                                .setBootId(1)
                                .setModelId(1)
                                .setScorable(true)
                                .setFirstSequence(firstReportSequence)
                                .setReportCount(REPORTS_PER_FRAME)
                                .setReports(REPORTS))));
    }

    @Override
    public Process getProcess() {
        return process;
    }

    @Override
    public int getPort() {
        return basePort + Port.ROBOT.getOffset();
    }

    @Override
    public boolean sendsGreeting() {
        return false;
    }

    @Override
    public byte[] createSubscription() {
        return addLength(RobotMessage.newBuilder()
                .setHello(Hello.newBuilder()
                        .setBootId(1)
                        .setObeysRevertOrders(true)
                        .setAcknowledgeOnRequest(true)
                        .addCapabilities(Capability.CAPABILITY_ACTIVATIONS)));
    }

    @Override
    public byte[] createFrame(long sequence) {
        return createMessage(sequence);
    }

    @Override
    public void prepareOrder() {
        eventLoop.execute(() -> sendView(ViewUpdate.newBuilder()
                .setRevocations(Revocations.newBuilder().addSettledOrderIds(order.getOrderId()))));
    }

    @Override
    public void sendOrder(Channel publisher) {
        eventLoop.execute(() -> subscriber.send(
                ControllerResponse.newBuilder().setRevertOrder(order).build()));
    }

    private void answerGateway(Connection<ControllerResponse> connection, ControllerRequest request, int robotCount) {
        if (request.hasHeartbeat() && subscriber == null) {
            subscriber = connection;
            sendView(ViewUpdate.newBuilder()
                    .setTopology(createTopology(basePort))
                    .setSettings(ClusterSettings.newBuilder()
                            .setClusterId(CLUSTER_ID)
                            .setFeatureLevel(FeatureLevels.MAX_SUPPORTED))
                    .setFleet(FleetTable.newBuilder()
                            .addSites(FleetTable.Site.getDefaultInstance())
                            .addCohorts(FleetTable.Cohort.getDefaultInstance())
                            .addAllRobotNames(IntStream.range(0, robotCount)
                                    .mapToObj(FanOutBenchmark::getRobotName)
                                    .toList())
                            .addAllRobotCohortIds(Collections.nCopies(robotCount, 0))));
        } else if (request.hasConfirmationRequest()) {
            connection.send(ControllerResponse.newBuilder()
                    .setConfirmationResponse(ConfirmationResponse.newBuilder()
                            .setRequestId(request.getConfirmationRequest().getRequestId())
                            .setConfirmed(true))
                    .build());
        }
    }

    /** Sends {@code view} with a new rollout on every robot. */
    private void sendView(ViewUpdate.Builder view) {
        order = createOrder(authority, ++rolloutId);
        subscriber.send(ControllerResponse.newBuilder()
                .setViewUpdate(view.setStamp(
                                Stamp.newBuilder().setGeneration(1).setEpoch(1).setIndex(rolloutId))
                        .setAssignments(Assignments.newBuilder()
                                .addStates(DesiredState.newBuilder()
                                        .setKnownGood(ModelManifest.newBuilder().setDigest("a".repeat(64)))
                                        .setCandidate(ModelManifest.newBuilder().setDigest(CANDIDATE))
                                        .setRolloutId(rolloutId))
                                .addCohortStateIndexes(0)))
                .build());
    }

    private static Topology createTopology(int basePort) {
        return Topology.newBuilder()
                .addNodes(Topology.Node.newBuilder()
                        .setName("server")
                        .setHost(HOST)
                        .setBasePort(basePort + 10)
                        .setController(true)
                        .setIngest(true))
                .addNodes(Topology.Node.newBuilder()
                        .setName("gateway")
                        .setHost(HOST)
                        .setBasePort(basePort)
                        .setGateway(true))
                .addPartitions(Topology.Partition.newBuilder().addNodeNames("server"))
                .build();
    }

    private static byte[] addLength(RobotMessage.Builder message) {
        byte[] body = message.build().toByteArray();
        return ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(body.length)
                .put(body)
                .array();
    }

    private static <M> ConnectionListener<M> createListener(Consumer<M> consumer) {
        return new ConnectionListener<>() {
            @Override
            public void onMessage(M message) {
                consumer.accept(message);
            }

            @Override
            public void onClose(String reason) {}
        };
    }
}
