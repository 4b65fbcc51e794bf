package dev.koru.runtime;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Disk I/O that an event loop delegates to a worker.
 *
 * @param <T> the type of the result
 */
@FunctionalInterface
public interface BlockingCall<T> {
    T call() throws IOException;

    /** Runs {@code call} on {@code worker}, and then one of the two callbacks on {@code eventLoop}. */
    static <T> void submit(
            Executor worker,
            EventLoop eventLoop,
            BlockingCall<T> call,
            Consumer<T> onResult,
            Consumer<IOException> onFailure) {
        worker.execute(() -> {
            try {
                T result = call.call();
                eventLoop.execute(() -> onResult.accept(result));
            } catch (IOException e) {
                eventLoop.execute(() -> onFailure.accept(e));
            }
        });
    }
}
