package dev.koru.consensus;

import dev.koru.consensus.core.RaftNode;
import dev.koru.consensus.storage.CorruptDataException;
import dev.koru.consensus.storage.SnapshotStore;
import dev.koru.consensus.wire.ChunkRequest;
import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.SnapshotChunk;
import dev.koru.consensus.wire.SnapshotMetadata;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, serves and downloads snapshots. Runs on the event loop, with all file access on the snapshot worker. A
 * follower requests one chunk at a time, so the leader keeps no state for a transfer.
 */
final class Snapshotter {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshotter.class);
    private static final int MAX_CHUNK_BYTES = 2 << 20;
    private static final long RETRY_DELAY_MILLIS = 1_000;

    /** A failure is reported for this long. A download fails at the same offset each time, between successful chunks. */
    private static final long PROBLEM_DURATION_MILLIS = 10_000;

    /** Damage would otherwise stay hidden until a member needs the snapshot, when a second disk has already failed. */
    private static final long VERIFICATION_PERIOD_MILLIS = 600_000;

    /** Random intervals keep a majority from stalling for the same snapshot. */
    private static final double MIN_INTERVAL_FRACTION = 0.75;

    /** Blocking work that returns its continuation for the event loop. */
    private interface WorkerTask {
        Runnable run() throws IOException;
    }

    private final ReplicaContext context;
    private final Executor replicaExecutor;
    private final RaftNode node;
    private final SnapshotStore store;
    private final StateMachine<?> stateMachine;
    private final Applier<?> applier;
    private final LongConsumer segmentReleaser;
    private final Consumer<String> haltListener;
    private final Set<MemberId> membersAwaitingChunk = new HashSet<>();
    private final RandomGenerator random;
    private double intervalFraction;
    private boolean isWriting;
    private boolean isStoredSnapshotDamaged;
    private long verificationTimeMillis;
    private String problem = "";
    private long problemEndMillis = Long.MIN_VALUE;
    private long captureTimeMillis = Long.MIN_VALUE;
    private long requestTimeMillis = Long.MIN_VALUE;
    private ChunkRequest nextRequest = ChunkRequest.getDefaultInstance();

    Snapshotter(
            ReplicaContext context,
            Executor replicaExecutor,
            RaftNode node,
            SnapshotStore store,
            StateMachine<?> stateMachine,
            Applier<?> applier,
            LongConsumer segmentReleaser,
            Consumer<String> haltListener) {
        this.haltListener = haltListener;
        this.context = context;
        this.replicaExecutor = replicaExecutor;
        this.node = node;
        this.store = store;
        this.stateMachine = stateMachine;
        this.applier = applier;
        this.segmentReleaser = segmentReleaser;
        this.verificationTimeMillis = context.eventLoop().getTimeMillis() + VERIFICATION_PERIOD_MILLIS;
        this.random = context.environment().createRandom();
        this.intervalFraction = random.nextDouble(MIN_INTERVAL_FRACTION, 1);
    }

    /** Returns why a snapshot failed recently, or the empty string. */
    String getProblem() {
        return isStoredSnapshotDamaged || getTimeMillis() < problemEndMillis ? problem : "";
    }

    /** Starts a download, a local snapshot or a verification if one is due. */
    void startDueWork() {
        boolean isDownloadNeeded = node.getCompaction().pollDownloadRequest();
        if (isWriting) {
            return;
        }
        if (isDownloadNeeded && getTimeMillis() >= requestTimeMillis) {
            requestChunk();
        } else if (isCaptureDue() && getTimeMillis() >= captureTimeMillis) {
            captureSnapshot(applier.getAppliedPosition());
        } else if (getTimeMillis() >= verificationTimeMillis) {
            verificationTimeMillis = getTimeMillis() + VERIFICATION_PERIOD_MILLIS;
            readOnWorker(() -> {}, () -> {
                store.readSnapshot((metadata, input) -> metadata);
                return () -> {};
            });
        }
    }

    void onChunkRequest(MemberId sender, ChunkRequest request) {
        if (!membersAwaitingChunk.add(sender)) {
            return;
        }
        int chunkBytes = (int) Math.min(MAX_CHUNK_BYTES, context.options().snapshotIntervalBytes());
        readOnWorker(() -> membersAwaitingChunk.remove(sender), () -> {
            Optional<SnapshotChunk> chunk = store.readChunk(request, chunkBytes);
            return () -> chunk.ifPresent(present -> node.sendChunk(sender, present));
        });
    }

    void onChunk(SnapshotChunk chunk) {
        long expectedOffset = chunk.getSnapshotIndex() == nextRequest.getSnapshotIndex() ? nextRequest.getOffset() : 0;
        if (isWriting
                || chunk.getOffset() != expectedOffset
                || chunk.getSnapshotIndex() <= node.getLog().getCommitIndex()) {
            return;
        }
        writeOnWorker(() -> {
            if (!store.writeChunk(chunk)) {
                return () -> continueDownload(chunk);
            }
            ParsedSnapshot snapshot =
                    ParsedSnapshot.readFrom(store, stateMachine).orElseThrow();
            long snapshotBytes = store.getSnapshotBytes();
            return () -> {
                applier.installSnapshot(snapshot);
                compactLog(snapshot.metadata(), snapshotBytes);
                requestTimeMillis = Long.MIN_VALUE;
            };
        });
    }

    /** The store replaces a snapshot only with a later one. */
    private boolean isCaptureDue() {
        long appliedIndex = applier.getAppliedPosition().index();
        return node.getCompaction().isSnapshotDue(appliedIndex, intervalFraction)
                || (isStoredSnapshotDamaged && appliedIndex > node.getLog().getSnapshotIndex());
    }

    private void continueDownload(SnapshotChunk storedChunk) {
        long nextOffset = storedChunk.getOffset() + storedChunk.getData().size();
        if (nextOffset < storedChunk.getTotalBytes()) {
            nextRequest = ChunkRequest.newBuilder()
                    .setSnapshotIndex(storedChunk.getSnapshotIndex())
                    .setOffset(nextOffset)
                    .build();
            requestChunk();
        }
    }

    private void requestChunk() {
        requestTimeMillis = getTimeMillis() + RETRY_DELAY_MILLIS;
        node.sendChunkRequest(nextRequest);
    }

    private void captureSnapshot(LogPosition position) {
        SnapshotMetadata metadata = SnapshotMetadata.newBuilder()
                .setIndex(position.index())
                .setTerm(position.term())
                .setConfiguration(node.getLog().getConfigurationAt(position.index()))
                .build();
        SnapshotWriter writer = stateMachine.captureSnapshot();
        intervalFraction = random.nextDouble(MIN_INTERVAL_FRACTION, 1);
        writeOnWorker(() -> {
            store.saveSnapshot(metadata, writer::writeTo);
            long snapshotBytes = store.getSnapshotBytes();
            return () -> compactLog(metadata, snapshotBytes);
        });
    }

    private void compactLog(SnapshotMetadata metadata, long snapshotBytes) {
        isStoredSnapshotDamaged = false;
        node.onSnapshotSaved(metadata, snapshotBytes);
        segmentReleaser.accept(metadata.getIndex());
    }

    /** Local snapshots and downloads share the spare file, so a download restarts unless {@code task} continues it. */
    private void writeOnWorker(WorkerTask task) {
        isWriting = true;
        nextRequest = ChunkRequest.getDefaultInstance();
        runOnWorker(() -> isWriting = false, task);
    }

    /** The applied state is intact, so a new snapshot repairs a stored one that {@code task} cannot read. */
    private void readOnWorker(Runnable cleanup, WorkerTask task) {
        runOnWorker(cleanup, () -> {
            try {
                return task.run();
            } catch (IOException e) {
                LOG.warn(
                        "The snapshot of group {} is damaged and will be replaced: {}",
                        context.groupName(),
                        e.toString());
                return () -> {
                    isStoredSnapshotDamaged = true;
                    problem = "the stored snapshot is damaged: " + e;
                };
            }
        });
    }

    private void runOnWorker(Runnable cleanup, WorkerTask task) {
        context.snapshotWorker().execute(() -> {
            Runnable continuation = runTask(task);
            replicaExecutor.execute(() -> {
                cleanup.run();
                continuation.run();
            });
        });
    }

    private Runnable runTask(WorkerTask task) {
        try {
            return task.run();
        } catch (UnreadableDataException e) {
            return () -> haltListener.accept(e.getMessage());
        } catch (CorruptDataException e) {
            throw new UncheckedIOException("Group " + context.groupName() + " is corrupt; a restart repairs it", e);
        } catch (IOException e) {
            LOG.warn("A snapshot of group {} failed and will be retried: {}", context.groupName(), e.toString());
            return () -> {
                captureTimeMillis = getTimeMillis() + RETRY_DELAY_MILLIS;
                problem = "a snapshot cannot be written: " + e;
                problemEndMillis = getTimeMillis() + PROBLEM_DURATION_MILLIS;
            };
        }
    }

    private long getTimeMillis() {
        return context.eventLoop().getTimeMillis();
    }
}
