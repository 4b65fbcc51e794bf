package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Checks of the nodes' regions. */
public final class Regions {
    private Regions() {}

    /**
     * Throws {@link ApiException} unless all of {@code nodes} have a region, or none has. The first node with a region
     * would otherwise get a replica of every partition. It also refuses two spellings of one region, which could get a
     * group's majority without a warning.
     */
    public static void checkRegions(List<Topology.Node> nodes) {
        Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (Topology.Node node : nodes) {
            String spelling = spellings.computeIfAbsent(node.getRegion(), region -> region);
            if (!spelling.equals(node.getRegion())) {
                throw ApiException.invalid("the regions '%s' and '%s' differ only in case; use one spelling"
                        .formatted(spelling, node.getRegion()));
            }
        }
        List<String> omittedNames =
                listNodeNames(nodes, node -> node.getRegion().isEmpty());
        if (!omittedNames.isEmpty() && omittedNames.size() < nodes.size()) {
            throw ApiException.invalid("either every node has a region or none has, but these would lack one: "
                    + String.join(", ", omittedNames) + ". 'koru node set-regions' gives all nodes theirs at once");
        }
    }

    /** Returns a warning for each region whose loss would stop a group of replicas, or all gateways. */
    public static List<String> listWarnings(Topology topology) {
        List<String> warnings = new ArrayList<>();
        List<String> regions = topology.getNodesList().stream()
                .map(Topology.Node::getRegion)
                .filter(region -> !region.isEmpty())
                .distinct()
                .sorted()
                .toList();
        for (String region : regions) {
            List<String> stopped = listStoppedServices(topology, region);
            if (!stopped.isEmpty()) {
                warnings.add(
                        "The loss of region %s would stop %s. To spread each role over three regions, run: koru node add"
                                .formatted(region, String.join(" and ", stopped)));
            }
        }
        return warnings;
    }

    private static List<String> listStoppedServices(Topology topology, String region) {
        List<Topology.Node> nodes = topology.getNodesList();
        List<String> lostNames = listNodeNames(nodes, node -> node.getRegion().equals(region));
        List<String> stopped = new ArrayList<>();
        if (losesMajority(listNodeNames(nodes, Topology.Node::getController), lostNames)) {
            stopped.add("the controllers");
        }
        List<Integer> partitionIds = IntStream.range(0, topology.getPartitionsCount())
                .filter(id -> losesMajority(topology.getPartitions(id).getNodeNamesList(), lostNames))
                .boxed()
                .toList();
        if (!partitionIds.isEmpty()) {
            stopped.add("partitions " + partitionIds);
        }
        if (lostNames.containsAll(listNodeNames(nodes, Topology.Node::getGateway))) {
            stopped.add("every gateway");
        }
        return stopped;
    }

    private static boolean losesMajority(List<String> memberNames, List<String> lostNames) {
        return 2 * memberNames.stream().filter(lostNames::contains).count() >= memberNames.size();
    }

    private static List<String> listNodeNames(List<Topology.Node> nodes, Predicate<Topology.Node> filter) {
        return nodes.stream().filter(filter).map(Topology.Node::getName).toList();
    }
}
