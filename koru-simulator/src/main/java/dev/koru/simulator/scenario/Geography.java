package dev.koru.simulator.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The regions of the servers and the zones of the sites. Without regions, the nodes have none.
 *
 * @param packetLoss the probability that a packet between two regions must be retransmitted
 */
public record Geography(List<Region> regions, List<Zone> zones, double packetLoss) {
    private static final Duration MAX_ROUND_TRIP = Duration.ofMinutes(1);

    public Geography {
        Checks.requireRange("packet_loss", packetLoss, 0, 0.3);
        Checks.require(
                !regions.isEmpty() || (zones.isEmpty() && packetLoss == 0), "zones and packet_loss require regions");
        Set<String> names = regions.stream().map(Region::name).collect(Collectors.toSet());
        Checks.require(names.size() == regions.size(), "regions must have distinct names");
        for (Region region : regions) {
            Checks.require(
                    names.containsAll(region.roundTrips().keySet())
                            && !region.roundTrips().containsKey(region.name()),
                    "the round_trips of region %s must name other regions, but name %s"
                            .formatted(region.name(), region.roundTrips().keySet()));
            for (Region other : regions) {
                Checks.require(
                        !region.roundTrips().containsKey(other.name())
                                || !other.roundTrips().containsKey(region.name()),
                        "the round trip between %s and %s is given twice".formatted(region.name(), other.name()));
            }
        }
        for (Zone zone : zones) {
            Checks.require(
                    zone.roundTrips().keySet().equals(names),
                    "the round_trips of a zone must name every region, but name "
                            + zone.roundTrips().keySet());
        }
    }

    public List<String> listRegionNames() {
        return regions.stream().map(Region::name).toList();
    }

    /** Returns zero within a region, and for a pair without a round trip. */
    public Duration getRoundTrip(String firstName, String secondName) {
        for (Region region : regions) {
            Duration roundTrip = region.name().equals(firstName)
                    ? region.roundTrips().get(secondName)
                    : region.name().equals(secondName) ? region.roundTrips().get(firstName) : null;
            if (roundTrip != null) {
                return roundTrip;
            }
        }
        return Duration.ZERO;
    }

    /** Returns the round trips by region of the zone that covers {@code position}, from 0 to 1, of the fleet. */
    public Map<String, Duration> getZoneRoundTrips(double position) {
        double remainder = position * zones.stream().mapToDouble(Zone::share).sum();
        for (Zone zone : zones) {
            remainder -= zone.share();
            if (remainder < 0) {
                return zone.roundTrips();
            }
        }
        return Map.of();
    }

    /** A failure domain of servers, with its round trips to other regions. Each pair is given once. */
    public record Region(String name, Map<String, Duration> roundTrips) {
        public Region {
            Checks.require(
                    name != null && name.matches("[a-z][a-z0-9-]{0,39}"),
                    "name must be a lowercase letter followed by up to 39 lowercase letters, digits or hyphens");
            requireRoundTrips(roundTrips);
        }
    }

    /** Sites with the same round trip to each region. {@code share} is their relative number of robots. */
    public record Zone(double share, Map<String, Duration> roundTrips) {
        public Zone {
            Checks.requireRange("share", share, 1e-6, 1e6);
            requireRoundTrips(roundTrips);
        }
    }

    private static void requireRoundTrips(Map<String, Duration> roundTrips) {
        roundTrips.forEach((name, roundTrip) -> {
            Checks.require(roundTrip != null, "round_trips." + name + " must be a duration");
            Checks.requireAtMost("round_trips." + name, roundTrip, MAX_ROUND_TRIP);
        });
    }
}
