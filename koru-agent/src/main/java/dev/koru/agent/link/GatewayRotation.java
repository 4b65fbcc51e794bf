package dev.koru.agent.link;

import dev.koru.runtime.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The order in which one robot tries the gateways. Rendezvous hashing spreads a fleet evenly, and moves few robots when
 * a gateway is added. Every second address is a configured one, because a robot behind a load balancer reaches no other.
 */
final class GatewayRotation {
    private final long seed;
    private final List<NodeAddress> addresses = new ArrayList<>();
    private int distinctCount;
    private int nextIndex;

    GatewayRotation(long seed) {
        this.seed = seed;
    }

    void updateAddresses(GatewaySource source) {
        Comparator<NodeAddress> order = Comparator.comparingLong(address ->
                new SplittableRandom(seed + address.host().hashCode() * 65_537L + address.basePort()).nextLong());
        List<NodeAddress> configured =
                source.listConfiguredGateways().stream().sorted(order).toList();
        List<NodeAddress> discovered = source.listDiscoveredGateways().stream()
                .filter(address -> !configured.contains(address))
                .toList();
        addresses.clear();
        int insertedCount = 0;
        for (NodeAddress address : Stream.concat(configured.stream(), discovered.stream())
                .sorted(order)
                .toList()) {
            addresses.add(address);
            if (discovered.contains(address)) {
                addresses.add(configured.get(insertedCount++ % configured.size()));
            }
        }
        distinctCount = Set.copyOf(addresses).size();
    }

    int getAddressCount() {
        return distinctCount;
    }

    Set<NodeAddress> findAddresses(Predicate<NodeAddress> filter) {
        return addresses.stream().filter(filter).collect(Collectors.toSet());
    }

    /** Returns the robot's first choice among the addresses that match {@code filter}. */
    Optional<NodeAddress> findFirstAddress(Predicate<NodeAddress> filter) {
        return addresses.stream().filter(filter).findFirst();
    }

    /** Makes {@code address} the last one to be tried. */
    void continueAfter(NodeAddress address) {
        nextIndex = addresses.indexOf(address) + 1;
    }

    Optional<NodeAddress> takeNextAddress(Predicate<NodeAddress> filter) {
        for (int step = 0; step < addresses.size(); step++) {
            nextIndex %= addresses.size();
            NodeAddress address = addresses.get(nextIndex++);
            if (filter.test(address)) {
                return Optional.of(address);
            }
        }
        return Optional.empty();
    }
}
