package dev.koru.controller.service;

import dev.koru.cluster.NodeContext;
import dev.koru.consensus.LogStatus;
import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.protocol.wire.NodeHeartbeat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What one replica knows without asking another node. Immutable.
 *
 * @param heartbeats the recent heartbeats, by node name
 * @param dataAgesMillis indexed by partition id; empty for a partition that has published nothing
 */
public record LocalObservation(
        ControllerState state,
        LogStatus log,
        Map<String, NodeHeartbeat> heartbeats,
        List<Optional<Long>> dataAgesMillis) {
    /** Call it on the replica's event loop. */
    public static LocalObservation capture(
            NodeContext context, Replica replica, NodeService service, PartitionTracker tracker) {
        return new LocalObservation(
                replica.getState(),
                replica.getLogStatus(),
                service.getRecentHeartbeats(),
                IntStream.range(0, context.directory().getTopology().getPartitionsCount())
                        .mapToObj(tracker::findDataAgeMillis)
                        .toList());
    }
}
