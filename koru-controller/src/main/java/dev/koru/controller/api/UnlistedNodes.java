package dev.koru.controller.api;

import dev.koru.api.json.Json;
import dev.koru.controller.proto.AuditRecord;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.service.LocalObservation;
import dev.koru.controller.state.AuditLog;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.Topology;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The running nodes that the cluster neither lists nor has removed or rebuilt, because they joined after a restored backup. */
record UnlistedNodes(Topology topology, List<Topology.Node> nodes) {
    private static final Set<String> REMOVAL_ACTIONS = Set.of("node.remove", "node.replace");

    static UnlistedNodes findNodes(Topology topology, LocalObservation local) {
        if (local.heartbeats().values().stream()
                .anyMatch(heartbeat -> heartbeat.getViewStamp().getGeneration()
                        > local.state().getStamp().getGeneration())) {
            // Only the later generation's state shows which nodes it has removed or rebuilt.
            return new UnlistedNodes(topology, List.of());
        }
        return new UnlistedNodes(
                topology,
                local.heartbeats().values().stream()
                        .filter(NodeHeartbeat::hasUnlistedNode)
                        .map(NodeHeartbeat::getUnlistedNode)
                        .filter(node -> topology.getNodesList().stream()
                                .noneMatch(listed -> listed.getName().equals(node.getName())))
                        .filter(node -> !wasRemoved(local.state(), node.getName())
                                && !local.state().getFormerNodesList().contains(node))
                        .toList());
    }

    /** Returns whether an unlisted node runs at the address of {@code listed}. */
    boolean isReplaced(Topology.Node listed) {
        return nodes.stream().anyMatch(node -> hasSameAddress(node, listed));
    }

    List<String> listWarnings() {
        return nodes.stream().map(this::formatWarning).toList();
    }

    private String formatWarning(Topology.Node node) {
        String action = topology.getNodesList().stream()
                .filter(listed -> hasSameAddress(node, listed))
                .findFirst()
                .map(listed -> "replace " + listed.getName())
                .orElse("add");
        String roles =
                NodeSpecs.toSpec(node).roles().stream().map(Json::formatEnum).collect(Collectors.joining(","));
        return ("Node %1$s runs, but the cluster does not list it, as after the restore of an earlier backup."
                        + " Stop it, or run: koru node %2$s %1$s --host %3$s --base-port %4$d --roles %5$s%6$s")
                .formatted(
                        node.getName(),
                        action,
                        node.getHost(),
                        node.getBasePort(),
                        roles,
                        node.getRegion().isEmpty() ? "" : " --region " + node.getRegion());
    }

    private static boolean wasRemoved(ControllerState state, String nodeName) {
        return AuditLog.streamRecords(state)
                .map(AuditRecord::getOperation)
                .anyMatch(operation -> REMOVAL_ACTIONS.contains(operation.getAction())
                        && operation.getTarget().equals(nodeName));
    }

    private static boolean hasSameAddress(Topology.Node first, Topology.Node second) {
        return first.getHost().equals(second.getHost()) && first.getBasePort() == second.getBasePort();
    }
}
