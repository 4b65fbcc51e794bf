package dev.koru.gateway;

import dev.koru.cluster.ClusterView;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.SiteCache;
import dev.koru.protocol.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The addresses that robots learn from the gateway. Thread-safe. */
final class AddressLists {
    /** The rate at which robots renew their certificates after a rotation, within a factor of 2. */
    private static final int RENEWALS_PER_SECOND = 100;

    private final ClusterAddresses commonList;

    private final Map<Integer, List<SiteCache>> cachesBySiteId;
    private final Map<Integer, ClusterAddresses> siteLists = new ConcurrentHashMap<>();

    AddressLists(ClusterView view, Map<Integer, List<SiteCache>> cachesBySiteId) {
        this.cachesBySiteId = cachesBySiteId;
        ClusterAddresses.Builder list = ClusterAddresses.newBuilder();
        if (view.settings().hasTrustChain()) {
            // The rounding keeps most imports from changing the list.
            list.setTrustVersion(view.settings().getTrustChain().getDocumentsCount())
                    .setRenewalWindowSeconds(
                            Integer.highestOneBit(view.fleet().getRobotNamesCount() / RENEWALS_PER_SECOND));
        }
        for (Topology.Node node : view.topology().getNodesList()) {
            ClusterAddresses.Address.Builder address = ClusterAddresses.Address.newBuilder()
                    .setName(node.getName())
                    .setHost(node.getHost())
                    .setBasePort(node.getBasePort())
                    .setRegion(node.getRegion());
            if (node.getGateway()) {
                list.addGateways(address);
            }
            if (node.getController()) {
                list.addControllers(address);
            }
        }
        commonList = assignId(list);
    }

    ClusterAddresses getList(int siteId) {
        List<SiteCache> caches = cachesBySiteId.get(siteId);
        return caches == null ? commonList : siteLists.computeIfAbsent(siteId, absent -> addCaches(caches));
    }

    int getGatewayCount() {
        return commonList.getGatewaysCount();
    }

    /** Returns the empty string if the gateway has no region, or is not listed. */
    String getRegion(String gatewayName) {
        for (ClusterAddresses.Address gateway : commonList.getGatewaysList()) {
            if (gateway.getName().equals(gatewayName)) {
                return gateway.getRegion();
            }
        }
        return "";
    }

    private ClusterAddresses addCaches(List<SiteCache> caches) {
        ClusterAddresses.Builder list = commonList.toBuilder();
        caches.forEach(cache -> list.addSiteCachesBuilder()
                .setName(cache.getRobotName())
                .setHost(cache.getHost())
                .setBasePort(cache.getBasePort())
                .setKeyDigest(cache.getKeyDigest()));
        return assignId(list);
    }

    private static ClusterAddresses assignId(ClusterAddresses.Builder list) {
        return list.setListId(ModelDigests.toModelId(ModelDigests.computeDigest(
                                list.clearListId().build().toByteArray()))
                        | 1)
                .build();
    }
}
