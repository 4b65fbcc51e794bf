package dev.koru.agent.link;

import dev.koru.runtime.NodeAddress;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The passes over all addresses with which a robot looks for a healthy gateway while its own is degraded. The robot backs off
 * only between passes. After the first pass it also does after a busy gateway, so that a fleet whose cluster has no majority
 * does not saturate the gateways with handshakes.
 */
final class GatewaySearch {
    private final GatewayRotation rotation;
    private final Set<NodeAddress> remainingAddresses = new HashSet<>();
    private int passCount;
    private boolean throttled;

    GatewaySearch(GatewayRotation rotation) {
        this.rotation = rotation;
    }

    void reset() {
        remainingAddresses.clear();
        passCount = 0;
    }

    /** Returns true if the next attempt needs no backoff. */
    boolean isPassInProgress() {
        return !remainingAddresses.isEmpty() && !throttled;
    }

    void recordResponse(boolean quiet) {
        throttled = passCount > 1 && !quiet;
    }

    /** Continues the pass with an address that matches {@code filter}, or starts the next pass. */
    Optional<NodeAddress> takeNextAddress(Predicate<NodeAddress> filter) {
        Set<NodeAddress> candidates = rotation.findAddresses(filter);
        remainingAddresses.retainAll(candidates);
        if (remainingAddresses.isEmpty()) {
            remainingAddresses.addAll(candidates);
            passCount++;
        }
        throttled = false;
        Optional<NodeAddress> address = rotation.takeNextAddress(remainingAddresses::contains);
        address.ifPresent(remainingAddresses::remove);
        return address;
    }
}
