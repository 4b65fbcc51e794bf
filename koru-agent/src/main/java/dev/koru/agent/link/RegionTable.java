package dev.koru.agent.link;

import static java.util.Objects.requireNonNull;

import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one robot knows of the gateways' regions: their addresses, round trips and recent failures. It is empty unless the
 * cluster has gateways in several regions. Confined to the agent's event loop.
 */
final class RegionTable {
    private static final int MIN_SAMPLE_COUNT = 4;
    private static final int MAX_SAMPLE_COUNT = 16;

    /** Round trips within this time plus {@link #TOLERANCE_FRACTION} count as equal. */
    private static final long TOLERANCE_MILLIS = 10;

    private static final double TOLERANCE_FRACTION = 0.1;

    /** Queueing only lengthens a round trip, so the estimate is the shortest sample. */
    private static final class Region {
        long shortestMillis = Integer.MAX_VALUE;
        long secondShortestMillis = Integer.MAX_VALUE;
        int sampleCount;
        long exclusionEndMillis = Long.MIN_VALUE;

        /** Scattered samples indicate queueing, so the measurement continues until the two shortest agree. */
        boolean isMeasured() {
            return sampleCount >= MAX_SAMPLE_COUNT
                    || (sampleCount >= MIN_SAMPLE_COUNT && !isLonger(secondShortestMillis, shortestMillis));
        }
    }

    private final EventLoop eventLoop;
    private final Map<String, Region> regionsByName = new HashMap<>(0);

    /** The keys have no node name. */
    private final Map<NodeAddress, String> namesByAddress = new HashMap<>(0);

    RegionTable(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Keeps the measurements of the regions that remain. Interns the strings, because simulated robots share a heap. */
    void acceptAddresses(ClusterAddresses addresses) {
        namesByAddress.clear();
        for (ClusterAddresses.Address gateway : addresses.getGatewaysList()) {
            namesByAddress.put(
                    new NodeAddress("", gateway.getHost().intern(), gateway.getBasePort()),
                    gateway.getRegion().intern());
        }
        regionsByName.keySet().retainAll(namesByAddress.values());
        namesByAddress.values().forEach(name -> regionsByName.computeIfAbsent(name, absent -> new Region()));
        if (regionsByName.size() < 2) {
            regionsByName.clear();
            namesByAddress.clear();
        }
    }

    /** Records where an address has led. The cluster does not list load balancers and other aliases. */
    void recordRegion(NodeAddress address, String regionName) {
        if (regionsByName.containsKey(regionName)) {
            namesByAddress.put(toKey(address), regionName);
        }
    }

    void recordRoundTrip(NodeAddress address, long roundTripMillis) {
        Region region = findRegion(address);
        if (region != null) {
            region.secondShortestMillis =
                    Math.min(region.secondShortestMillis, Math.max(region.shortestMillis, roundTripMillis));
            region.shortestMillis = Math.min(region.shortestMillis, roundTripMillis);
            region.sampleCount = Math.min(MAX_SAMPLE_COUNT, region.sampleCount + 1);
        }
    }

    void clearMeasurements() {
        regionsByName.replaceAll((name, region) -> new Region());
    }

    /** Makes the region of {@code address} the last choice for {@code durationMillis}. */
    void excludeRegion(NodeAddress address, long durationMillis) {
        Region region = findRegion(address);
        if (region != null) {
            region.exclusionEndMillis = Math.max(region.exclusionEndMillis, eventLoop.getTimeMillis() + durationMillis);
        }
    }

    void clearExclusions() {
        regionsByName.values().forEach(region -> region.exclusionEndMillis = Long.MIN_VALUE);
    }

    int getRegionCount() {
        return regionsByName.size();
    }

    boolean hasUnmeasuredRegion() {
        return !regionsByName.values().stream().allMatch(Region::isMeasured);
    }

    boolean hasRegion(NodeAddress address) {
        return findRegion(address) != null;
    }

    boolean isSameRegion(NodeAddress first, NodeAddress second) {
        return testRegion(first, region -> region == findRegion(second));
    }

    boolean isExcluded(NodeAddress address) {
        return testRegion(address, region -> eventLoop.getTimeMillis() < region.exclusionEndMillis);
    }

    /** Returns one of {@code addresses} whose region's exclusion ends first. */
    Optional<NodeAddress> findEarliestExclusion(Collection<NodeAddress> addresses) {
        return addresses.stream()
                .filter(this::hasRegion)
                .min(Comparator.comparingLong(address -> requireNonNull(findRegion(address)).exclusionEndMillis));
    }

    boolean needsSamples(NodeAddress address) {
        return testRegion(address, region -> !region.isMeasured());
    }

    /** Returns whether {@code address} is in a measured region, and no other is nearer. */
    boolean isNearest(NodeAddress address) {
        return testRegion(
                address,
                region -> region.isMeasured()
                        && regionsByName.values().stream().noneMatch(other -> isNearer(other, region)));
    }

    boolean isNearer(NodeAddress first, NodeAddress second) {
        return testRegion(first, near -> testRegion(second, far -> isNearer(near, far)));
    }

    private static boolean isNearer(Region first, Region second) {
        return first.isMeasured() && second.isMeasured() && isLonger(second.shortestMillis, first.shortestMillis);
    }

    private static boolean isLonger(long firstMillis, long secondMillis) {
        return firstMillis > secondMillis * (1 + TOLERANCE_FRACTION) + TOLERANCE_MILLIS;
    }

    private boolean testRegion(NodeAddress address, Predicate<Region> predicate) {
        Region region = findRegion(address);
        return region != null && predicate.test(region);
    }

    private @Nullable Region findRegion(NodeAddress address) {
        return regionsByName.isEmpty() ? null : regionsByName.get(namesByAddress.get(toKey(address)));
    }

    private static NodeAddress toKey(NodeAddress address) {
        return address.name().isEmpty() ? address : new NodeAddress("", address.host(), address.basePort());
    }
}
