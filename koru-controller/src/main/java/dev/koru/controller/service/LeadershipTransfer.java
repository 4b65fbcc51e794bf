package dev.koru.controller.service;

import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.replica.Replica;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.ReplicaStatusQuery;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the leadership to a follower that has counts from more partitions, because only the leader's gate acts while there
 * is a leader. Runs on the replica's event loop.
 */
public final class LeadershipTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipTransfer.class);
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
    /** A partition that returns reaches the replicas at slightly different times, so one comparison is not enough. */
    private static final int MIN_CONSECUTIVE_COUNT = 3;

    private final Replica replica;
    private final PartitionTracker tracker;
    private final NodeCaller nodes;
    private CompletableFuture<?> query = CompletableFuture.allOf();
    private int consecutiveCount;

    private LeadershipTransfer(Replica replica, PartitionTracker tracker, NodeCaller nodes) {
        this.replica = replica;
        this.tracker = tracker;
        this.nodes = nodes;
    }

    /** Thread-safe. */
    public static void start(Replica replica, PartitionTracker tracker, NodeCaller nodes) {
        replica.getEventLoop()
                .scheduleRepeating(CHECK_PERIOD, new LeadershipTransfer(replica, tracker, nodes)::queryFollowers);
    }

    private void queryFollowers() {
        if (!replica.canAppend() || countSilentPartitions() == 0) {
            consecutiveCount = 0;
        } else if (query.isDone()) {
            List<ControllerRequest> request = List.of(ControllerRequest.newBuilder()
                    .setReplicaStatusQuery(ReplicaStatusQuery.getDefaultInstance())
                    .build());
            query = Futures.collectResults(
                            replica.getLogStatus().getVoterNames(),
                            name -> nodes.sendRequests(name, Services.CONTROLLER, request))
                    .thenAcceptAsync(
                            responses -> compareVoters(responses.stream().flatMap(List::stream)),
                            replica.getEventLoop());
        }
    }

    private void compareVoters(Stream<ControllerResponse> responses) {
        int silentCount = countSilentPartitions();
        Optional<ControllerResponse> best = responses
                .filter(response -> response.hasSilentPartitionCount()
                        && response.getSilentPartitionCount() < silentCount
                        && response.getReplicaStatus().getState() == ReplicaStatus.State.STATE_ACTIVE
                        && response.getReplicaStatus().getStorageProblem().isEmpty()
                        && !response.getReplicaStatus().getLeaderName().isEmpty())
                .min(Comparator.comparingInt(ControllerResponse::getSilentPartitionCount));
        consecutiveCount = best.isPresent() ? consecutiveCount + 1 : 0;
        if (consecutiveCount >= MIN_CONSECUTIVE_COUNT) {
            consecutiveCount = 0;
            String nodeName = best.orElseThrow().getReplicaStatus().getNodeName();
            LOG.warn(
                    "This leader has no data from {} partitions, so it transfers the leadership to {}",
                    silentCount,
                    nodeName);
            replica.transferLeadership(nodeName);
        }
    }

    private int countSilentPartitions() {
        return tracker.countSilentPartitions(replica.getState().getTopology().getPartitionsCount());
    }
}
