package dev.koru.agent.daemon;

import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import java.time.Duration;

/** A real event loop whose clock can be paused, so that a slow machine expires no deadline. The clock never goes back. */
final class PausableEventLoop implements EventLoop {
    private final EventLoop delegate;
    private volatile long pausedNanos = Long.MIN_VALUE;
    private volatile boolean paused;

    PausableEventLoop(EventLoop delegate) {
        this.delegate = delegate;
    }

    /** Pauses the clock at {@code advanceMillis} after its present value. */
    synchronized void pauseClock(long advanceMillis) {
        pausedNanos = getNanoTime() + Duration.ofMillis(advanceMillis).toNanos();
        paused = true;
    }

    void resumeClock() {
        paused = false;
    }

    @Override
    public synchronized long getNanoTime() {
        return paused ? pausedNanos : Math.max(pausedNanos, delegate.getNanoTime());
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return delegate.schedule(delay, task);
    }

    @Override
    public Cancellable scheduleRepeating(Duration period, Runnable task) {
        return delegate.scheduleRepeating(period, task);
    }

    @Override
    public void execute(Runnable task) {
        delegate.execute(task);
    }
}
