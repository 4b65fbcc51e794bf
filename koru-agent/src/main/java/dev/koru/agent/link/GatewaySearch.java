package dev.koru.agent.link;

import dev.koru.runtime.EventLoop;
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
    /** A cluster with more gateways has large failure domains, so a few dials find a healthy one. The later ones slow down. */
    private static final int FULL_RATE_DIAL_COUNT = 4;

    private static final int MAX_PERIOD_DOUBLINGS = 3;

    private final EventLoop eventLoop;
    private final GatewayRotation rotation;
    private final Set<NodeAddress> remainingAddresses = new HashSet<>();
    private int passCount;
    private boolean throttled;
    private int passDialCount;
    private long dialPeriodMillis;
    private long periodStartMillis;

    GatewaySearch(EventLoop eventLoop, GatewayRotation rotation) {
        this.eventLoop = eventLoop;
        this.rotation = rotation;
    }

    void reset() {
        remainingAddresses.clear();
        passCount = 0;
        passDialCount = 0;
        periodStartMillis = eventLoop.getTimeMillis();
    }

    /** Records the retry time of the degraded gateway. */
    void setDialPeriodMillis(long periodMillis) {
        dialPeriodMillis = periodMillis;
    }

    long getNextDialTimeMillis() {
        int doublingCount = remainingAddresses.isEmpty() ? 0 : Math.max(0, passDialCount + 1 - FULL_RATE_DIAL_COUNT);
        return periodStartMillis + (dialPeriodMillis << Math.min(MAX_PERIOD_DOUBLINGS, doublingCount));
    }

    /** Returns true if the next attempt needs no backoff. */
    boolean isPassInProgress() {
        return !remainingAddresses.isEmpty() && !throttled;
    }

    void recordResponse(boolean quiet) {
        throttled = passCount > 1 && !quiet;
    }

    /** Continues the pass with an address that matches {@code filter}, or starts the next pass. Those that match {@code priority} come first. */
    Optional<NodeAddress> takeNextAddress(Predicate<NodeAddress> filter, Predicate<NodeAddress> priority) {
        Set<NodeAddress> candidates = rotation.findAddresses(filter);
        remainingAddresses.retainAll(candidates);
        if (remainingAddresses.isEmpty()) {
            remainingAddresses.addAll(candidates);
            passCount++;
            passDialCount = 0;
        }
        passDialCount++;
        periodStartMillis = eventLoop.getTimeMillis();
        throttled = false;
        Optional<NodeAddress> address = rotation.takeNextAddress(priority.and(remainingAddresses::contains))
                .or(() -> rotation.takeNextAddress(remainingAddresses::contains));
        address.ifPresent(remainingAddresses::remove);
        return address;
    }
}
