package dev.koru.ingest.replica;

import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import java.util.List;

/** What the parts of one replica share. All of them run on {@code eventLoop}. */
record ReplicaContext(NodeServices services, int partitionId, EventLoop eventLoop) {
    String getNodeName() {
        return services.context().nodeName();
    }

    String getGroupName() {
        return PartitionHost.toGroupName(partitionId);
    }

    /** Returns the nodes that the topology assigns to the partition, the preferred leader first. */
    List<String> getAssignedNodes() {
        Topology topology = services.context().directory().getTopology();
        return partitionId < topology.getPartitionsCount()
                ? topology.getPartitions(partitionId).getNodeNamesList()
                : List.of();
    }

    boolean isAssigned() {
        return getAssignedNodes().contains(getNodeName());
    }
}
