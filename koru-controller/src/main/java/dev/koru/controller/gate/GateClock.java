package dev.koru.controller.gate;

import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;

/**
 * The gates' time, in milliseconds since the Unix epoch. It advances with the monotonic clock, and jumps forward to the
 * wall clock or to a time that a leader saved. It never moves back, so a wall clock that is behind cannot suspend the tests
 * after a failover. Not thread-safe.
 */
final class GateClock {
    private final Environment environment;
    private final EventLoop eventLoop;
    private long offsetMillis = Long.MIN_VALUE;

    GateClock(Environment environment, EventLoop eventLoop) {
        this.environment = environment;
        this.eventLoop = eventLoop;
    }

    long getTimeMillis() {
        advanceTo(environment.getWallTime().toEpochMilli());
        return eventLoop.getTimeMillis() + offsetMillis;
    }

    void advanceTo(long timeMillis) {
        offsetMillis = Math.max(offsetMillis, timeMillis - eventLoop.getTimeMillis());
    }
}
