package dev.koru.controller.peer;

import dev.koru.cluster.NodeDirectory;
import dev.koru.protocol.wire.Topology;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Finds the replicas that nodes keep after a change of the topology. One of them can be a partition's only survivor. */
public final class UnassignedReplicas {
    private UnassignedReplicas() {}

    /** Asks the listed ingest nodes, and the removed ones among {@code runningNames}, for each partition that is not assigned to them. */
    public static CompletableFuture<List<NodeReplicas>> queryNodes(
            NodeCaller nodes,
            NodeDirectory directory,
            Topology topology,
            Set<String> runningNames,
            List<Integer> partitionIds) {
        Set<String> names = new TreeSet<>(runningNames);
        topology.getNodesList().forEach(node -> names.add(node.getName()));
        Topology.Builder complement = Topology.newBuilder();
        names.stream()
                .flatMap(name -> directory.findNode(name).stream())
                .filter(Topology.Node::getIngest)
                .forEach(node -> complement.addNodes(node.toBuilder().clearController()));
        for (int partitionId : PartitionCaller.listPartitionIds(topology)) {
            Topology.Partition.Builder partition = complement.addPartitionsBuilder();
            if (partitionIds.contains(partitionId)) {
                names.stream()
                        .filter(name -> !topology.getPartitions(partitionId)
                                .getNodeNamesList()
                                .contains(name))
                        .forEach(partition::addNodeNames);
            }
        }
        return NodeReplicas.queryNodes(nodes, complement.build());
    }
}
