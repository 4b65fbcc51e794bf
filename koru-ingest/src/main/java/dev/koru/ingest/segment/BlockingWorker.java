package dev.koru.ingest.segment;

import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs blocking tasks on {@code worker} in submission order, and completes their futures on {@code eventLoop}. */
public record BlockingWorker(Executor worker, EventLoop eventLoop) {
    /** A task whose {@link IOException} fails its future. Any other exception halts the process. */
    @FunctionalInterface
    public interface Task<T> {
        T call() throws IOException;
    }

    /** A {@link Task} without a result. */
    @FunctionalInterface
    public interface Action {
        void run() throws IOException;
    }

    public <T> CompletableFuture<T> submitTask(Task<T> task) {
        CompletableFuture<T> future = new CompletableFuture<>();
        worker.execute(() -> {
            try {
                T result = task.call();
                eventLoop.execute(() -> future.complete(result));
            } catch (IOException e) {
                eventLoop.execute(() -> future.completeExceptionally(e));
            }
        });
        return future;
    }

    public CompletableFuture<?> submitAction(Action action) {
        return submitTask(() -> {
            action.run();
            return action;
        });
    }
}
