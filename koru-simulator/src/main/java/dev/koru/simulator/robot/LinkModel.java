package dev.koru.simulator.robot;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The delay that TCP gives each message of one robot.
 *
 * @param gatewayRoundTrips what the distance to a gateway adds to {@code roundTrip}, by the gateway's name
 * @param packetLoss the probability that a message, or one flight of a handshake, must be retransmitted
 * @param downlinks the bottlenecks that messages to the robot pass, in that order
 * @param uplink null if the scenario never limits the site's uplink
 */
public record LinkModel(
        Duration roundTrip,
        Map<String, Duration> gatewayRoundTrips,
        double packetLoss,
        List<Bottleneck> downlinks,
        @Nullable SiteUplink uplink) {
    public static final LinkModel IDEAL = new LinkModel(Duration.ZERO, Map.of(), 0, List.of(), null);

    /** Linux retransmits this long after an acknowledgement was due. */
    static final long MIN_RETRANSMISSION_MILLIS = 200;

    private static final long SYN_RETRANSMISSION_MILLIS = 1_000;

    /** Returns the model of the connections to one gateway. */
    LinkModel selectGateway(String gatewayName) {
        Duration distance = gatewayRoundTrips.get(gatewayName);
        return distance == null
                ? this
                : new LinkModel(roundTrip.plus(distance), Map.of(), packetLoss, downlinks, uplink);
    }

    /** Returns the time from a dial until the ClientHello reaches the server: three flights. */
    long drawDialMillis(RandomGenerator random) {
        return drawFlightMillis(SYN_RETRANSMISSION_MILLIS, random)
                + drawFlightMillis(SYN_RETRANSMISSION_MILLIS, random)
                + drawOneWayMillis(random);
    }

    long drawOneWayMillis(RandomGenerator random) {
        return drawFlightMillis(roundTrip.toMillis() + MIN_RETRANSMISSION_MILLIS, random);
    }

    /** Returns the time that {@code message} spends in the queues of the downlinks. */
    long reserveDownlinks(MessageLite message) {
        long delayMillis = 0;
        for (Bottleneck downlink : downlinks) {
            delayMillis = Math.max(delayMillis, downlink.reserveBytes(message.getSerializedSize()));
        }
        return delayMillis;
    }

    private long drawFlightMillis(long firstTimeoutMillis, RandomGenerator random) {
        long delayMillis = roundTrip.toMillis() / 2;
        for (long timeoutMillis = firstTimeoutMillis;
                packetLoss > 0 && random.nextDouble() < packetLoss;
                timeoutMillis *= 2) {
            delayMillis += timeoutMillis;
        }
        return delayMillis;
    }
}
