package dev.koru.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task at a deadline that can be moved. Postponing the deadline does not touch the event loop's timer queue, so
 * it is cheap enough to do for each message. Call it only on its event loop.
 */
public final class DeadlineTimer implements Cancellable {
    private final EventLoop eventLoop;
    private final Runnable task;
    private @Nullable Cancellable wakeup;
    private long wakeupMillis;
    private long deadlineMillis;

    public DeadlineTimer(EventLoop eventLoop, Runnable task) {
        this.eventLoop = eventLoop;
        this.task = task;
    }

    /** Replaces the deadline with a value of {@link EventLoop#getTimeMillis}. */
    public void setDeadline(long deadlineMillis) {
        this.deadlineMillis = deadlineMillis;
        if (wakeup == null || deadlineMillis < wakeupMillis) {
            cancel();
            wakeupMillis = deadlineMillis;
            wakeup = eventLoop.schedule(
                    Duration.ofMillis(Math.max(0, deadlineMillis - eventLoop.getTimeMillis())), this::onWakeup);
        }
    }

    public void setDelay(long delayMillis) {
        setDeadline(eventLoop.getTimeMillis() + delayMillis);
    }

    public boolean isPending() {
        return wakeup != null;
    }

    @Override
    public void cancel() {
        if (wakeup != null) {
            wakeup.cancel();
            wakeup = null;
        }
    }

    private void onWakeup() {
        wakeup = null;
        if (eventLoop.getTimeMillis() < deadlineMillis) {
            setDeadline(deadlineMillis);
        } else {
            task.run();
        }
    }
}
