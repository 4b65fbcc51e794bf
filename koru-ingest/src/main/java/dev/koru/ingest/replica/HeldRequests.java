package dev.koru.ingest.replica;

import dev.koru.protocol.wire.IngestResponse;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The batches that wait for a new partition's handoff, in arrival order. A refusal would make their gateways reconnect. */
final class HeldRequests {
    /** Bounds the retransmissions that accumulate while the parent is down. */
    private static final long TIMEOUT_MILLIS = 3000;

    private final Queue<Runnable> requests = new ArrayDeque<>();
    private long deadlineMillis;

    boolean isEmpty() {
        return requests.isEmpty();
    }

    boolean hasExpired(long nowMillis) {
        return nowMillis >= deadlineMillis;
    }

    CompletableFuture<IngestResponse.Builder> holdRequest(
            long nowMillis, Supplier<CompletableFuture<IngestResponse.Builder>> handler) {
        if (requests.isEmpty()) {
            deadlineMillis = nowMillis + TIMEOUT_MILLIS;
        }
        CompletableFuture<Void> released = new CompletableFuture<>();
        requests.add(() -> released.complete(null));
        return released.thenCompose(ignored -> handler.get());
    }

    void releaseRequests() {
        while (!requests.isEmpty()) {
            requests.remove().run();
        }
    }
}
