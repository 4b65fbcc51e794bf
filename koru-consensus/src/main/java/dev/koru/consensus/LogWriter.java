package dev.koru.consensus;

import dev.koru.consensus.core.RaftNode;
import dev.koru.consensus.storage.SegmentStore;
import dev.koru.consensus.wire.LogBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Syncs the batches of a {@link RaftNode} on the log worker, one at a time. Entries that arrive meanwhile share the next. */
final class LogWriter {
    private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final int SEGMENTS_PER_SNAPSHOT = 8;
    private static final int MAX_SEGMENT_BYTES = 64 << 20;

    private final ReplicaContext context;
    private final Executor replicaExecutor;
    private final RaftNode node;
    private final SegmentStore store;
    private final RandomGenerator workerRandom;
    private final int segmentBytes;
    private String problem = "";

    LogWriter(ReplicaContext context, Executor replicaExecutor, RaftNode node, SegmentStore store) {
        this.context = context;
        this.replicaExecutor = replicaExecutor;
        this.node = node;
        this.store = store;
        this.workerRandom = context.environment().createRandom();
        this.segmentBytes =
                (int) Math.min(MAX_SEGMENT_BYTES, context.options().snapshotIntervalBytes() / SEGMENTS_PER_SNAPSHOT);
    }

    /** Returns why the pending batch cannot be written, or the empty string. */
    String getProblem() {
        return problem;
    }

    void startDueWrite() {
        node.startWrite().ifPresent(batch -> submitBatch(batch, false));
    }

    void releaseSegments(long snapshotIndex) {
        context.logWorker().execute(() -> store.releaseSegments(snapshotIndex));
    }

    void close() {
        context.logWorker().execute(() -> {
            try {
                store.close();
            } catch (IOException e) {
                LOG.warn("Cannot close the log of group {}: {}", context.groupName(), e.toString());
            }
        });
    }

    private void submitBatch(LogBatch batch, boolean isRetry) {
        context.logWorker().execute(() -> {
            try {
                store.appendBatch(batch, segmentBytes, workerRandom);
                replicaExecutor.execute(() -> {
                    problem = "";
                    node.finishWrite();
                });
            } catch (IOException e) {
                if (!store.hasFreeFile()) {
                    replicaExecutor.execute(() -> node.getCompaction().requestSnapshot());
                }
                if (!isRetry) {
                    LOG.error(
                            "Group {} cannot write its log and keeps retrying: {}", context.groupName(), e.toString());
                }
                context.eventLoop()
                        .schedule(
                                RETRY_DELAY,
                                () -> replicaExecutor.execute(() -> {
                                    problem = isRetry ? "the log cannot be written: " + e : "";

                                    submitBatch(batch, true);
                                }));
            }
        });
    }
}
