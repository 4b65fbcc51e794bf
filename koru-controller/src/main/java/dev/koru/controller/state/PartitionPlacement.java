package dev.koru.controller.state;

import dev.koru.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Assigns the replicas of each partition to as many regions as possible. Within that constraint it spreads replicas and
 * preferred leaders evenly over the ingest nodes, and moves few replicas on a change.
 */
public final class PartitionPlacement {
    private static final int REPLICATION_FACTOR = 3;

    /** In the order of the topology, which breaks ties. */
    private final Map<String, String> regionsByNode = new LinkedHashMap<>();

    private final Set<String> evacuatedNames;
    private final List<List<String>> partitions = new ArrayList<>();

    private PartitionPlacement(Topology topology) {
        topology.getNodesList().stream()
                .filter(Topology.Node::getIngest)
                .forEach(node -> regionsByNode.put(node.getName(), node.getRegion()));
        evacuatedNames = Set.copyOf(topology.getEvacuatedNodeNamesList());
        for (Topology.Partition partition : topology.getPartitionsList()) {
            List<String> replicas = new ArrayList<>(partition.getNodeNamesList());
            replicas.retainAll(regionsByNode.keySet());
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

    /** Lists the nodes that may take over a partition's replica from {@code nodeName}, the least loaded first. */
    public static List<String> listSubstitutes(Topology topology, int partitionId, String nodeName) {
        PartitionPlacement placement = new PartitionPlacement(topology);
        return placement.sortNodesByLoad().stream()
                .filter(name -> placement.getRegion(name).equals(placement.getRegion(nodeName))
                        && !placement.evacuatedNames.contains(name)
                        && !placement.partitions.get(partitionId).contains(name))
                .toList();
    }

    static Topology rebalancePartitions(Topology topology) {
        PartitionPlacement placement = new PartitionPlacement(topology);
        placement.addMissingReplicas();
        placement.partitions.forEach(placement::spreadOverRegions);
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
            while (replicas.size() < Math.min(REPLICATION_FACTOR, regionsByNode.size())) {
                replicas.add(selectNode(replicas));
            }
        }
    }

    /** Keeps the first replica of each region, and so the preferred leader, through which clients reach the group. */
    private void spreadOverRegions(List<String> replicas) {
        for (int index = replicas.size() - 1; index > 0; index--) {
            String candidate = selectNode(replicas, replicas.get(index));
            if (countRegions(replaceReplica(replicas, replicas.get(index), candidate)) > countRegions(replicas)) {
                replicas.set(index, candidate);
            }
        }
    }

    private String selectNode(List<String> replicas) {
        return selectNode(replicas, "");
    }

    /** Returns the best node to join {@code replicas}, or {@code fallbackName} if every node has one of them. */
    private String selectNode(List<String> replicas, String fallbackName) {
        return sortNodesByLoad().stream()
                .filter(name -> !replicas.contains(name))
                .min(Comparator.<String, Boolean>comparing(evacuatedNames::contains)
                        .thenComparingLong(name -> replicas.stream()
                                .filter(replica -> getRegion(replica).equals(getRegion(name)))
                                .count()))
                .orElse(fallbackName);
    }

    private void balanceReplicas() {
        boolean moved = true;
        while (moved) {
            moved = tryMoveReplica();
        }
    }

    private boolean tryMoveReplica() {
        Map<String, Long> loads = countReplicas();
        List<String> nodesByLoad = sortNodesByLoad();
        for (String target : Lists.removeMatches(nodesByLoad, evacuatedNames::contains)) {
            for (int index = nodesByLoad.size() - 1; index >= 0; index--) {
                String source = nodesByLoad.get(index);
                if (loads.getOrDefault(source, 0L) - loads.getOrDefault(target, 0L) <= 1) {
                    break;
                }
                Optional<List<String>> movable = findMovablePartition(source, target);
                if (movable.isPresent()) {
                    Collections.replaceAll(movable.get(), source, target);
                    return true;
                }
            }
        }
        return false;
    }

    /** Prefers a partition that {@code source} follows, which avoids an election. */
    private Optional<List<String>> findMovablePartition(String source, String target) {
        return partitions.stream()
                .filter(replicas -> replicas.contains(source)
                        && !replicas.contains(target)
                        && countRegions(replaceReplica(replicas, source, target)) >= countRegions(replicas))
                .max(Comparator.comparingInt(replicas -> replicas.indexOf(source)));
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

    private static List<String> replaceReplica(List<String> replicas, String source, String target) {
        return replicas.stream()
                .map(name -> name.equals(source) ? target : name)
                .toList();
    }

    private String getRegion(String nodeName) {
        return regionsByNode.getOrDefault(nodeName, "");
    }

    private long countRegions(List<String> replicas) {
        return replicas.stream().map(this::getRegion).distinct().count();
    }

    private List<String> sortNodesByLoad() {
        Map<String, Long> loads = countReplicas();
        List<String> sorted = new ArrayList<>(regionsByNode.keySet());
        sorted.sort(Comparator.comparingLong(name -> loads.getOrDefault(name, 0L)));
        return sorted;
    }

    /** Omits the nodes without replicas. */
    private Map<String, Long> countReplicas() {
        return partitions.stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    private long countLeaders(String nodeName) {
        return partitions.stream()
                .filter(replicas -> replicas.get(0).equals(nodeName))
                .count();
    }
}
