package dev.koru.controller.service;

import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.Topology;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** For how long each node has been silent or healthy. It adds up samples, so a pause of this process does not count. */
final class NodeLiveness {
    private Map<String, Duration> silentDurations = Map.of();
    private Map<String, Duration> healthyDurations = Map.of();

    void addSample(Topology topology, Map<String, NodeHeartbeat> recentHeartbeats, Duration period) {
        Map<String, Duration> silent = new HashMap<>();
        Map<String, Duration> healthy = new HashMap<>();
        for (Topology.Node node : topology.getNodesList()) {
            NodeHeartbeat heartbeat = recentHeartbeats.get(node.getName());
            if (heartbeat == null) {
                silent.put(node.getName(), getSilentDuration(node.getName()).plus(period));
            } else if (heartbeat.getDiskProblem().isEmpty()) {
                healthy.put(node.getName(), getHealthyDuration(node.getName()).plus(period));
            }
        }
        silentDurations = silent;
        healthyDurations = healthy;
    }

    Duration getSilentDuration(String nodeName) {
        return silentDurations.getOrDefault(nodeName, Duration.ZERO);
    }

    /** Returns for how long the node has sent heartbeats that report a working disk. */
    Duration getHealthyDuration(String nodeName) {
        return healthyDurations.getOrDefault(nodeName, Duration.ZERO);
    }
}
