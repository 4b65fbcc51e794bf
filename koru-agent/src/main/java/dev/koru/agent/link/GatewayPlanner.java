package dev.koru.agent.link;

import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Selects a robot's gateways: the active one is its first choice in the nearest region, and the standby is in another region.
 * The standby connection visits each region once to measure it. See journal/regional-link.md. Confined to the agent's event loop.
 */
final class GatewayPlanner {
    private static final long SAMPLE_PERIOD_MILLIS = 500;

    /** One late answer moves a robot to its standby. It returns after this time, which bounds the rate of flapping. */
    private static final long RETURN_DELAY_MILLIS = 30_000;

    /** Longer than a standby's silence timeout, so it covers both connections of a robot. */
    private static final long FAILURE_EXCLUSION_MILLIS = 60_000;

    /** A robot returns to a region after one to two times this delay, which grows with each failed attempt. */
    private static final long REGION_REBALANCE_DELAY_MILLIS = 120_000;

    /** The same for a robot whose two connections are in one region. */
    private static final long SHARED_REGION_DELAY_MILLIS = 10_000;

    static final long REBALANCE_DELAY_MILLIS = 600_000;

    /** Routes change, and so can a robot's site. */
    private static final long MEASUREMENT_LIFETIME_MILLIS = 12 * 3_600_000;

    /** What a robot with a healthy gateway and a standby does next. */
    enum Action {
        /** Measures a round trip on the standby. */
        PING,
        /** Activates the standby, if it answers that it is healthy. */
        SWAP,
        /** Dials {@link #takeBetterAddress}. */
        DIAL,
        DISCARD_MEASUREMENTS
    }

    record Step(Action action, long timeMillis) {}

    private final EventLoop eventLoop;
    private final RandomGenerator random;
    private final GatewayRotation rotation;
    private final RegionTable regions;
    private long returnTimeMillis = Long.MIN_VALUE;
    private long expiryTimeMillis;

    /** Is kept across short failovers, which would otherwise postpone it indefinitely on a lossy link. 0 if none is planned. */
    private long rebalanceTimeMillis;

    private int rebalanceCount;
    private int measurementDialCount;
    private @Nullable NodeAddress failedAddress;

    GatewayPlanner(EventLoop eventLoop, RandomGenerator random, GatewayRotation rotation, RegionTable regions) {
        this.eventLoop = eventLoop;
        this.random = random;
        this.rotation = rotation;
        this.regions = regions;
        expiryTimeMillis = drawTime(MEASUREMENT_LIFETIME_MILLIS);
    }

    void acceptAddresses(ClusterAddresses addresses) {
        regions.acceptAddresses(addresses);
        measurementDialCount = 0;
    }

    /** Records that the robot has left an active gateway that failed or was late. */
    void recordFailover() {
        returnTimeMillis = drawTime(RETURN_DELAY_MILLIS);
    }

    /** A robot cannot tell the failure of a gateway from that of its region, so its next dials go to the other regions. */
    void recordLostConnection(NodeAddress address) {
        regions.excludeRegion(address, FAILURE_EXCLUSION_MILLIS);
    }

    void recordFailedAttempt(NodeAddress address) {
        recordLostConnection(address);
        failedAddress = address;
    }

    void recordSuccessfulAttempt() {
        failedAddress = null;
    }

    void discardMeasurements() {
        regions.clearMeasurements();
        measurementDialCount = 0;
        expiryTimeMillis = drawTime(MEASUREMENT_LIFETIME_MILLIS);
    }

    /** Returns whether {@code address} is outside the excluded regions and those of {@code usedAddresses}. */
    boolean isInOtherRegion(NodeAddress address, List<NodeAddress> usedAddresses) {
        return !regions.isExcluded(address)
                && usedAddresses.stream().noneMatch(used -> regions.isSameRegion(address, used));
    }

    boolean hasOtherRegion(NodeAddress activeAddress) {
        return rotation.findFirstAddress(
                        address -> regions.hasRegion(address) && isInOtherRegion(address, List.of(activeAddress)))
                .isPresent();
    }

    /**
     * Returns the address for a missing or unresponsive connection, which matches {@code filter}. With {@code urgent}, the
     * regions of {@code usedAddresses} are the ones in doubt.
     */
    Optional<NodeAddress> takeReplacementAddress(
            Predicate<NodeAddress> filter, List<NodeAddress> usedAddresses, boolean urgent) {
        Predicate<NodeAddress> otherRegion = filter.and(address -> isInOtherRegion(address, usedAddresses));
        // After a failure the rotation decides, because it includes the addresses whose region is unknown.
        Predicate<NodeAddress> firstChoice = otherRegion.and(address -> failedAddress == null);
        // An exclusion can come from an outage of the robot's own network, so it only changes the order.
        Predicate<NodeAddress> excludedRegion = filter.and(address -> (urgent || failedAddress == null)
                && usedAddresses.stream().noneMatch(used -> regions.isSameRegion(address, used)));
        return rotation.findFirstAddress(firstChoice.and(regions::isNearest))
                .or(() -> rotation.findFirstAddress(firstChoice.and(regions::needsSamples)))
                .or(() -> rotation.findFirstAddress(firstChoice.and(regions::hasRegion)))
                .or(() -> rotation.takeNextAddress(otherRegion))
                .or(() -> regions.findEarliestExclusion(rotation.findAddresses(excludedRegion))
                        .flatMap(oldest -> rotation.takeNextAddress(
                                excludedRegion.and(address -> regions.isSameRegion(address, oldest)))))
                .or(() -> rotation.takeNextAddress(filter.and(address -> !regions.isExcluded(address))))
                .or(() -> rotation.takeNextAddress(filter));
    }

