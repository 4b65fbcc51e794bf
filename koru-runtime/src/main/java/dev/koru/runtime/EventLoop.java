package dev.koru.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/** One thread with a monotonic clock. Any thread may submit tasks; they run in submission order. */
public interface EventLoop extends Executor {
    /** Returns monotonic time with an arbitrary origin that all event loops of the process share. */
    long getNanoTime();

    default long getTimeMillis() {
        return Math.floorDiv(getNanoTime(), 1_000_000L);
    }

    /** Like {@link #execute}, but also ends the sleep of a batching event loop. */
    default void executeUrgently(Runnable task) {
        execute(task);
    }

    Cancellable schedule(Duration delay, Runnable task);

    /** Runs {@code task} repeatedly, with {@code period} before each run. */
    Cancellable scheduleRepeating(Duration period, Runnable task);
}
