package dev.koru.server;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.cluster.AnnouncementListener;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeTrust;
import dev.koru.consensus.GroupAdmin;
import dev.koru.controller.ClusterBootstrap;
import dev.koru.controller.Controller;
import dev.koru.controller.ControllerOptions;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Generations;
import dev.koru.gateway.Gateway;
import dev.koru.ingest.IngestNode;
import dev.koru.ingest.IngestOptions;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.server.config.NodeConfig;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** The roles of one node, on a real or a simulated environment. */
public final class Node {
    /** A node that has not caught up by then serves robots and reverts anyway, so that no load balancer drops all nodes. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);

    /** Applies instead while the controllers have no leader. */
    private static final Duration LEADER_SEARCH_TIMEOUT = Duration.ofSeconds(1);

    /** Exists while a format is unfinished, so that it can be repeated. */
    private static final String FORMAT_MARKER_NAME = "format-in-progress";

    private final NodeContext context;
    private final MeterRegistry registry;
    private final DiskProbe diskProbe = new DiskProbe();
    private final List<BooleanSupplier> catchUpChecks = new CopyOnWriteArrayList<>();
    private final List<BooleanSupplier> revertChecks = new CopyOnWriteArrayList<>();
    private final List<BooleanSupplier> leaderChecks = new CopyOnWriteArrayList<>();
    private volatile boolean startupEnded;

    public Node(Environment environment, NodeConfig config, NodeTrust trust, MeterRegistry registry)
            throws IOException {
        claimDisk(environment.getDisk(), config);
        this.context = new NodeContext(
                environment,
                config.clusterId(),
                config.node().name(),
                TopologyCache.openDirectory(environment, config),
                trust,
                diskProbe);
        this.registry = registry;
        config.checkAddress(context.directory().getTopology());
        if (!config.node().roles().contains(NodeRole.CONTROLLER)) {
            AnnouncementListener.listen(context);
        }
    }

    /**
     * Formats the disk of one of a cluster's initial nodes at the lowest feature level, which the leader then raises.
     * {@code time} must be the same for all of them.
     */
    public static void format(Disk disk, NodeConfig config, String adminToken, Instant time) throws IOException {
        format(
                disk,
                config,
                new NodeConfig.Bootstrap(TokenSecrets.computeDigest(adminToken), time, FeatureLevels.MIN_WRITTEN));
    }

    /** Like the other overload, from the values that {@code cluster init} wrote to the node's configuration. */
    static void format(Disk disk, NodeConfig config, NodeConfig.Bootstrap bootstrap) throws IOException {
        NodeSpec node = config.node();
        Topology topology = config.knownCluster().toTopology();
        int featureLevel = Objects.requireNonNullElse(bootstrap.featureLevel(), FeatureLevels.SECOND);
        Validation.require(
                featureLevel >= FeatureLevels.SECOND && featureLevel <= FeatureLevels.MAX_SUPPORTED,
                "bootstrap.feature_level is %d, but this release supports levels %d to %d; use the release that ran 'cluster init'"
                        .formatted(featureLevel, FeatureLevels.SECOND, FeatureLevels.MAX_SUPPORTED));
        claimDisk(disk, config);
        Disk logDirectory = Replica.openLogDirectory(disk);
        if (!disk.exists(FORMAT_MARKER_NAME)
                && (GroupAdmin.hasLog(logDirectory, Replica.GROUP_NAME) || IngestNode.hasLog(disk))) {
            throw ApiException.conflict("the disk of node " + node.name() + " is not empty: it has or had a log");
        }
        disk.replaceFile(FORMAT_MARKER_NAME, new byte[0]);
        if (node.roles().contains(NodeRole.CONTROLLER)
                && GroupAdmin.readGeneration(logDirectory, Replica.GROUP_NAME) == 0) {
            Controller.format(
                    disk,
                    node.name(),
                    Generations.createInitialState(
                            ClusterBootstrap.createDefaultSettings(config.clusterId()).toBuilder()
                                    .setFeatureLevel(featureLevel)
                                    .build(),
                            topology,
                            bootstrap.adminTokenSha256(),
                            bootstrap.createdAt()));
        }
        if (node.roles().contains(NodeRole.INGEST)) {
            IngestNode.format(disk, node.name(), topology);
        }
        disk.delete(FORMAT_MARKER_NAME);
        disk.sync();
    }

    public Controller startController() throws IOException {
        Controller controller = Controller.start(
                context, registry, new ControllerOptions(Runtime.getRuntime().maxMemory()));
        catchUpChecks.add(controller::isReady);
        revertChecks.add(controller::canRevert);
        leaderChecks.add(controller::hasLeader);
        return controller;
    }

    public void startIngest(IngestOptions options) throws IOException {
        catchUpChecks.add(IngestNode.start(context, registry, options)::isReady);
    }

    public void startGateway(int threadCount) throws IOException {
        Gateway gateway = Gateway.start(context, registry, threadCount);
        catchUpChecks.add(gateway::isReady);
        revertChecks.add(gateway::canRevert);
        leaderChecks.add(gateway::isReady);
    }

    /** Starts the checks behind {@link #isReady}. Call it after the roles have started. */
    public void startHealthChecks() {
        EventLoop eventLoop = context.environment().createEventLoop("health");
        diskProbe.start(context.environment(), eventLoop, registry);
        eventLoop.schedule(CATCH_UP_TIMEOUT, () -> startupEnded = true);
        eventLoop.scheduleRepeating(LEADER_SEARCH_TIMEOUT, () -> {
            if (hasCaughtUp()
                    || (!leaderChecks.isEmpty() && leaderChecks.stream().noneMatch(BooleanSupplier::getAsBoolean))) {
                startupEnded = true;
            }
        });
    }

    /** Returns true if every started role is in contact with a majority and has its data. Thread-safe. */
    public boolean hasCaughtUp() {
        return catchUpChecks.stream().allMatch(BooleanSupplier::getAsBoolean);
    }

    /** Returns true if a load balancer should send robots and operators here. It needs no majority. Thread-safe. */
    public boolean isReady() {
        return !diskProbe.isHung()
                && (startupEnded || hasCaughtUp())
                && revertChecks.stream().allMatch(BooleanSupplier::getAsBoolean);
    }

    /** Marks the disk with its owner, and refuses the disk of another node or cluster. */
    private static void claimDisk(Disk disk, NodeConfig config) throws IOException {
        String owner = config.node().name() + "@" + config.clusterId();
        Disk owners = disk.openDirectory("owner");
        for (String name : owners.listNames()) {
            Validation.require(name.equals(owner), "the data directory belongs to " + name + ", expected " + owner);
        }
        owners.openDirectory(owner);
    }
}
