package dev.koru.gateway;

import dev.koru.protocol.TokenBucket;
import dev.koru.runtime.EventLoop;

/**
 * Tells the robots of one shard when to dial next, so that a fault, a mass reconnection or a new stage causes handshakes at a bounded rate.
 * Runs on the shard's event loop.
 */
final class DialPacer {
    private static final int MAX_QUIET_HANDSHAKES_PER_SECOND = 50;

    /** For standby connections, and for the robots that search for a healthy gateway. */
    private static final double DIALS_PER_SECOND = 400;

    private static final long MAX_STANDBY_DELAY_MILLIS = 20_000;

    /** Each download costs a handshake of about 1.5 ms. Four shards then use half of the thread that serves the models. */
    private static final double DOWNLOADS_PER_SECOND = 80;

    /** Robots send a frame at least every 2 s, so the tokens of that time must not be lost. */
    private static final double MAX_DOWNLOAD_BURST = 2 * DOWNLOADS_PER_SECOND;

    private final EventLoop eventLoop;
    private final TokenBucket downloads;
    private final TokenBucket quietHandshakes;
    private boolean quiet;
    private double nextSlotMillis = Double.NEGATIVE_INFINITY;
    private int activeCount;

    DialPacer(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        downloads = new TokenBucket(DOWNLOADS_PER_SECOND, MAX_DOWNLOAD_BURST, eventLoop.getTimeMillis());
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

    /**
     * Returns whether a robot may be told to start a download now. One on a {@code standby} connection has usually been told by
     * its active gateway, so it takes no token, and only waits until the others have been admitted.
     */
    boolean tryAdmitDownload(boolean standby) {
        long nowMillis = eventLoop.getTimeMillis();
        return standby ? downloads.isFull(nowMillis) : downloads.tryAcquire(1, nowMillis);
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
        return (int) ((0.5 + getPhase(robotId)) * activeCount * 1000 / DIALS_PER_SECOND);
    }

    /** Maps the robot ids evenly to the interval from 0 to 1. */
    static double getPhase(int robotId) {
        return (robotId * 0.618_033_988_75) % 1;
    }
}
