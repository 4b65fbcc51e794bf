package dev.koru.tools;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/** Waits in real time for the state of another process. */
public final class Polling {
    private Polling() {}

    /** Returns the first value of {@code source} that meets {@code condition}, or the last one at the timeout. */
    public static <T> T pollUntil(Callable<T> source, Predicate<T> condition, Duration period, Duration timeout)
            throws Exception {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        T value = source.call();
        while (!condition.test(value) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(period.toMillis());
            value = source.call();
        }
        return value;
    }
}
