package dev.koru.runtime;

import java.time.Duration;

/**
 * Detects that an event loop did not run for a while. Input that waited in its sockets meanwhile is older than the ages
 * that it states. Call it only on its event loop.
 */
public final class PauseDetector {
    private static final Duration TICK_PERIOD = Duration.ofMillis(250);
    private static final long MIN_SHORT_PAUSE_MILLIS = 1500;
    private static final long MIN_PAUSE_MILLIS = 3000;

    private final EventLoop eventLoop;
    private long checkTimeMillis;
    private long shortPauseEndMillis;
    private long pauseEndMillis = Long.MIN_VALUE;

    public PauseDetector(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        checkTimeMillis = eventLoop.getTimeMillis();
        shortPauseEndMillis = checkTimeMillis;
        eventLoop.scheduleRepeating(TICK_PERIOD, this::checkClock);
    }

    /** Returns true if a pause of more than 3 s ended after {@code timeMillis}. */
    public boolean hasPausedSince(long timeMillis) {
        checkClock();
        return pauseEndMillis > timeMillis;
    }

    /** Returns for how long the event loop has run without a pause of more than 1.5 s. */
    public long getUninterruptedMillis() {
        checkClock();
        return checkTimeMillis - shortPauseEndMillis;
    }

    private void checkClock() {
        long nowMillis = eventLoop.getTimeMillis();
        if (nowMillis - checkTimeMillis > MIN_SHORT_PAUSE_MILLIS) {
            shortPauseEndMillis = nowMillis;
        }
        if (nowMillis - checkTimeMillis > MIN_PAUSE_MILLIS) {
            pauseEndMillis = nowMillis;
        }
        checkTimeMillis = nowMillis;
    }
}
