package dev.koru.agent.daemon;

import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * An event loop whose clock is Linux's {@code CLOCK_BOOTTIME}, which other processes can read and which continues
 * during a suspend. Java 17 has no call for it, so this adds an offset from {@code /proc/uptime} to the monotonic clock.
 * That file truncates to 10 ms, so the clock lags by up to 10 ms, and deadlines derived from it are never late.
 */
final class BootTimeEventLoop implements EventLoop {
    private static final RandomAccessFile UPTIME_FILE = openUptimeFile();
    private static final long UPTIME_RESOLUTION_NANOS = 10_000_000;

    private static final Duration SUSPEND_CHECK_PERIOD = Duration.ofSeconds(1);

    private final EventLoop delegate;
    private final LongSupplier bootClock;
    private final Set<Timer> timers = ConcurrentHashMap.newKeySet();
    private long offsetNanos;
    private long calibrationNanos;

    BootTimeEventLoop(EventLoop delegate) {
        this(delegate, BootTimeEventLoop::readUptimeNanos);
    }

    BootTimeEventLoop(EventLoop delegate, LongSupplier bootClock) {
        this.bootClock = bootClock;
        this.delegate = delegate;
        offsetNanos = bootClock.getAsLong() - delegate.getNanoTime();
        calibrationNanos = delegate.getNanoTime();
        // The delegate's timers stop during a suspend.
        delegate.scheduleRepeating(
                SUSPEND_CHECK_PERIOD, () -> List.copyOf(timers).forEach(Timer::runIfDue));
    }

    /** Returns the kernel's boot id, which changes exactly when this clock starts anew. */
    static String readClockId() throws IOException {
        return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    }

    EventLoop getDelegate() {
        return delegate;
    }

    @Override
    public synchronized long getNanoTime() {
        if (delegate.getNanoTime() - calibrationNanos >= UPTIME_RESOLUTION_NANOS) {
            long uptimeNanos = bootClock.getAsLong();
            calibrationNanos = delegate.getNanoTime();
            offsetNanos = Math.max(offsetNanos, uptimeNanos - calibrationNanos);
        }
        return delegate.getNanoTime() + offsetNanos;
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        Timer timer = new Timer(getNanoTime() + delay.toNanos(), task);
        timers.add(timer);
        Cancellable wakeup = delegate.schedule(delay, timer::runOnce);
        return () -> {
            timers.remove(timer);
            wakeup.cancel();
        };
    }

    @Override
    public Cancellable scheduleRepeating(Duration period, Runnable task) {
        return delegate.scheduleRepeating(period, task);
    }

    @Override
    public void execute(Runnable task) {
        delegate.execute(task);
    }

    private static RandomAccessFile openUptimeFile() {
        try {
            return new RandomAccessFile("/proc/uptime", "r");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static synchronized long readUptimeNanos() {
        try {
            byte[] buffer = new byte[32];
            UPTIME_FILE.seek(0);
            String content = new String(buffer, 0, UPTIME_FILE.read(buffer), StandardCharsets.US_ASCII);
            return Long.parseLong(content.substring(0, content.indexOf(' ')).replace(".", ""))
                    * UPTIME_RESOLUTION_NANOS;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Timer {
        private final long deadlineNanos;
        private final Runnable task;

        Timer(long deadlineNanos, Runnable task) {
            this.deadlineNanos = deadlineNanos;
            this.task = task;
        }

        void runIfDue() {
            if (getNanoTime() >= deadlineNanos) {
                runOnce();
            }
        }

        void runOnce() {
            if (timers.remove(this)) {
                task.run();
            }
        }
    }
}
