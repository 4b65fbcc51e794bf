package dev.koru.controller.state;

import dev.koru.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Assigns partition replicas and preferred leaders evenly to the ingest nodes, and moves few replicas on a change. */
public final class PartitionPlacement {
    private static final int REPLICATION_FACTOR = 3;

    private final List<String> nodeNames;
    private final List<List<String>> partitions = new ArrayList<>();

    private PartitionPlacement(Topology topology) {
        nodeNames = topology.getNodesList().stream()
                .filter(Topology.Node::getIngest)
                .map(Topology.Node::getName)
                .toList();
        for (Topology.Partition partition : topology.getPartitionsList()) {
            List<String> replicas = new ArrayList<>(partition.getNodeNamesList());
            replicas.retainAll(nodeNames);
            partitions.add(replicas);
        }
    }

    /** Creates the topology of a new cluster. */
    public static Topology createTopology(List<Topology.Node> nodes, int partitionCount) {
        if (partitionCount < 1 || nodes.stream().noneMatch(Topology.Node::getIngest)) {
            throw new IllegalArgumentException(
                    "a cluster needs an ingest node and a positive partitionCount, which is " + partitionCount);
        }
        return rebalancePartitions(Topology.newBuilder()
                .addAllNodes(nodes)
                .addAllPartitions(Collections.nCopies(partitionCount, Topology.Partition.getDefaultInstance()))
                .build());
    }

    static Topology rebalancePartitions(Topology topology) {
        PartitionPlacement placement = new PartitionPlacement(topology);
        placement.addMissingReplicas();
        placement.balanceReplicas();
        placement.balanceLeaders();
        Topology.Builder balanced = topology.toBuilder();
        for (int id = 0; id < balanced.getPartitionsCount(); id++) {
            balanced.getPartitionsBuilder(id).clearNodeNames().addAllNodeNames(placement.partitions.get(id));
        }
        return balanced.build();
    }

    private void addMissingReplicas() {
        for (List<String> replicas : partitions) {
            List<String> candidates = sortNodesByLoad();
            candidates.removeAll(replicas);
            replicas.addAll(candidates.subList(
                    0, Math.min(candidates.size(), Math.max(0, REPLICATION_FACTOR - replicas.size()))));
        }
    }

    private void balanceReplicas() {
        while (true) {
            List<String> nodesByLoad = sortNodesByLoad();
            String target = nodesByLoad.get(0);
            String source = nodesByLoad.get(nodesByLoad.size() - 1);
            if (countReplicas(source) - countReplicas(target) <= 1) {
                return;
            }
            // Moving a follower avoids an election.
            List<String> moved = partitions.stream()
                    .filter(replicas -> !replicas.contains(target))
                    .max(Comparator.comparingInt(replicas -> replicas.indexOf(source)))
                    .orElseThrow();
            moved.set(moved.indexOf(source), target);
        }
    }

    private void balanceLeaders() {
        boolean changed = true;
        while (changed) {
            changed = false;
            for (List<String> replicas : partitions) {
                String candidate = Collections.min(replicas, Comparator.comparingLong(this::countLeaders));
                if (countLeaders(replicas.get(0)) - countLeaders(candidate) > 1) {
                    Collections.swap(replicas, 0, replicas.indexOf(candidate));
                    changed = true;
                }
            }
        }
    }

    private List<String> sortNodesByLoad() {
        Map<String, Long> loads =
                nodeNames.stream().collect(Collectors.toMap(Function.identity(), this::countReplicas));
        List<String> sorted = new ArrayList<>(nodeNames);
        sorted.sort(Comparator.comparingLong(name -> loads.getOrDefault(name, 0L)));
        return sorted;
    }

    private long countReplicas(String nodeName) {
        return partitions.stream()
                .filter(replicas -> replicas.contains(nodeName))
                .count();
    }

    private long countLeaders(String nodeName) {
        return partitions.stream()
                .filter(replicas -> replicas.get(0).equals(nodeName))
                .count();
    }
}
