package dev.koru.api.client;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Aborts a blocking call to a server that is frozen or cut off. A read timeout cannot do that: it does not cover writes,
 * and for a slow request it is minutes long. So while the call transfers nothing, the watchdog probes the server on other
 * connections. It counts periods instead of time, so a pause of this process is not mistaken for silence. Thread-safe.
 */
final class CallWatchdog implements AutoCloseable {
    /** How long a server may neither transfer a byte nor answer a probe. */
    static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

    /** A healthy server can queue an upload for a while. */
    private static final int WRITE_TIMEOUT_SECONDS = 120;

    private static final int PROBE_PERIOD_SECONDS = 2;
    private static final ScheduledExecutorService TIMER = ClientThreads.createTimer();

    private final long silenceTimeoutSeconds;
    private final BooleanSupplier probe;
    private final Runnable abortion;
    private @Nullable ScheduledFuture<?> schedule;
    private int silentSeconds;
    private int stalledSeconds;
    private boolean writing = true;
    private boolean closed;
    private @Nullable String abortReason;

    /**
     * Creates a watchdog that is not started yet.
     *
     * @param probe blocks, and returns whether the call may still get a response
     * @param abortion makes the call fail; must not block
     */
    CallWatchdog(Duration silenceTimeout, BooleanSupplier probe, Runnable abortion) {
        this.silenceTimeoutSeconds = silenceTimeout.toSeconds();
        this.probe = probe;
        this.abortion = abortion;
    }

    synchronized CallWatchdog start() {
        schedule = TIMER.scheduleWithFixedDelay(this::countSecond, 1, 1, TimeUnit.SECONDS);
        return this;
    }

    synchronized void recordProgress() {
        silentSeconds = 0;
        stalledSeconds = 0;
    }

    synchronized void recordEndOfRequest() {
        writing = false;
    }

    synchronized Optional<String> findAbortReason() {
        return Optional.ofNullable(abortReason);
    }

    synchronized void countSecond() {
        if (closed) {
            return;
        }
        silentSeconds++;
        stalledSeconds++;
        if (silentSeconds >= silenceTimeoutSeconds) {
            abortCall("the server has not responded for " + silenceTimeoutSeconds + " s");
        } else if (writing && stalledSeconds >= WRITE_TIMEOUT_SECONDS) {
            abortCall("the server has not read from the request for " + WRITE_TIMEOUT_SECONDS + " s");
        } else if (stalledSeconds % PROBE_PERIOD_SECONDS == 0) {
            ClientThreads.POOL.execute(this::probeServer);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (schedule != null) {
            schedule.cancel(false);
        }
    }

    private void probeServer() {
        if (probe.getAsBoolean()) {
            synchronized (this) {
                silentSeconds = 0;
            }
        }
    }

    private void abortCall(String reason) {
        abortReason = reason;
        close();
        abortion.run();
    }
}
