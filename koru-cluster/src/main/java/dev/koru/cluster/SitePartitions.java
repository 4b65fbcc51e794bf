package dev.koru.cluster;

import dev.koru.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;

/** Maps sites to partitions without the inventory, so a resent block reaches the same partition even after a restore. */
public final class SitePartitions {
    private SitePartitions() {}

    public static int getPartitionId(int siteId, int partitionCount) {
        return siteId % partitionCount;
    }

    /** Also finds a partition that a split is about to add. An unknown partition has no nodes. */
    public static Topology.Partition getPartition(Topology topology, int partitionId) {
        int newIndex = partitionId - topology.getPartitionsCount();
        if (newIndex < 0) {
            return topology.getPartitions(partitionId);
        }
        return newIndex < topology.getNewPartitionsCount()
                ? topology.getNewPartitions(newIndex)
                : Topology.Partition.getDefaultInstance();
    }

    /** Returns the partitions that have stored reports of the sites of {@code partitionId}, the oldest first. */
    public static List<Integer> listAncestry(Topology topology, int partitionId) {
        List<Integer> ids = new ArrayList<>(List.of(partitionId));
        while (topology.getPartitions(ids.get(0)).hasParentId()) {
            ids.add(0, topology.getPartitions(ids.get(0)).getParentId());
        }
        return ids;
    }
}
