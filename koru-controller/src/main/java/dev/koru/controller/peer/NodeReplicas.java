package dev.koru.controller.peer;

import dev.koru.cluster.NodeDirectory;
import dev.koru.consensus.LogStatus;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.RejoinOrder;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.ReplicaStatusQuery;
import dev.koru.protocol.wire.RestartRuleOverride;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * What the replicas of one node report about themselves.
 *
 * @param controller empty if the node has no controller replica or did not answer
 * @param partitions the responses of the partition replicas that answered, by partition id
 */
public record NodeReplicas(
        Topology.Node node, Optional<ReplicaStatus> controller, Map<Integer, ReplicaStatus> partitions) {
    /** Asks every replica of every node for its status. */
    public static CompletableFuture<List<NodeReplicas>> queryNodes(NodeCaller nodes, Topology topology) {
        ReplicaStatusQuery query = ReplicaStatusQuery.getDefaultInstance();
        return Futures.collectResults(
                topology.getNodesList(),
                node -> sendRequests(
                        nodes,
                        topology,
                        node,
                        ControllerRequest.newBuilder().setReplicaStatusQuery(query),
                        partitionId -> IngestRequest.newBuilder().setReplicaStatusQuery(query)));
    }

    /**
     * Returns {@code topology} with the removed nodes that are still members of a group, if {@code directory} knows them.
     *
     * @param controllerNames the members of the controllers' group
     */
    public static Topology addRemovedMembers(
            Topology topology, List<NodeReplicas> cluster, List<String> controllerNames, NodeDirectory directory) {
        Topology.Builder extended = topology.toBuilder();
        Set<String> names = new TreeSet<>(controllerNames);
        for (int partitionId : PartitionCaller.listPartitionIds(topology)) {
            Set<String> members =
                    new TreeSet<>(topology.getPartitions(partitionId).getNodeNamesList());
            cluster.forEach(node ->
                    node.findPartition(partitionId).ifPresent(replica -> members.addAll(replica.getMemberNamesList())));
            extended.getPartitionsBuilder(partitionId).clearNodeNames().addAllNodeNames(members);
            names.addAll(members);
        }
        topology.getNodesList().forEach(node -> names.remove(node.getName()));
        names.forEach(name -> directory.findNode(name).ifPresent(extended::addNodes));
        return extended.build();
    }

    public CompletableFuture<NodeReplicas> overrideRestartRule(NodeCaller nodes, Topology topology, Stamp witnessed) {
        RestartRuleOverride order =
                RestartRuleOverride.newBuilder().setWitnessedStamp(witnessed).build();
        return sendRequests(
                nodes,
                topology,
                node,
                ControllerRequest.newBuilder().setRestartRuleOverride(order),
                partitionId -> IngestRequest.newBuilder().setRestartRuleOverride(order));
    }

    /** Makes each replica discard its log if a replica of the same group in {@code cluster} has a later generation. */
    public CompletableFuture<NodeReplicas> rejoinGroups(
            NodeCaller nodes, Topology topology, List<NodeReplicas> cluster) {
        return sendRequests(
                nodes,
                topology,
                node,
                ControllerRequest.newBuilder().setRejoinOrder(createRejoinOrder(cluster, NodeReplicas::controller)),
                partitionId -> IngestRequest.newBuilder()
                        .setRejoinOrder(createRejoinOrder(cluster, other -> other.findPartition(partitionId))));
    }

    /** Returns whether {@link #rejoinGroups} would discard a log. */
    public boolean isSuperseded(List<NodeReplicas> cluster) {
        return isSuperseded(cluster, NodeReplicas::controller)
                || partitions.keySet().stream()
                        .anyMatch(partitionId -> isSuperseded(cluster, other -> other.findPartition(partitionId)));
    }

    private boolean isSuperseded(List<NodeReplicas> cluster, Function<NodeReplicas, Optional<ReplicaStatus>> group) {
        long generation = group.apply(this).map(ReplicaStatus::getGeneration).orElse(0L);
        return generation != 0 && generation < createRejoinOrder(cluster, group).getGeneration();
    }

    private Optional<ReplicaStatus> findPartition(int partitionId) {
        return Optional.ofNullable(partitions.get(partitionId));
    }

    private static RejoinOrder createRejoinOrder(
            List<NodeReplicas> cluster, Function<NodeReplicas, Optional<ReplicaStatus>> group) {
        return RejoinOrder.newBuilder()
                .setGeneration(cluster.stream()
                        .flatMap(other -> group.apply(other).stream())
                        .mapToLong(ReplicaStatus::getGeneration)
                        .max()
                        .orElse(0))
                .build();
    }

    private static CompletableFuture<NodeReplicas> sendRequests(
            NodeCaller nodes,
            Topology topology,
            Topology.Node node,
            ControllerRequest.Builder controllerRequest,
            IntFunction<IngestRequest.Builder> ingestRequest) {
        List<IngestRequest> ingestRequests = PartitionCaller.listPartitionIds(topology).stream()
                .filter(partitionId ->
                        topology.getPartitions(partitionId).getNodeNamesList().contains(node.getName()))
                .map(partitionId -> ingestRequest
                        .apply(partitionId)
                        .setPartitionId(partitionId)
                        .build())
                .toList();
        return nodes.sendRequests(
                        node.getName(),
                        Services.CONTROLLER,
                        node.getController() ? List.of(controllerRequest.build()) : List.of())
                .thenCombine(
                        nodes.sendRequests(node.getName(), Services.INGEST, ingestRequests),
                        (controllerResponses, ingestResponses) -> new NodeReplicas(
                                node,
                                controllerResponses.stream()
                                        .map(ControllerResponse::getReplicaStatus)
                                        .findFirst(),
                                indexByPartition(ingestRequests, ingestResponses)));
    }

    /** Returns whether a replica has halted for a later generation, which may be unreachable or lost by now. */
    public boolean hasSupersededReplica() {
        return streamReplicas().anyMatch(NodeReplicas::hasHaltedAsSuperseded);
    }

    public List<Integer> listSupersededPartitionIds() {
        return partitions.entrySet().stream()
                .filter(entry -> hasHaltedAsSuperseded(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static boolean hasHaltedAsSuperseded(ReplicaStatus replica) {
        return replica.getHaltReason().startsWith(LogStatus.SUPERSEDED_REASON);
    }

    /** Returns whether the controller replica is a voter that has answered. */
    public boolean hasVotingController() {
        return controller
                .map(ReplicaStatus::getState)
                .filter(state ->
                        state == ReplicaStatus.State.STATE_ACTIVE || state == ReplicaStatus.State.STATE_RECOVERING)
                .isPresent();
    }

    /** Returns the position of the last entry in the controller's log, or zero if it has not answered. */
    public Stamp getLastControllerStamp() {
        ReplicaStatus replica = controller.orElse(ReplicaStatus.getDefaultInstance());
        return Stamp.newBuilder()
                .setGeneration(replica.getGeneration())
                .setEpoch(replica.getLastTerm())
                .setIndex(replica.getLastIndex())
                .build();
    }

    public boolean hasAnswered() {
        return controller.isPresent() || !partitions.isEmpty();
    }

    public Stream<ReplicaStatus> streamReplicas() {
        return Stream.concat(controller.stream(), partitions.values().stream());
    }

    private static Map<Integer, ReplicaStatus> indexByPartition(
            List<IngestRequest> requests, List<IngestResponse> responses) {
        Map<Integer, ReplicaStatus> statuses = new TreeMap<>();
        for (int index = 0; index < responses.size(); index++) {
            if (responses.get(index).hasReplicaStatus()) {
                statuses.put(
                        requests.get(index).getPartitionId(),
                        responses.get(index).getReplicaStatus());
            }
        }
        return statuses;
    }
}
