package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.Topology;
import java.util.List;
import java.util.Map;

/**
 * The partitions of which the ingest nodes have data. After a restore, they can include some that the topology lacks.
 *
 * @param heartbeats the recent heartbeats, by node name
 */
record StoredPartitions(Topology topology, Map<String, NodeHeartbeat> heartbeats) {
    /** Returns one more than the highest id of a partition of which a reachable node has data. */
    int countPartitions() {
        return heartbeats.values().stream()
                .mapToInt(NodeHeartbeat::getStoredPartitionCount)
                .max()
                .orElse(0);
    }

    /** Returns the ingest nodes whose partitions are unknown. */
    List<String> listSilentNodes() {
        return topology.getNodesList().stream()
                .filter(Topology.Node::getIngest)
                .map(Topology.Node::getName)
                .filter(name -> !heartbeats
                        .getOrDefault(name, NodeHeartbeat.getDefaultInstance())
                        .hasStoredPartitionCount())
                .toList();
    }

    /** Refuses a query of the partitions in {@code topology} if {@code storedCount} shows that there are more. */
    static void requireAttached(Topology topology, int storedCount) {
        if (storedCount > topology.getPartitionsCount()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, describeDetached(topology));
        }
    }

    static String describeDetached(Topology topology) {
        return ("Some reports are in partitions that were split off after the restored state was saved, so no report query"
                        + " is complete. To attach them, run: koru cluster split --partitions %d")
                .formatted(2 * topology.getPartitionsCount());
    }
}
