package dev.koru.simulator.live;

import dev.koru.api.ApiException;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.cluster.WaitTimeoutException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** The refused commands and expired waits of a run. They fail it, but its history is still checked. Thread-safe. */
final class RunErrors {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final RunClock clock;
    private final List<String> messages = new CopyOnWriteArrayList<>();

    RunErrors(RunClock clock) {
        this.clock = clock;
    }

    /** Runs {@code task}. If the cluster refuses it or does not reach the awaited state, records that and returns false. */
    boolean tryTask(String description, BackgroundTasks.Task task) throws IOException, InterruptedException {
        try {
            task.run();
            return true;
        } catch (ApiException | WaitTimeoutException e) {
            String message = description + " failed: " + e.getMessage();
            messages.add(message);
            clock.printProgress(message);
            return false;
        }
    }

    /** Repeats {@code read} while the cluster is unavailable, for up to three minutes. */
    <T> T retryRead(Supplier<T> read) throws InterruptedException {
        long deadlineMillis = clock.getMillis() + RETRY_TIMEOUT.toMillis();
        while (true) {
            try {
                return read.get();
            } catch (ApiException e) {
                if (!e.code().isRetryable() || clock.getMillis() >= deadlineMillis) {
                    throw e;
                }
                Thread.sleep(RETRY_DELAY.toMillis());
            }
        }
    }

    List<String> listMessages() {
        return List.copyOf(messages);
    }
}
