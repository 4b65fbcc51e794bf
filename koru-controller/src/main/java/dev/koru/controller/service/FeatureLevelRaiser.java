package dev.koru.controller.service;

import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.peer.NodeReplicas;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Commands;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Raises the committed feature level once every node supports a higher one. Runs on the replica's event loop. */
public final class FeatureLevelRaiser {
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

    private final Replica replica;
    private final NodeService service;
    private final NodeCaller nodes;
    private CompletableFuture<?> attempt = CompletableFuture.allOf();

    private FeatureLevelRaiser(Replica replica, NodeService service, NodeCaller nodes) {
        this.replica = replica;
        this.service = service;
        this.nodes = nodes;
    }

    /** Thread-safe. */
    public static void start(Replica replica, NodeService service, NodeCaller nodes) {
        replica.getEventLoop()
                .scheduleRepeating(CHECK_PERIOD, new FeatureLevelRaiser(replica, service, nodes)::checkLevels);
    }

    private void checkLevels() {
        if (!replica.canAppend() || !attempt.isDone()) {
            return;
        }
        if (getCommittedLevel() < FeatureLevels.MIN_WRITTEN) {
            // A node of an older release halts at this entry, with a request to upgrade it.
            attempt = raiseLevel(FeatureLevels.MIN_WRITTEN);
        } else if (getCommittedLevel() < FeatureLevels.MAX_SUPPORTED) {
            attempt = NodeReplicas.queryNodes(nodes, replica.getState().getTopology())
                    .thenComposeAsync(cluster -> raiseLevel(findCommonLevel(cluster)), replica.getEventLoop());
        }
    }

    /** Returns 0 if a node is unreachable, or if a removed node, whose level is unknown, may still hold a log. */
    private int findCommonLevel(List<NodeReplicas> cluster) {
        if (!hasOnlyListedMembers(cluster)) {
            return 0;
        }
        Map<String, NodeHeartbeat> heartbeats = service.getRecentHeartbeats();
        return cluster.stream()
                .mapToInt(node -> node.node().getController()
                        ? node.controller()
                                .map(ReplicaStatus::getMaxFeatureLevel)
                                .orElse(0)
                        : heartbeats
                                .getOrDefault(node.node().getName(), NodeHeartbeat.getDefaultInstance())
                                .getMaxFeatureLevel())
                .min()
                .orElse(0);
    }

    private boolean hasOnlyListedMembers(List<NodeReplicas> cluster) {
        Set<String> listedNames =
                cluster.stream().map(node -> node.node().getName()).collect(Collectors.toSet());
        Stream<List<String>> partitionMembers = IntStream.range(
                        0, replica.getState().getTopology().getPartitionsCount())
                .mapToObj(partitionId -> cluster.stream()
                        .map(node -> node.partitions().getOrDefault(partitionId, ReplicaStatus.getDefaultInstance()))
                        .flatMap(status -> status.getMemberNamesList().stream())
                        .toList());
        // A replica that waits to be added knows no members.
        return partitionMembers.allMatch(names -> !names.isEmpty() && listedNames.containsAll(names))
                && replica.getLogStatus().members().stream()
                        .allMatch(member -> listedNames.contains(member.nodeName()));
    }

    private CompletableFuture<ControllerState> raiseLevel(int level) {
        return level > getCommittedLevel()
                ? replica.propose(Commands.createUpgrade(level))
                : CompletableFuture.completedFuture(replica.getState());
    }

    private int getCommittedLevel() {
        return FeatureLevels.getCommittedLevel(replica.getState().getSettings());
    }
}
