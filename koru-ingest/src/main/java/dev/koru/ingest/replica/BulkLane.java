package dev.koru.ingest.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Admits report batches to the log in arrival order. Summaries bypass this queue, so they wait behind about
 * {@link #MAX_PROPOSED_BYTES} of reports at most. A batch that does not fit the queue is deferred to its gateway.
 */
final class BulkLane {
    static final int MAX_PROPOSED_BYTES = 1 << 20;
    static final int MAX_QUEUED_BYTES = 32 << 20;

    private record QueuedBatch(int sizeBytes, CompletableFuture<Boolean> admission) {}

    private final Deque<QueuedBatch> queue = new ArrayDeque<>();
    private long queuedBytes;
    private long proposedBytes;
    private boolean admitting;

    /** Runs {@code proposal} once the batch is admitted, and returns its result. */
    <T> CompletableFuture<T> submitBatch(int sizeBytes, Supplier<CompletableFuture<T>> proposal) {
        if (queuedBytes > MAX_QUEUED_BYTES) {
            return Responses.deferRequest("the bulk lane's queue holds " + queuedBytes + " bytes");
        }
        QueuedBatch batch = new QueuedBatch(sizeBytes, new CompletableFuture<>());
        CompletableFuture<T> result = batch.admission()
                .thenCompose(admitted -> proposal.get())
                .whenComplete((value, failure) -> {
                    proposedBytes -= sizeBytes;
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
        while (!queue.isEmpty() && proposedBytes < MAX_PROPOSED_BYTES) {
            QueuedBatch batch = queue.removeFirst();
            queuedBytes -= batch.sizeBytes();
            proposedBytes += batch.sizeBytes();
            batch.admission().complete(true);
        }
        admitting = false;
    }
}
