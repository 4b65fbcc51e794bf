package dev.koru.simulator.fault;

import dev.koru.api.cluster.NodeRole;
import dev.koru.server.local.LocalCluster;
import dev.koru.server.local.LocalNode;
import dev.koru.simulator.cluster.ClusterProbe;
import dev.koru.simulator.scenario.Action;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the target of a fault from the last known leaders. Thread-safe. */
record TargetSelector(LocalCluster cluster, ClusterProbe probe) {
    List<LocalNode> selectNodes(Action.Target target, @Nullable String region, RandomGenerator random)
            throws IOException {
        List<LocalNode> nodes = new ArrayList<>(cluster.listNodes());
        Collections.rotate(nodes, random.nextInt(nodes.size()));
        Stream<LocalNode> followersFirst = nodes.stream().sorted(Comparator.comparing(this::isLeader));
        return switch (target) {
            case LEADER -> followersFirst.filter(this::isLeader).toList();
            case FOLLOWER ->
                followersFirst.filter(TargetSelector::isController).limit(1).toList();
            case MAJORITY ->
                followersFirst
                        .filter(TargetSelector::isController)
                        .limit((listControllerNames(nodes).size() + 1) / 2)
                        .toList();
            case INGEST ->
                followersFirst
                        .filter(node -> probe.isPartitionLeader(node.spec().name()))
                        .limit(1)
                        .toList();
            case GATEWAY ->
                followersFirst
                        .filter(node -> node.spec().roles().contains(NodeRole.GATEWAY))
                        .sorted(Comparator.comparingInt(
                                node -> node.spec().roles().size()))
                        .limit(1)
                        .toList();
            case INGEST_MAJORITY -> {
                List<String> replicas = probe.listReplicaNames(0);
                List<String> names = replicas.subList(0, Math.min(replicas.size(), replicas.size() / 2 + 1));
                yield followersFirst
                        .filter(node -> names.contains(node.spec().name()))
                        .toList();
            }
            case ALL_INGEST ->
                followersFirst
                        .filter(node -> node.spec().roles().contains(NodeRole.INGEST))
                        .toList();
            case REGION ->
                selectRegion(
                        nodes, region != null ? region : nodes.get(0).spec().region());
            case LEADER_REGION -> selectRegion(nodes, findRegion(nodes, probe.getLeaderName()));
            case INGEST_REGION ->
                selectRegion(nodes, findRegion(nodes, probe.listReplicaNames(0).get(0)));
            case ANY -> nodes.subList(0, 1);
            case ALL -> nodes;
        };
    }

    boolean isLeader(LocalNode node) {
        return node.spec().name().equals(probe.getLeaderName());
    }

    private static boolean isController(LocalNode node) {
        return node.spec().roles().contains(NodeRole.CONTROLLER);
    }

    static List<String> listControllerNames(List<LocalNode> nodes) {
        return nodes.stream()
                .filter(TargetSelector::isController)
                .map(node -> node.spec().name())
                .toList();
    }

    private static @Nullable String findRegion(List<LocalNode> nodes, String nodeName) {
        return nodes.stream()
                .filter(node -> node.spec().name().equals(nodeName))
                .findFirst()
                .map(node -> node.spec().region())
                .orElse(null);
    }

    private static List<LocalNode> selectRegion(List<LocalNode> nodes, @Nullable String region) {
        return nodes.stream()
                .filter(node -> Objects.equals(node.spec().region(), region))
                .toList();
    }
}
