package dev.koru.controller.service;

import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.MoveReplica;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Commands;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.Topology;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the leader move the partition replicas of a failed ingest node to other nodes of its region, and balance them again
 * after its return. Every replica watches the nodes, so a failover restarts no timeout. Runs on the replica's event loop.
 */
public final class ReplicaReplacer {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaReplacer.class);
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(2);

    private final Replica replica;
    private final NodeService service;
    private final PartitionCaller partitions;
    private final NodeLiveness liveness = new NodeLiveness();
    private CompletableFuture<?> attempt = CompletableFuture.allOf();

    private ReplicaReplacer(Replica replica, NodeService service, PartitionCaller partitions) {
        this.replica = replica;
        this.service = service;
        this.partitions = partitions;
    }

    /** Thread-safe. */
    public static void start(Replica replica, NodeService service, PartitionCaller partitions) {
        replica.getEventLoop()
                .scheduleRepeating(CHECK_PERIOD, new ReplicaReplacer(replica, service, partitions)::checkNodes);
    }

    private void checkNodes() {
        // Without a leader, it may be this replica that is cut off.
        if (replica.getLogStatus().leaderName().isEmpty()) {
            return;
        }
        Topology topology = replica.getState().getTopology();
        liveness.addSample(topology, service.getRecentHeartbeats(), CHECK_PERIOD);
        Duration timeout = ReplacementPlanner.getTimeout(replica.getState().getSettings());
        if (!replica.canAppend()
                || !attempt.isDone()
                || timeout.isZero()
                || !FeatureLevels.supportsRegions(replica.getState().getSettings())) {
            return;
        }
        ReplacementPlanner planner = new ReplacementPlanner(topology, liveness, timeout);
        planner.findReturnedNode().ifPresent(name -> attempt = replica.propose(createReadmission(name)));
        if (attempt.isDone() && !planner.listMoves().isEmpty()) {
            attempt = Futures.collectResults(PartitionCaller.listPartitionIds(topology), partitions::queryStatus)
                    .thenComposeAsync(statuses -> proposeMove(planner.selectMove(statuses)), replica.getEventLoop());
        }
    }

    private CompletableFuture<?> proposeMove(Optional<MoveReplica> selected) {
        if (selected.isEmpty()) {
            return CompletableFuture.allOf();
        }
        MoveReplica move = selected.get();
        String detail = "partition " + move.getPartitionId() + " moves to " + move.getTargetName();
        LOG.warn("Node {} has failed, so its replica of {}", move.getSourceName(), detail);
        return replica.propose(Commands.createCommand(Commands.SYSTEM_ACTOR)
                .setOperation(Commands.createOperation("node.evacuate", move.getSourceName(), detail))
                .setMoveReplica(move)
                .build());
    }

    private static Command createReadmission(String nodeName) {
        return Commands.createCommand(Commands.SYSTEM_ACTOR)
                .setOperation(Commands.createOperation("node.readmit", nodeName, ""))
                .setReadmitNode(nodeName)
                .build();
    }
}
