package dev.koru.server;

import dev.koru.security.Credentials;
import dev.koru.api.ControllerApi;
import dev.koru.api.Validation;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.ClusterBootstrap;
import dev.koru.controller.Controller;
import dev.koru.controller.ControllerOptions;
import dev.koru.gateway.Gateway;
import dev.koru.ingest.IngestNode;
import dev.koru.ingest.IngestOptions;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.security.CertificateAuthority;
import dev.koru.security.TrustRoots;
import dev.koru.server.config.NodeConfig;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** The roles of one node, on a real or a simulated environment. */
public final class Node {
    private final NodeContext context;
    private final MeterRegistry registry;
    private final List<BooleanSupplier> readinessChecks = new CopyOnWriteArrayList<>();

    public Node(Environment environment, NodeConfig config, Credentials credentials, MeterRegistry registry)
            throws IOException {
        claimDisk(environment.getDisk(), config);
        this.context = new NodeContext(
                environment,
                config.clusterId(),
                config.node().name(),
                TopologyCache.openDirectory(environment, config), credentials);
        this.registry = registry;
config.checkAddress(context.directory().getTopology());
    }

    /** Formats the disk of one of a cluster's initial nodes. {@code time} must be the same for all of them. */
    public static void format(Disk disk, NodeConfig config, String adminToken, Instant time) throws IOException {
        NodeSpec node = config.node();
        Topology topology = config.knownCluster().toTopology();
        claimDisk(disk, config);
        if (node.roles().contains(NodeRole.CONTROLLER)) {
            Controller.format(
                    disk,
                    node.name(),
                    new ClusterBootstrap(
                            ClusterBootstrap.createDefaultSettings(config.clusterId()), topology, adminToken, time));
        }
        if (node.roles().contains(NodeRole.INGEST)) {
            IngestNode.format(disk, node.name(), topology);
        }
    }

    public ControllerApi startController(CertificateAuthority robotAuthority) throws IOException {
        Controller controller = Controller.start(
                context,
                registry,
                new ControllerOptions(robotAuthority, Runtime.getRuntime().maxMemory()));
        readinessChecks.add(controller::isReady);
        return controller.getApi();
    }

    public void startIngest(IngestOptions options) throws IOException {
        readinessChecks.add(IngestNode.start(context, registry, options)::isReady);
    }

    public void startGateway(int threadCount) throws IOException {
        readinessChecks.add(Gateway.start(context, registry, threadCount)::isReady);
    }

    /** Returns true if every started role is serving. Thread-safe. */
    public boolean isReady() {
        return readinessChecks.stream().allMatch(BooleanSupplier::getAsBoolean);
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
