package dev.koru.simulator.deterministic;

import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.server.config.ClusterSpec;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Draws a cluster in three regions, and the distances between them and to the sites. */
final class VirtualRegions {
    static final List<String> NAMES = List.of("region-a", "region-b", "region-c");

    private static final double SITE_PACKET_LOSS = 0.005;

    private VirtualRegions() {}

    /** The first two ingest nodes share a region, so that a placement that ignores regions loses a majority with it. */
    static ClusterSpec drawSpec(Simulation simulation) {
        List<NodeSpec> nodes = new ArrayList<>();
        List<NodeRole> allRoles = List.of(NodeRole.values());
        if (simulation.getRandom().nextBoolean()) {
            List.of(0, 0, 1, 1, 2).forEach(region -> addNode(nodes, allRoles, NAMES.get(region)));
        } else {
            addNode(nodes, List.of(NodeRole.INGEST), NAMES.get(0));
            NAMES.forEach(region -> addNode(nodes, allRoles, region));
        }
        addNode(nodes, List.of(NodeRole.GATEWAY), simulation.choose(NAMES));
        return new ClusterSpec(nodes, simulation.getRandom().nextInt(1, 4));
    }

    /** Regions are 20 to 300 ms apart, and a site is 25 to 230 ms from each. */
    static void drawRoutes(Simulation simulation, List<InventoryRow> robots) {
        for (int first = 0; first < NAMES.size(); first++) {
            for (String second : NAMES.subList(0, first)) {
                simulation.getNetwork().setRoute(NAMES.get(first), second, drawRoundTrip(simulation, 20, 300), 0);
            }
        }
        robots.forEach(robot -> simulation.getNetwork().setLocation(robot.robotId(), robot.site()));
        for (String site : robots.stream().map(InventoryRow::site).distinct().toList()) {
            for (String region : NAMES) {
                simulation.getNetwork().setRoute(site, region, drawRoundTrip(simulation, 25, 230), SITE_PACKET_LOSS);
            }
        }
    }

    private static Duration drawRoundTrip(Simulation simulation, int minMillis, int maxMillis) {
        return Duration.ofMillis(simulation.getRandom().nextLong(minMillis, maxMillis + 1));
    }

    private static void addNode(List<NodeSpec> nodes, List<NodeRole> roles, String region) {
        nodes.add(VirtualCluster.createSpec(nodes.size(), roles).withRegion(region));
    }
}
