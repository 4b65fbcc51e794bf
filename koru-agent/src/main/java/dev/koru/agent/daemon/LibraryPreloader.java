package dev.koru.agent.daemon;

import dev.koru.agent.storage.AgentState;
import dev.koru.netty.SystemEnvironment;
import dev.koru.runtime.BlockingCall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Initializes Netty and the protobuf descriptors on two threads, because a robot has no model until its agent has started. */
final class LibraryPreloader {
    private LibraryPreloader() {}

    /** {@code call} must use neither library: two threads that initialize mutually dependent classes can deadlock. */
    static <T> T callWhilePreloading(Path dataDirectory, BlockingCall<T> call) throws IOException {
        Executor newThread = task -> new Thread(task, "preloader").start();
        List<CompletableFuture<?>> tasks = List.of(
                CompletableFuture.runAsync(() -> SystemEnvironment.loadNativeLibraries(dataDirectory), newThread),
                CompletableFuture.supplyAsync(AgentState::getDescriptor, newThread));
        try {
            return call.call();
        } finally {
            tasks.forEach(CompletableFuture::join);
        }
    }
}
