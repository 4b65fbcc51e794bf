package dev.koru.simulator.worker;

import static java.util.Objects.requireNonNull;

import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.netty.SystemEnvironment;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.StageScript;
import dev.koru.simulator.scenario.ScenarioLoader;
import dev.koru.simulator.wire.ClockProbe;
import dev.koru.simulator.wire.CoordinatorMessage;
import dev.koru.simulator.wire.HistoryChunk;
import dev.koru.simulator.wire.RobotHistory;
import dev.koru.simulator.wire.StageStart;
import dev.koru.simulator.wire.WorkerAssignment;
import dev.koru.simulator.wire.WorkerMessage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the robots that a coordinator assigns, until the coordinator closes the connection. */
public final class RobotWorker implements ConnectionListener<CoordinatorMessage> {
    private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration CLOCK_PROBE_PERIOD = Duration.ofMillis(500);
    private static final Duration SHARD_BATCH_DELAY = Duration.ofMillis(5);
    private static final int MIN_STATUS_PERIOD_MILLIS = 25;
    /** Bounds the coordinator's load from all workers together. */
    private static final int MAX_STATUSES_PER_MILLISECOND = 5;

    private static final int HISTORIES_PER_CHUNK = 100;

    private final SystemEnvironment environment;
    private final ClusterAuthority authority;
    private final NodeAddress coordinator;
    private final int threadCount;
    private final EventLoop eventLoop;
    private final Executor historyEncoder;
    private final ReferenceClock clock;
    private final long connectDeadlineMillis;
    private final WorkerMetrics metrics = new WorkerMetrics();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private @Nullable Connection<WorkerMessage> connection;
    private @Nullable FleetModel model;
    private List<RobotShard> shards = List.of();
    private int firstRobot;
    private boolean opened;

    private RobotWorker(
            SystemEnvironment environment, ClusterAuthority authority, NodeAddress coordinator, int threadCount) {
        this.environment = environment;
        this.authority = authority;
        this.coordinator = coordinator;
        this.threadCount = threadCount;
        eventLoop = environment.createEventLoop("coordinator-link");
        historyEncoder = environment.createWorker("history-encoder");
        clock = new ReferenceClock(eventLoop::getNanoTime);
        connectDeadlineMillis = eventLoop.getTimeMillis() + CONNECT_TIMEOUT.toMillis();
    }

    /** Blocks until the run has ended. The root keys in {@code clusterDirectory} issue the robots' certificates. */
    public static void runRobots(Path clusterDirectory, NodeAddress coordinator, int threadCount) throws IOException {
        ClusterAuthority authority = ClusterAuthority.load(clusterDirectory);
        Credentials credentials = authority.issueNodeCredentials("simulator-worker", SystemEnvironment.LOOPBACK_HOST);
        // The process exits next, which closes thousands of sockets faster than closing the environment does.
        RobotWorker worker = new RobotWorker(
                new SystemEnvironment(clusterDirectory, credentials), authority, coordinator, threadCount);
        worker.eventLoop.execute(worker::connect);
        worker.completion.join();
    }

    @Override
    public void onOpen() {
        opened = true;
        sendMessage(WorkerMessage.newBuilder()
                .setProcessName(ManagementFactory.getRuntimeMXBean().getName()));
        sendClockProbe();
        eventLoop.scheduleRepeating(CLOCK_PROBE_PERIOD, this::sendClockProbe);
    }

    @Override
    public void onMessage(CoordinatorMessage message) {
        switch (message.getBodyCase()) {
            case CLOCK_PROBE -> clock.addProbe(message.getClockProbe());
            case ASSIGNMENT -> createShards(message.getAssignment());
            case START_MILLIS -> runOnShards(shard -> shard.start(message.getStartMillis()));
            case STAGE_START -> startStage(message.getStageStart());
            case FLEET_EVENT -> {
                BitSet selected =
                        BitSet.valueOf(message.getFleetEvent().getRobots().toByteArray());
                runOnShards(
                        shard -> shard.applyEvent(message.getFleetEvent(), index -> selected.get(index - firstRobot)));
            }
            case STOP_REPORTING -> runOnShards(RobotShard::stopReporting);
            case SEND_HISTORIES_SINCE_MILLIS ->
                runOnShards(shard -> sendHistories(shard, 0, message.getSendHistoriesSinceMillis()));
            case BODY_NOT_SET -> throw new IllegalArgumentException("the coordinator's message has no body");
        }
    }

    @Override
    public void onClose(String reason) {
        if (opened) {
            completion.complete(null);
        } else if (eventLoop.getTimeMillis() < connectDeadlineMillis) {
            eventLoop.schedule(RETRY_DELAY, this::connect);
        } else {
            completion.completeExceptionally(new IOException("cannot connect to the coordinator: " + reason));
        }
    }

    private void connect() {
        connection = environment.getNetwork().connect(WorkerProtocol.SERVICE, coordinator, eventLoop, this);
    }

