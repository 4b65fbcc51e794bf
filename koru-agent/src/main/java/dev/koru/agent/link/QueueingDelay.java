package dev.koru.agent.link;

/** The active connection's latest round trip minus its shortest recent one, as in LEDBAT (RFC 6817). */
final class QueueingDelay {
    /** After a route change, the base round trip is wrong for up to two windows. */
    private static final long WINDOW_MILLIS = 300_000;

    /** A new connection can open behind a full queue, so it inherits the base. Its gateway can also be farther away. */
    private static final long INHERITANCE_MILLIS = 30_000;

    private long previousShortestMillis = Integer.MAX_VALUE;
    private long shortestMillis = Integer.MAX_VALUE;
    private long windowEndMillis = Long.MIN_VALUE;
    private long delayMillis;
    private String region = "";

    void startConnection(String newRegion, long roundTripMillis, long nowMillis) {
        previousShortestMillis = newRegion.equals(region) ? getBaseMillis() : roundTripMillis;
        shortestMillis = roundTripMillis;
        windowEndMillis = nowMillis + INHERITANCE_MILLIS;
        region = newRegion;
        delayMillis = roundTripMillis - getBaseMillis();
    }

    void recordRoundTrip(long roundTripMillis, long nowMillis) {
        if (nowMillis >= windowEndMillis) {
            windowEndMillis = nowMillis + WINDOW_MILLIS;
            previousShortestMillis = shortestMillis;
            shortestMillis = roundTripMillis;
        }
        shortestMillis = Math.min(shortestMillis, roundTripMillis);
        delayMillis = roundTripMillis - getBaseMillis();
    }

    long getDelayMillis() {
        return delayMillis;
    }

    private long getBaseMillis() {
        return Math.min(previousShortestMillis, shortestMillis);
    }
}
