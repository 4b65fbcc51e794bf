package dev.koru.simulator.deterministic;

import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.controller.Controller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.StateCodec;
import dev.koru.ingest.IngestNode;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.runtime.Disk;
import dev.koru.runtime.NodeAddress;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.config.NodeConfig;
import dev.koru.testkit.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Three or five nodes with all roles and one more gateway, followed by the nodes that are added later. */
final class VirtualCluster {
    private static final String CLUSTER_ID = "simulated";
    /** Ten times the error of a common crystal oscillator. */
    private static final double MAX_CLOCK_ERROR = 500e-6;

    private final Simulation simulation;
    private final ClusterSpec spec;
    private final List<VirtualNode> nodes = new ArrayList<>();
    private NodeKeys spareNodeKeys = NodeKeys.getDefaultInstance();

    VirtualCluster(Simulation simulation) throws IOException {
        this(simulation, drawSpec(simulation));
    }

    VirtualCluster(Simulation simulation, ClusterSpec spec) throws IOException {
        this.simulation = simulation;
        this.spec = spec;
        for (NodeSpec node : spec.nodes()) {
            startNode(node).format(Instant.EPOCH);
        }
    }

    private static ClusterSpec drawSpec(Simulation simulation) {
        int controllerCount = simulation.getRandom().nextInt(3) == 0 ? 5 : 3;
        return new ClusterSpec(
                IntStream.rangeClosed(0, controllerCount)
                        .mapToObj(index -> createSpec(
                                index,
                                index < controllerCount ? List.of(NodeRole.values()) : List.of(NodeRole.GATEWAY)))
                        .toList(),
                simulation.getRandom().nextInt(1, 3));
    }

    static double drawClockRate(Simulation simulation) {
        return 1 + simulation.getRandom().nextDouble(-MAX_CLOCK_ERROR, MAX_CLOCK_ERROR);
    }

    /** Starts a node with an empty disk. It has no part in the cluster until an operator adds it. */
    NodeSpec startSpareNode() {
        return startSpareNode("");
    }

    /** {@code region} is empty in a cluster without regions. */
    NodeSpec startSpareNode(String region) {
        return startNode(createSpec(nodes.size(), List.of(NodeRole.values())).withRegion(region))
                .getSpec();
    }

    /** Gives every controller {@code backup}. With {@code disksLost}, the gateways and partitions start empty. */
    void restoreBackup(byte[] backup, boolean disksLost) throws IOException {
        ControllerState state = Generations.createRecoveredState(
                StateCodec.readState(new ByteArrayInputStream(backup)), Simulation.START_TIME);
        for (VirtualNode node : nodes) {
            node.getMachine().losePower();
            if (disksLost) {
                node.getMachine().getDisk().wipe();
            }
            Disk disk = node.getMachine().getDisk().getRoot();
            if (node.isController()) {
                Controller.format(disk, node.getName(), state);
            }
            if (node.isController() && disksLost) {
                IngestNode.format(
                        disk,
                        node.getName(),
                        state.getTopology(),
                        state.getStamp().getGeneration());
            }
        }
    }

    /** Sets what the cluster directory would add to the credentials of the nodes that start from now on. */
    void setSpareNodeKeys(NodeKeys keys) {
        spareNodeKeys = keys;
    }

    List<VirtualNode> listNodes() {
        return List.copyOf(nodes);
    }

    List<VirtualNode> listControllers() {
        return nodes.stream().filter(VirtualNode::isController).toList();
    }

    List<NodeAddress> listGatewayAddresses() {
        return spec.listGatewayAddresses();
    }

    boolean hasRegions() {
        return !nodes.get(0).getRegion().isEmpty();
    }

    boolean hasInitialMembers() {
        return nodes.size() == spec.nodes().size();
    }

    private VirtualNode startNode(NodeSpec nodeSpec) {
        VirtualNode node = new VirtualNode(
                simulation, NodeConfig.create(CLUSTER_ID, nodeSpec, spec), SharedCredentials.AUTHORITY.getTrustRoots());
        node.addKeys(spareNodeKeys);
        nodes.add(node);
        simulation.getNetwork().setLocation(node.getName(), node.getRegion());
        return node;
    }

    static NodeSpec createSpec(int index, List<NodeRole> roles) {
        return new NodeSpec("node-" + index, "node-" + index, 7000, roles);
    }
}