    /** Returns whether {@code candidate} should replace {@code active}, if both are healthy. It is never true in both directions. */
    boolean isBetter(NodeAddress candidate, NodeAddress active) {
        return !regions.needsSamples(candidate)
                && !regions.needsSamples(active)
                && (regions.isNearer(candidate, active)
                        || (isPreferred(candidate) && !isPreferred(active) && !regions.isNearer(active, candidate)));
    }

    Step planStep(NodeAddress active, NodeAddress standby, boolean standbyHealthy) {
        if (standbyHealthy && (regions.needsSamples(standby) || regions.needsSamples(active))) {
            return new Step(Action.PING, drawTime(SAMPLE_PERIOD_MILLIS));
        }
        if (standbyHealthy && isBetter(standby, active)) {
            return new Step(Action.SWAP, Math.max(returnTimeMillis, drawTime(SAMPLE_PERIOD_MILLIS)));
        }
        if (findMeasurementAddress(active, standby).isPresent()) {
            return new Step(Action.DIAL, drawTime(SAMPLE_PERIOD_MILLIS));
        }
        if (findRebalanceAddress(active, standby).isEmpty()) {
            rebalanceTimeMillis = 0;
            rebalanceCount = 0;
            return new Step(Action.DISCARD_MEASUREMENTS, expiryTimeMillis);
        }
        long delayMillis = REBALANCE_DELAY_MILLIS;
        if (regions.isSameRegion(active, standby)) {
            delayMillis = Math.min(REGION_REBALANCE_DELAY_MILLIS, SHARED_REGION_DELAY_MILLIS * (1 + rebalanceCount));
        } else if (regions.getRegionCount() > 0 && (!regions.isNearest(active) || regions.hasUnmeasuredRegion())) {
            delayMillis = Math.min(REBALANCE_DELAY_MILLIS, REGION_REBALANCE_DELAY_MILLIS * (1 + rebalanceCount));
        }
        if (rebalanceTimeMillis == 0 || rebalanceTimeMillis > eventLoop.getTimeMillis() + 2 * delayMillis) {
            rebalanceTimeMillis = drawTime(delayMillis);
        }
        return new Step(Action.DIAL, rebalanceTimeMillis);
    }

    /** Returns the address for {@link Action#DIAL}. */
    Optional<NodeAddress> takeBetterAddress(NodeAddress active, NodeAddress standby) {
        Optional<NodeAddress> unmeasured = findMeasurementAddress(active, standby);
        if (unmeasured.isPresent()) {
            measurementDialCount++;
            return unmeasured;
        }
        rebalanceTimeMillis = 0;
        rebalanceCount++;
        return findRebalanceAddress(active, standby);
    }

    /** The count of these dials is bounded, because an alias can lead to any region. */
    private Optional<NodeAddress> findMeasurementAddress(NodeAddress active, NodeAddress standby) {
        if (measurementDialCount >= regions.getRegionCount() || !regions.hasUnmeasuredRegion()) {
            return Optional.empty();
        }
        return rotation.findFirstAddress(
                        address -> regions.needsSamples(address) && isInOtherRegion(address, List.of(active, standby)))
                .or(() -> rotation.findFirstAddress(
                        address -> !regions.hasRegion(address) && !address.equals(failedAddress)));
    }

    /** Returning to the first choice spreads the fleet evenly again after a gateway restart. */
    private Optional<NodeAddress> findRebalanceAddress(NodeAddress active, NodeAddress standby) {
        Predicate<NodeAddress> unused = address -> !address.equals(active) && !address.equals(standby);
        Predicate<NodeAddress> otherRegion = unused.and(address ->
                !address.equals(failedAddress) && regions.hasRegion(address) && !regions.isSameRegion(address, active));
        return findFirstChoice(otherRegion.and(address -> !regions.isNearest(active) && regions.isNearest(address)))
                .or(() -> findFirstChoice(otherRegion.and(address -> regions.isSameRegion(active, standby))))
                .or(() -> findFirstChoice(otherRegion.and(regions::needsSamples)))
                .or(() -> Optional.of(getPreferredAddress()).filter(unused));
    }

    /** Prefers the addresses outside the excluded regions. */
    private Optional<NodeAddress> findFirstChoice(Predicate<NodeAddress> filter) {
        return rotation.findFirstAddress(filter.and(address -> !regions.isExcluded(address)))
                .or(() -> rotation.findFirstAddress(filter));
    }

    private boolean isPreferred(NodeAddress address) {
        return address.equals(getPreferredAddress());
    }

    private NodeAddress getPreferredAddress() {
        return rotation.findFirstAddress(regions::isNearest)
                .or(() -> rotation.findFirstAddress(address -> true))
                .orElseThrow();
    }

    private long drawTime(long minDelayMillis) {
        return eventLoop.getTimeMillis() + minDelayMillis + random.nextLong(minDelayMillis);
    }
}
