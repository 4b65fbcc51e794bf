package dev.koru.controller.api;

import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.protocol.wire.Topology;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Conversions between the API's description of a node and the topology's. */
public final class NodeSpecs {
    private NodeSpecs() {}

    public static Topology.Node toTopologyNode(NodeSpec node) {
        return Topology.Node.newBuilder()
                .setName(node.name())
                .setHost(node.host())
                .setBasePort(node.basePort())
                .setController(node.roles().contains(NodeRole.CONTROLLER))
                .setIngest(node.roles().contains(NodeRole.INGEST))
                .setGateway(node.roles().contains(NodeRole.GATEWAY))
                .setRegion(Objects.requireNonNullElse(node.region(), ""))
                .build();
    }

    public static NodeSpec toSpec(Topology.Node node) {
        List<NodeRole> roles = Stream.of(NodeRole.values())
                .filter(role -> switch (role) {
                    case CONTROLLER -> node.getController();
                    case INGEST -> node.getIngest();
                    case GATEWAY -> node.getGateway();
                })
                .toList();
        return new NodeSpec(node.getName(), node.getHost(), node.getBasePort(), roles).withRegion(node.getRegion());
    }
}
