package dev.koru.agent.link;

import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.runtime.NodeAddress;
import java.util.List;

/** Knows the addresses of the gateways. Called on the agent's event loop. */
@FunctionalInterface
public interface GatewaySource {
    /** Returns the addresses from the robot's configuration, of which there is at least one. */
    List<NodeAddress> listConfiguredGateways();

    /** Returns further addresses, which the robot may be unable to reach. */
    default List<NodeAddress> listDiscoveredGateways() {
        return List.of();
    }

    default void acceptAddresses(ClusterAddresses addresses) {}

    /** Returns the caches of the last accepted addresses, which may be from an earlier run. */
    default List<ClusterAddresses.Address> listSiteCaches() {
        return List.of();
    }

    /** {@code onChange} must run after each change of a list. */
    default void start(Runnable onChange) {}
}
