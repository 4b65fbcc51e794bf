package dev.koru.ingest.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Admits report batches to the log in arrival order, within the {@link BulkWindow}. Summaries bypass this queue. A batch that
 * does not fit the queue is deferred to its gateway.
 */
final class BulkLane {
    /** More than the windows of 200 gateways, because a deferred batch is sent again. */
    static final int MAX_QUEUED_BYTES = 64 << 20;

    private record QueuedBatch(int sizeBytes, CompletableFuture<Long> admissionMillis) {}

    private final LongSupplier clockMillis;
    private final BulkWindow window = new BulkWindow();
    private final Deque<QueuedBatch> queue = new ArrayDeque<>();
    private long queuedBytes;
    private long proposedBytes;
    private boolean admitting;

    BulkLane(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
    }

    /** Runs {@code proposal} once the batch is admitted, and returns its result. */
    <T> CompletableFuture<T> submitBatch(int sizeBytes, Supplier<CompletableFuture<T>> proposal) {
        if (queuedBytes > MAX_QUEUED_BYTES) {
            return Responses.deferRequest("the bulk lane's queue holds " + queuedBytes + " bytes");
        }
        QueuedBatch batch = new QueuedBatch(sizeBytes, new CompletableFuture<>());
        CompletableFuture<T> result = batch.admissionMillis()
                .thenCompose(admitted -> proposal.get())
                .whenComplete((value, failure) -> {
                    proposedBytes -= sizeBytes;
                    if (failure == null) {
                        long nowMillis = clockMillis.getAsLong();
                        window.recordAppliedBatch(
                                sizeBytes, nowMillis - batch.admissionMillis().join(), !queue.isEmpty(), nowMillis);
                    }
                    admitBatches();
                });
        queue.add(batch);
        queuedBytes += sizeBytes;
        admitBatches();
        return result;
    }

    private void admitBatches() {
        // A refused proposal completes at once, which would otherwise recurse through the whole queue.
        if (admitting) {
            return;
        }
        admitting = true;
        while (!queue.isEmpty() && proposedBytes < window.getSizeBytes()) {
            QueuedBatch batch = queue.removeFirst();
            queuedBytes -= batch.sizeBytes();
            proposedBytes += batch.sizeBytes();
            batch.admissionMillis().complete(clockMillis.getAsLong());
        }
        admitting = false;
    }
}
