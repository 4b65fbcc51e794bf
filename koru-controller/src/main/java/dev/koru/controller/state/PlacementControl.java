package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.proto.MoveReplica;
import dev.koru.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Applies the commands that move partition replicas between the nodes that the cluster has. */
final class PlacementControl {
    private PlacementControl() {}

    static void setRegions(Transaction transaction, Map<String, String> regionsByNode) {
        Topology.Builder topology = transaction.getState().getTopology().toBuilder();
        for (String name : new TreeSet<>(regionsByNode.keySet())) {
            topology.getNodesBuilder(ClusterControl.getNodeIndex(topology, name))
                    .setRegion(regionsByNode.getOrDefault(name, ""));
        }
        Regions.checkRegions(topology.getNodesList());
        transaction.getState().setTopology(PartitionPlacement.rebalancePartitions(topology.build()));
    }

    /** The new replica comes last, so that a node with all of the data is the preferred leader. */
    static void moveReplica(Transaction transaction, MoveReplica move) {
        Topology topology = transaction.getState().getTopology();
        List<String> replicas =
                new ArrayList<>(topology.getPartitions(move.getPartitionId()).getNodeNamesList());
        if (!replicas.remove(move.getSourceName())
                || !PartitionPlacement.listSubstitutes(topology, move.getPartitionId(), move.getSourceName())
                        .contains(move.getTargetName())) {
            throw ApiException.conflict("partition %d cannot move from %s to %s, because its nodes have changed"
                    .formatted(move.getPartitionId(), move.getSourceName(), move.getTargetName()));
        }
        replicas.add(move.getTargetName());
        Topology.Builder changed = topology.toBuilder();
        changed.getPartitionsBuilder(move.getPartitionId()).clearNodeNames().addAllNodeNames(replicas);
        if (!topology.getEvacuatedNodeNamesList().contains(move.getSourceName())) {
            changed.addEvacuatedNodeNames(move.getSourceName());
        }
        transaction.getState().setTopology(changed);
    }

    static void readmitNode(Transaction transaction, String nodeName) {
        Topology.Builder topology = transaction.getState().getTopology().toBuilder();
        if (!topology.getEvacuatedNodeNamesList().contains(nodeName)) {
            throw ApiException.conflict("node " + Validation.quote(nodeName) + " is not evacuated");
        }
        clearEvacuation(topology, nodeName);
        transaction.getState().setTopology(PartitionPlacement.rebalancePartitions(topology.build()));
    }

    static void clearEvacuation(Topology.Builder topology, String nodeName) {
        List<String> remainingNames = Lists.removeMatches(topology.getEvacuatedNodeNamesList(), nodeName::equals);
        topology.clearEvacuatedNodeNames().addAllEvacuatedNodeNames(remainingNames);
    }
}
