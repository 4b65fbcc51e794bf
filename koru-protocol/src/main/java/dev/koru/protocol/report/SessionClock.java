package dev.koru.protocol.report;

import java.util.OptionalLong;

/** A lower bound of the gateway's clock for one connection, from the least delayed of its readings. */
public final class SessionClock {
    /** The clocks of a robot and a gateway differ by at most one millisecond in this many. */
    private static final int DRIFT_PERIOD_MILLIS = 1000;

    private boolean started;
    private long readingMillis;
    private long readingTimeMillis;

    public OptionalLong findMillis(long nowMillis) {
        return started ? OptionalLong.of(extrapolateReading(nowMillis)) : OptionalLong.empty();
    }

    /** Records that the gateway's clock is at least {@code sessionMillis}. */
    public void recordReading(long sessionMillis, long nowMillis) {
        if (!started || sessionMillis > extrapolateReading(nowMillis)) {
            started = true;
            readingMillis = sessionMillis;
            readingTimeMillis = nowMillis;
        }
    }

    /** Follows a Hello that carries the result of {@link #findMillis}. */
    public void restartClock(long nowMillis) {
        readingMillis = 0;
        readingTimeMillis = nowMillis;
    }

    private long extrapolateReading(long nowMillis) {
        long elapsedMillis = nowMillis - readingTimeMillis;
        return readingMillis + elapsedMillis - elapsedMillis / DRIFT_PERIOD_MILLIS;
    }
}
