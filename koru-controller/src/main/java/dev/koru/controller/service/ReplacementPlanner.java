package dev.koru.controller.service;

import dev.koru.controller.proto.MoveReplica;
import dev.koru.controller.state.PartitionPlacement;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.PartitionStatus;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decides which replica of a failed node moves next.
 *
 * @param timeout how long a node must be silent to count as failed, and healthy to get replicas again
 */
public record ReplacementPlanner(Topology topology, NodeLiveness liveness, Duration timeout) {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);

    /** Returns zero if replicas are never replaced. */
    public static Duration getTimeout(ClusterSettings settings) {
        return settings.hasNodeFailureTimeoutSeconds()
                ? Duration.ofSeconds(settings.getNodeFailureTimeoutSeconds())
                : DEFAULT_TIMEOUT;
    }

    Optional<String> findReturnedNode() {
        return topology.getEvacuatedNodeNamesList().stream()
                .filter(name -> liveness.getHealthyDuration(name).compareTo(timeout) >= 0)
                .findFirst();
    }

    /** Lists a move for each replica on a failed node whose region has a healthy substitute. */
    List<MoveReplica> listMoves() {
        List<MoveReplica> moves = new ArrayList<>();
        for (int partitionId = 0; partitionId < topology.getPartitionsCount(); partitionId++) {
            for (String sourceName : topology.getPartitions(partitionId).getNodeNamesList()) {
                if (liveness.getSilentDuration(sourceName).compareTo(timeout) >= 0) {
                    MoveReplica.Builder move =
                            MoveReplica.newBuilder().setPartitionId(partitionId).setSourceName(sourceName);
                    PartitionPlacement.listSubstitutes(topology, partitionId, sourceName).stream()
                            .filter(name -> !liveness.getHealthyDuration(name).isZero())
                            .findFirst()
                            .ifPresent(
                                    name -> moves.add(move.setTargetName(name).build()));
                }
            }
        }
        return moves;
    }

    /**
     * Selects no move while an earlier one is copying, and only one whose partition has a majority that misses the node too.
     *
     * @param statuses indexed by partition id; empty for a partition without a confirmed leader
     */
    Optional<MoveReplica> selectMove(List<Optional<PartitionStatus>> statuses) {
        if (IntStream.range(0, statuses.size())
                .anyMatch(id ->
                        statuses.get(id).filter(status -> isCopying(id, status)).isPresent())) {
            return Optional.empty();
        }
        return listMoves().stream()
                .filter(move -> statuses.get(move.getPartitionId())
                        .filter(status ->
                                getReplica(status, move.getSourceName()).getState()
                                        == ReplicaStatus.State.STATE_UNREACHABLE)
                        .isPresent())
                .findFirst();
    }

    /** A replica that cannot finish, because its node or disk has failed or a segment is lost everywhere, is not copying. */
    private boolean isCopying(int partitionId, PartitionStatus status) {
        long leaderMissingCount = getReplica(status, status.getLeaderName()).getMissingSegmentCount();
        return topology.getPartitions(partitionId).getNodeNamesList().stream()
                .filter(name -> !liveness.getHealthyDuration(name).isZero())
                .map(name -> getReplica(status, name))
                .filter(replica -> replica.getStorageProblem().isEmpty()
                        && replica.getLogProblem().isEmpty())
                .anyMatch(replica -> switch (replica.getState()) {
                    case STATE_UNREACHABLE, STATE_JOINING -> true;
                    case STATE_ACTIVE -> replica.getMissingSegmentCount() > leaderMissingCount;
                    default -> false;
                });
    }

    private static ReplicaStatus getReplica(PartitionStatus status, String nodeName) {
        return status.getReplicasList().stream()
                .filter(replica -> replica.getNodeName().equals(nodeName))
                .findFirst()
                .orElse(ReplicaStatus.getDefaultInstance());
    }
}
