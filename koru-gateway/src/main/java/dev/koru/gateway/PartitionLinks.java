package dev.koru.gateway;

import dev.koru.cluster.SitePartitions;
import dev.koru.protocol.wire.Topology;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;

/** The links to all partitions, which follow splits. The control loop changes them, and any thread may read them. */
final class PartitionLinks {
    private final IntFunction<PartitionLink> factory;
    private final List<PartitionLink> links = new CopyOnWriteArrayList<>();
    private volatile int partitionCount;

    PartitionLinks(IntFunction<PartitionLink> factory) {
        this.factory = factory;
    }

    /** Does not read the inventory, from which a restore can remove the site of a spooled block. */
    PartitionLink getSiteLink(int siteId) {
        return links.get(getPartitionId(siteId));
    }

    int getPartitionId(int siteId) {
        return SitePartitions.getPartitionId(siteId, partitionCount);
    }

    boolean areAllHealthy(long nowMillis) {
        return links.stream().allMatch(link -> link.isHealthy(nowMillis));
    }

    void applyTopology(Topology topology, long generation, boolean periodDoubled) {
        for (int id = links.size(); id < topology.getPartitionsCount(); id++) {
            PartitionLink link = factory.apply(id);
            if (topology.getPartitions(id).hasParentId()) {
                link.inheritHealth(links.get(topology.getPartitions(id).getParentId()));
            }
            links.add(link);
        }
        int gatewayCount = (int) topology.getNodesList().stream()
                .filter(Topology.Node::getGateway)
                .count();
        links.forEach(link -> link.setGeneration(generation));
        partitionCount = topology.getPartitionsCount();
        links.forEach(link -> link.setClusterSize(gatewayCount, partitionCount, periodDoubled));
    }
}
