package dev.koru.api.cluster;

import dev.koru.api.Validation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * New regions of existing nodes. Afterwards every node must have a region, or none.
 *
 * @param nodes the nodes to change; the others keep their regions
 */
public record RegionAssignment(List<NodeRegion> nodes) {
    /**
     * The region of one node.
     *
     * @param name the node's name
     * @param region empty to remove it
     */
    public record NodeRegion(String name, String region) {
        public NodeRegion {
            Validation.requireName("name", name);
            if (!region.isEmpty()) {
                Validation.requireName("region", region);
            }
        }
    }

    public RegionAssignment {
        Validation.require(!nodes.isEmpty(), "nodes must not be empty");
        indexRegions(nodes);
    }

    public Map<String, String> toRegionsByNode() {
        return indexRegions(nodes);
    }

    private static Map<String, String> indexRegions(List<NodeRegion> nodes) {
        Map<String, String> regions = new TreeMap<>();
        for (NodeRegion node : nodes) {
            Validation.require(
                    regions.put(node.name(), node.region()) == null,
                    "node " + Validation.quote(node.name()) + " is listed twice");
        }
        return regions;
    }
}