    /** The first status tells the coordinator that the worker is ready. */
    private void createShards(WorkerAssignment assignment) {
        FleetModel fleet = FleetModel.create(ScenarioLoader.parse(assignment.getScenarioYaml()), assignment.getSeed());
        model = fleet;
        firstRobot = assignment.getFirstRobot();
        List<NodeAddress> gateways = assignment.getGatewaysList().stream()
                .map(gateway -> new NodeAddress(gateway.getName(), gateway.getHost(), gateway.getBasePort()))
                .toList();
        RobotRange workerRange = new RobotRange(firstRobot, firstRobot + assignment.getRobotCount());
        RobotFactory factory = new RobotFactory(
                environment,
                authority,
                Identity.generateKeyPair(),
                new SignatureVerifier(authority.getTrustRoots()),
                fleet,
                workerRange,
                gateways,
                assignment.getGatewaysList().stream()
                        .collect(Collectors.toMap(
                                WorkerAssignment.Gateway::getName, WorkerAssignment.Gateway::getRegion)),
                assignment.getInstalledModelsMap(),
                clock,
                metrics,
                environment.createEventLoop("lease-deadlines"),
                new ConcurrentHashMap<>(),
                new ConcurrentHashMap<>());
        List<CompletableFuture<RobotShard>> pendingShards = new ArrayList<>();
        for (RobotRange range : workerRange.split(threadCount, fleet.getLayout())) {
            EventLoop shardLoop = environment.createBatchingEventLoop("robots", () -> SHARD_BATCH_DELAY);
            CompletableFuture<RobotShard> shard = new CompletableFuture<>();
            shardLoop.execute(() -> shard.complete(new RobotShard(shardLoop, factory, range)));
            pendingShards.add(shard);
        }
        new RevertWarmUp(authority).runRollbacks(assignment.getRobotCount());
        int workerCount = fleet.getLayout().getRobotCount() / assignment.getRobotCount();
        Duration statusPeriod =
                Duration.ofMillis(Math.max(MIN_STATUS_PERIOD_MILLIS, workerCount / MAX_STATUSES_PER_MILLISECOND));
        CompletableFuture.allOf(pendingShards.toArray(CompletableFuture<?>[]::new))
                .thenRunAsync(
                        () -> {
                            shards = pendingShards.stream()
                                    .map(CompletableFuture::join)
                                    .toList();
                            eventLoop.scheduleRepeating(statusPeriod, this::sendStatus);
                        },
                        eventLoop);
    }

    private void startStage(StageStart stage) {
        StageScript script = stage.getScripted() && !stage.getScriptDeferred()
                ? requireNonNull(model)
                        .createStageScript(
                                stage.getStageNumber(),
                                BitSet.valueOf(stage.getCanaryCohorts().toByteArray()))
                : null;
        runOnShards(shard -> shard.startStage(
                stage.getCandidateModelId(),
                stage.getScripted(),
                script != null && stage.getImmediate() ? script.skipToHarm() : script));
    }

    private void runOnShards(Consumer<RobotShard> task) {
        shards.forEach(shard -> shard.getEventLoop().execute(() -> task.accept(shard)));
    }

    private void sendClockProbe() {
        sendMessage(WorkerMessage.newBuilder()
                .setClockProbe(ClockProbe.newBuilder().setWorkerNanos(eventLoop.getNanoTime())));
    }

    private void sendStatus() {
        long watermarkMillis =
                shards.stream().mapToLong(RobotShard::getWatermarkMillis).min().orElseThrow();
        sendMessage(WorkerMessage.newBuilder()
                .setStatus(metrics.takeStatus()
                        .setWatermarkMillis(watermarkMillis)
                        .setClockErrorMicros(clock.getErrorMicros())));
    }

    /** Copies one chunk at a time on the shard's event loop, so that its robots keep their schedule. */
    private void sendHistories(RobotShard shard, int offset, long sinceMillis) {
        List<RobotHistory> histories = shard.listHistories(offset, HISTORIES_PER_CHUNK);
        if (!histories.isEmpty()) {
            historyEncoder.execute(() -> {
                HistoryChunk chunk = CompressedHistories.encodeChunk(histories.stream()
                        .map(history -> trimHistory(history, sinceMillis))
                        .toList());
                eventLoop.execute(() -> sendMessage(WorkerMessage.newBuilder().setHistoryChunk(chunk)));
                shard.getEventLoop().execute(() -> sendHistories(shard, offset + histories.size(), sinceMillis));
            });
        }
    }

    /** Keeps the earlier events that tell whether the robot is reachable. Only seeded runs check the status times. */
    private static RobotHistory trimHistory(RobotHistory history, long sinceMillis) {
        RobotHistory.Builder trimmed = history.toBuilder();
        history.getComponentHistoriesMap()
                .forEach((component, nested) ->
                        trimmed.putComponentHistories(component, trimHistory(nested, sinceMillis)));
        return trimmed.clearStatusMillis()
                .clearEvents()
                .addAllEvents(history.getEventsList().stream()
                        .filter(event ->
                                event.getTimeMillis() >= sinceMillis || event.hasLinkUp() || event.hasAgentRunning())
                        .toList())
                .build();
    }

    private void sendMessage(WorkerMessage.Builder message) {
        requireNonNull(connection).send(message.build());
    }
}
