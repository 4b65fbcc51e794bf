package dev.koru.agent.storage;

import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a file of records from an event loop, with group commit. A replacement supersedes everything that is still
 * queued, which bounds the queue on a slow or failing disk. Failed writes are retried.
 */
final class RecordWriter<M> {
    private static final Logger LOG = LoggerFactory.getLogger(RecordWriter.class);
    static final Duration RETRY_DELAY = Duration.ofSeconds(5);
    private static final Duration HANG_TIMEOUT = Duration.ofSeconds(15);

    /** Its methods block until the records are durable. */
    interface Target<M> {
        void replaceRecords(List<? extends M> records) throws IOException;

        void appendRecords(List<? extends M> records) throws IOException;
    }

    private record Batch<M>(boolean replacement, List<M> records, List<Runnable> callbacks) {
        static <M> Batch<M> createEmpty() {
            return new Batch<>(false, new ArrayList<>(), new ArrayList<>());
        }
    }

    private final Target<M> file;
    private final EventLoop eventLoop;
    private final Executor worker;
    private Batch<M> queuedBatch = Batch.createEmpty();
    private @Nullable Runnable onAppendDurable;
    private boolean writing;
    private long writeStartMillis;
    private String failure = "";

    RecordWriter(Target<M> file, EventLoop eventLoop, Executor worker) {
        this.file = file;
        this.eventLoop = eventLoop;
        this.worker = worker;
    }

    /** Of the appends that share a write, only the last runs its callback. */
    void appendRecord(M record, Runnable onDurable) {
        queuedBatch.records().add(record);
        onAppendDurable = onDurable;
        writeQueuedBatch();
    }

    void replaceRecords(List<? extends M> records, Runnable onDurable) {
        queuedBatch = new Batch<>(true, new ArrayList<>(records), queuedBatch.callbacks());
        queuedBatch.callbacks().add(onDurable);
        writeQueuedBatch();
    }

    /** Queues all writes until {@link #resumeWrites}, and reports {@code cause} as the failure. No write may have started. */
    void pauseWrites(String cause) {
        writing = true;
        failure = cause;
    }

    void resumeWrites() {
        writing = false;
        failure = "";
        writeQueuedBatch();
    }

    Optional<String> findFailure() {
        if (failure.isEmpty() && writing && eventLoop.getTimeMillis() - writeStartMillis > HANG_TIMEOUT.toMillis()) {
            return Optional.of("a write to the data directory has not completed in " + HANG_TIMEOUT.toSeconds() + " s");
        }
        return failure.isEmpty() ? Optional.empty() : Optional.of(failure);
    }

    private void writeQueuedBatch() {
        if (!writing && (queuedBatch.replacement() || !queuedBatch.records().isEmpty())) {
            writing = true;
            writeStartMillis = eventLoop.getTimeMillis();
            if (onAppendDurable != null) {
                queuedBatch.callbacks().add(onAppendDurable);
                onAppendDurable = null;
            }
            submitBatch(queuedBatch);
            queuedBatch = Batch.createEmpty();
        }
    }

    private void submitBatch(Batch<M> batch) {
        BlockingCall.submit(worker, eventLoop, () -> writeBatch(batch), this::onWritten, cause -> {
            if (failure.isEmpty()) {
                LOG.error("Cannot write to the data directory: {}", cause.toString());
            }
            failure = "cannot write to the data directory: " + cause.getMessage();
            eventLoop.schedule(RETRY_DELAY, () -> retryBatch(batch));
        });
    }

    /** A newer replacement can be small enough for a disk on which {@code batch} does not fit. */
    private void retryBatch(Batch<M> batch) {
        if (queuedBatch.replacement()) {
            queuedBatch.callbacks().addAll(0, batch.callbacks());
            writing = false;
            writeQueuedBatch();
        } else {
            submitBatch(batch);
        }
    }

    private Batch<M> writeBatch(Batch<M> batch) throws IOException {
        if (batch.replacement()) {
            file.replaceRecords(batch.records());
        } else {
            file.appendRecords(batch.records());
        }
        return batch;
    }

    private void onWritten(Batch<M> batch) {
        resumeWrites();
        batch.callbacks().forEach(Runnable::run);
    }
}
