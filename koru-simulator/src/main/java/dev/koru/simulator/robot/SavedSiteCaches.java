package dev.koru.simulator.robot;

import dev.koru.agent.link.GatewaySource;
import dev.koru.agent.storage.DiskStorage;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.runtime.NodeAddress;
import java.io.IOException;
import java.util.List;

/** Has fixed gateways, and keeps the site's caches through a reboot as the daemon does. */
final class SavedSiteCaches implements GatewaySource {
    private final List<NodeAddress> gateways;
    private final DiskStorage storage;
    private List<ClusterAddresses.Address> caches;

    SavedSiteCaches(List<NodeAddress> gateways, DiskStorage storage) throws IOException {
        this.gateways = gateways;
        this.storage = storage;
        caches = storage.loadAddresses().getSiteCachesList();
    }

    @Override
    public List<NodeAddress> listConfiguredGateways() {
        return gateways;
    }

    @Override
    public void acceptAddresses(ClusterAddresses addresses) {
        if (!addresses.getSiteCachesList().equals(caches)) {
            caches = addresses.getSiteCachesList();
            storage.saveAddresses(addresses);
        }
    }

    @Override
    public List<ClusterAddresses.Address> listSiteCaches() {
        return caches;
    }
}
