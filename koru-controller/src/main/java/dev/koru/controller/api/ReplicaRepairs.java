package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.cluster.NodeDirectory;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.peer.NodeReplicas;
import dev.koru.controller.peer.UnassignedReplicas;
import dev.koru.controller.service.LocalObservation;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's orders to replicas that cannot continue by themselves. There may be no majority to save an audit record,
 * so each is recorded in this node's process log. Thread-safe.
 */
record ReplicaRepairs(NodeCaller nodes, Topology topology, List<NodeReplicas> cluster, LocalObservation local) {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepairs.class);

    /** Overrides the restart rule on {@code nodeName}, or on every node with a recovering replica if it is null. */
    CompletableFuture<?> overrideRestartRule(String actor, @Nullable String nodeName) {
        List<NodeReplicas> targets = nodeName != null
                ? List.of(getNode(nodeName))
                : cluster.stream()
                        .filter(node -> node.streamReplicas()
                                .anyMatch(replica -> replica.getState() == ReplicaStatus.State.STATE_RECOVERING))
                        .toList();
        local.heartbeats().forEach((witnessName, heartbeat) -> checkLogsContain(heartbeat.getViewStamp(), witnessName));
        Stamp witnessed = local.heartbeats().values().stream()
                .map(NodeHeartbeat::getViewStamp)
                .reduce(local.state().getStamp(), (first, second) -> Stamps.isOlder(first, second) ? second : first);
        return Futures.collectResults(targets, target -> {
            LOG.warn(
                    "Token {} overrides the restart rule on node {}",
                    actor,
                    target.node().getName());
            return target.overrideRestartRule(nodes, topology, witnessed).thenApply(ReplicaRepairs::requireAnswer);
        });
    }

    /** A partition that has halted on {@code nodeName} can have been recovered on a node to which it is not assigned. */
    CompletableFuture<?> rejoinNode(String actor, String nodeName, NodeDirectory directory) {
        NodeReplicas target = getNode(nodeName);
        return UnassignedReplicas.queryNodes(
                        nodes, directory, topology, local.heartbeats().keySet(), target.listSupersededPartitionIds())
                .thenCompose(unassigned -> {
                    List<NodeReplicas> replicas =
                            Stream.concat(cluster.stream(), unassigned.stream()).toList();
                    checkGenerationsKnown(target, target.isSuperseded(replicas));
                    LOG.warn("Token {} orders node {} to discard its superseded logs", actor, nodeName);
                    return target.rejoinGroups(nodes, topology, replicas);
                })
                .thenApply(ReplicaRepairs::requireAnswer);
    }

    /** Refuses the override unless a voter that answered has {@code seen}, and at most half of the voters lack it. */
    private void checkLogsContain(Stamp seen, String witnessName) {
        List<NodeReplicas> voters =
                cluster.stream().filter(NodeReplicas::hasVotingController).toList();
        List<String> outdatedNames = voters.stream()
                .filter(voter -> Stamps.isOlder(voter.getLastControllerStamp(), seen))
                .map(voter -> voter.node().getName())
                .toList();

        if (voters.isEmpty()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, "no voting controller has answered; see 'koru cluster status'");
        }
        if (outdatedNames.size() == voters.size()
                || 2 * outdatedNames.size()
                        > Math.max(voters.size(), local.log().getVoterNames().size())) {
            throw ApiException.conflict(
                    ("node %s has seen the decision at index %d of epoch %d, which the disks of %s lack."
                                    + " Start a controller that has it, or give it up with: koru cluster recover --controller")
                            .formatted(witnessName, seen.getIndex(), seen.getEpoch(), outdatedNames));
        }
    }

    /**
     * Refuses a rejoin that could miss the restored or recovered replica. A node that does not answer may be lost for good,
     * so it counts only if the order would otherwise have no effect.
     */
    private void checkGenerationsKnown(NodeReplicas target, boolean isSuperseded) {
        List<String> unknownNames = cluster.stream()
                .filter(node -> sharesGroup(target.node(), node.node()))
                .filter(node -> node.hasAnswered() ? isStarting(node) : !isSuperseded)
                .map(node -> node.node().getName())
                .toList();
        if (!unknownNames.isEmpty()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "nodes %s are starting or do not answer, so it is unknown which logs of node '%s' are superseded; start them and repeat the command"
                            .formatted(unknownNames, target.node().getName()));
        }
        if (!isSuperseded && target.hasSupersededReplica()) {
            throw ApiException.conflict(
                    "no node has the generation for which node '%s' has halted; see 'koru cluster status'"
                            .formatted(target.node().getName()));
        }
    }

    private boolean isStarting(NodeReplicas node) {
        return node.streamReplicas().anyMatch(ReplicaStatus::getLoading)
                || (node.partitions().isEmpty() && sharesPartition(node.node(), node.node()));
    }

    private boolean sharesGroup(Topology.Node first, Topology.Node second) {
        return (first.getController() && second.getController()) || sharesPartition(first, second);
    }

    private boolean sharesPartition(Topology.Node first, Topology.Node second) {
        return topology.getPartitionsList().stream()
                .anyMatch(partition ->
                        partition.getNodeNamesList().containsAll(List.of(first.getName(), second.getName())));
    }

    private NodeReplicas getNode(String nodeName) {
        return cluster.stream()
                .filter(candidate -> candidate.node().getName().equals(nodeName))
                .findFirst()
                .orElseThrow(() -> ApiException.notFound("node " + Validation.quote(nodeName) + " does not exist"));
    }

    private static NodeReplicas requireAnswer(NodeReplicas replicas) {
        if (!replicas.hasAnswered()) {
            throw new ApiException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "no replica on node '" + replicas.node().getName() + "' answered");
        }
        return replicas;
    }
}
