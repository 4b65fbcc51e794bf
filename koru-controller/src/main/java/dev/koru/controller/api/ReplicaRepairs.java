package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.peer.NodeReplicas;
import dev.koru.controller.service.LocalObservation;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
        return Futures.collectResults(targets, target -> {
            LOG.warn(
                    "Token {} overrides the restart rule on node {}",
                    actor,
                    target.node().getName());
            return target.overrideRestartRule(nodes, topology).thenApply(ReplicaRepairs::requireAnswer);
        });
    }

    CompletableFuture<?> rejoinNode(String actor, String nodeName) {
        NodeReplicas target = getNode(nodeName);
        LOG.warn("Token {} orders node {} to discard its superseded logs", actor, nodeName);
        return target.rejoinGroups(nodes, topology, cluster).thenApply(ReplicaRepairs::requireAnswer);
    }

    /** Refuses the override if it could let a majority elect a leader whose log ends before {@code seen}. */
    private void checkLogsContain(Stamp seen, String witnessName) {
        List<String> outdatedNames = cluster.stream()
                .flatMap(node -> node.controller().stream())
                .filter(replica -> replica.getState() != ReplicaStatus.State.STATE_JOINING)
                .filter(replica -> Stamps.isOlder(
                        Stamp.newBuilder()
                                .setGeneration(replica.getGeneration())
                                .setEpoch(replica.getLastTerm())
                                .setIndex(replica.getLastIndex())
                                .build(),
                        seen))
                .map(ReplicaStatus::getNodeName)
                .toList();
        if (2L * outdatedNames.size()
                > topology.getNodesList().stream()
                        .filter(Topology.Node::getController)
                        .count()) {
            throw ApiException.conflict(
                    ("node %s has seen the decision at index %d of epoch %d, which the disks of %s lack."
                                    + " Start a controller that has it, or give it up with: koru cluster recover --controller")
                            .formatted(witnessName, seen.getIndex(), seen.getEpoch(), outdatedNames));
        }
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
