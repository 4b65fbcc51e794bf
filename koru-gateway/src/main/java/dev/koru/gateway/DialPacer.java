package dev.koru.gateway;

import dev.koru.protocol.TokenBucket;
import dev.koru.runtime.EventLoop;

/**
 * Tells the robots of one shard when to dial next, so that a fault or a mass reconnection causes handshakes at a bounded rate.
 * Runs on the shard's event loop.
 */
final class DialPacer {
    private static final int MAX_QUIET_HANDSHAKES_PER_SECOND = 50;

    /** For standby connections, and for the robots that search for a healthy gateway. */
    private static final double DIALS_PER_SECOND = 400;

    private static final long MAX_STANDBY_DELAY_MILLIS = 20_000;

    private final EventLoop eventLoop;
    private final TokenBucket quietHandshakes;
    private boolean quiet;
    private double nextSlotMillis = Double.NEGATIVE_INFINITY;
    private int activeCount;

    DialPacer(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        quietHandshakes = new TokenBucket(
                MAX_QUIET_HANDSHAKES_PER_SECOND, MAX_QUIET_HANDSHAKES_PER_SECOND, eventLoop.getTimeMillis());
    }

    void recordHandshake() {
        quiet = quietHandshakes.tryAcquire(1, eventLoop.getTimeMillis());
    }

    /** Returns whether few sessions opened shortly before the latest one. */
    boolean isQuiet() {
        return quiet;
    }

    void setActiveCount(int activeCount) {
        this.activeCount = activeCount;
    }

    /** Reserves the next free time slot for one dial, and returns the delay until it. */
    int reserveSlotMillis() {
        long nowMillis = eventLoop.getTimeMillis();
        double delayMillis = Math.max(0, nextSlotMillis - nowMillis);
        if (delayMillis > MAX_STANDBY_DELAY_MILLIS) {
            // Starting over spreads the excess evenly.
            delayMillis = 0;
        }
        nextSlotMillis = nowMillis + delayMillis + 1000 / DIALS_PER_SECOND;
        return (int) delayMillis;
    }

    /** Returns the delay between two dials of a robot on a degraded gateway. It falls as robots leave for their standbys. */
    int getSearchDelayMillis(int robotId) {
        double phase = (robotId * 0.618_033_988_75) % 1;
        return (int) ((0.5 + phase) * activeCount * 1000 / DIALS_PER_SECOND);
    }
}
