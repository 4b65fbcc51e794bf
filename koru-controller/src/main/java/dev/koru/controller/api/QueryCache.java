package dev.koru.controller.api;

import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Shares a query of other nodes among the requests of a short period, so that its cost does not grow with the number
 * of pollers. A key includes the stamp of the state, so a result reflects every earlier mutation. Thread-safe.
 */
final class QueryCache<R> {
    private static final Duration LIFETIME = Duration.ofMillis(250);

    private final EventLoop eventLoop;
    private final Map<Object, CompletableFuture<R>> results = new ConcurrentHashMap<>();

    QueryCache(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    CompletableFuture<R> getResult(Object key, Supplier<CompletableFuture<R>> query) {
        return results.computeIfAbsent(key, absent -> {
            eventLoop.execute(() -> eventLoop.schedule(LIFETIME, () -> results.remove(key)));
            return query.get();
        });
    }
}
