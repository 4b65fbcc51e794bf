package dev.koru.ingest.replica;

import dev.koru.cluster.SitePartitions;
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

    Topology.Partition getPartition() {
        return SitePartitions.getPartition(services.context().directory().getTopology(), partitionId);
    }

    /** Returns the nodes that the topology assigns to the partition, the preferred leader first. */
    List<String> getAssignedNodes() {
        return getPartition().getNodeNamesList();
    }

    boolean isAssigned() {
        return getAssignedNodes().contains(getNodeName());
    }
}
