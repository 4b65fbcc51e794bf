package dev.koru.simulator.cluster;

import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.server.config.ClusterSpec;
import dev.koru.simulator.scenario.LiveRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Describes the local cluster of a scenario. */
public final class ClusterLayouts {
    private ClusterLayouts() {}

    /** The nodes with a controller come first, then those with only a gateway, and then those with only ingest. They take the regions in turn. */
    public static ClusterSpec createSpec(LiveRun settings, int robotCount) {
        LiveRun.Cluster cluster = settings.cluster();
        List<List<NodeRole>> roles = new ArrayList<>(Collections.nCopies(
                cluster.nodes(),
                cluster.ingestNodes() == 0
                        ? List.of(NodeRole.values())
                        : List.of(NodeRole.CONTROLLER, NodeRole.GATEWAY)));
        roles.addAll(Collections.nCopies(cluster.countExtraGateways(robotCount), List.of(NodeRole.GATEWAY)));
        roles.addAll(Collections.nCopies(cluster.ingestNodes(), List.of(NodeRole.INGEST)));
        List<NodeSpec> nodes = new ArrayList<>();
        List<String> regions = settings.geography().listRegionNames();
        for (NodeSpec node : ClusterSpec.createLocal(roles.size(), 0).nodes()) {
            String region = regions.isEmpty() ? null : regions.get(nodes.size() % regions.size());
            nodes.add(new NodeSpec(node.name(), node.host(), node.basePort(), roles.get(nodes.size()), region));
        }
        return new ClusterSpec(nodes, cluster.partitions());
    }
}
