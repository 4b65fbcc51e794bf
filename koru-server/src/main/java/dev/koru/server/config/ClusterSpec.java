package dev.koru.server.config;

import dev.koru.api.Validation;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.controller.api.NodeSpecs;
import dev.koru.controller.state.PartitionPlacement;
import dev.koru.netty.FreePorts;
import dev.koru.netty.SystemEnvironment;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a cluster.
 *
 * @param partitionCount fixed for the life of the cluster; by default one per three ingest nodes, rounded up
 */
public record ClusterSpec(List<NodeSpec> nodes, @Nullable Integer partitionCount) {
    private static final int MAX_PARTITION_COUNT = 256;
    private static final int MAX_LOCAL_NODE_COUNT = 100;

    public ClusterSpec {
        for (NodeRole role : NodeRole.values()) {
            Validation.require(
                    nodes.stream().anyMatch(node -> node.roles().contains(role)),
                    "no node has the role " + role.name().toLowerCase(Locale.ROOT));
        }
        for (int index = 0; index < nodes.size(); index++) {
            for (NodeSpec earlier : nodes.subList(0, index)) {
                requireDistinct(earlier, nodes.get(index));
            }
        }
        if (partitionCount != null) {
            Validation.requireRange("partition_count", partitionCount, 1, MAX_PARTITION_COUNT);
        }
    }

    /** Creates {@code node-1}, {@code node-2}, ... on free loopback ports: first the nodes with all roles, then the gateways. */
    public static ClusterSpec createLocal(int nodeCount, int extraGatewayCount) {
        Validation.requireRange("the node count", nodeCount, 1, MAX_LOCAL_NODE_COUNT);
        Validation.requireRange("the extra gateway count", extraGatewayCount, 0, MAX_LOCAL_NODE_COUNT);
        List<NodeSpec> nodes = new ArrayList<>();
        for (int basePort : FreePorts.findBasePorts(nodeCount + extraGatewayCount)) {
            nodes.add(new NodeSpec(
                    "node-" + (nodes.size() + 1),
                    SystemEnvironment.LOOPBACK_HOST,
                    basePort,
                    nodes.size() < nodeCount ? List.of(NodeRole.values()) : List.of(NodeRole.GATEWAY)));
        }
        return new ClusterSpec(nodes, null);
    }

    public List<NodeSpec> listNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.roles().contains(role)).toList();
    }

    public List<NodeAddress> listGatewayAddresses() {
        return listNodes(NodeRole.GATEWAY).stream().map(ClusterSpec::toAddress).toList();
    }

    public static NodeAddress toAddress(NodeSpec node) {
        return new NodeAddress(node.name(), node.host(), node.basePort());
    }

    public static boolean hasOverlappingPorts(NodeSpec first, NodeSpec second) {
        return first.host().equals(second.host()) && Math.abs(first.basePort() - second.basePort()) < Port.COUNT;
    }

    /** Returns a spec with other nodes and the same number of partitions. */
    public ClusterSpec withNodes(List<NodeSpec> otherNodes) {
        return new ClusterSpec(otherNodes, countPartitions());
    }

    /** Returns the topology at formatting. Later it only serves to find the controllers. */
    public Topology toTopology() {
        return PartitionPlacement.createTopology(
                nodes.stream().map(NodeSpecs::toTopologyNode).toList(), countPartitions());
    }

    private int countPartitions() {
        return partitionCount == null ? (listNodes(NodeRole.INGEST).size() + 2) / 3 : partitionCount;
    }

    private static void requireDistinct(NodeSpec first, NodeSpec second) {
        Validation.require(!first.name().equals(second.name()), "two nodes are named " + first.name());
        Validation.require(
                !hasOverlappingPorts(first, second),
                "the ports of " + first.name() + " and " + second.name() + " overlap: a node uses " + Port.COUNT
                        + " consecutive ports from its base_port");
    }
}
