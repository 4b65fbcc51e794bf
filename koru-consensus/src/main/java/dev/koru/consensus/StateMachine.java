package dev.koru.consensus;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * The deterministic state that a {@link ReplicatedLog} replicates. All methods except {@link #readSnapshot} run on the
 * event loop of the group, and never inside a call to {@link ReplicatedLog} or {@link RaftHost}.
 *
 * <p>An instance starts empty. It receives the latest snapshot, if one exists, and then every later committed entry in
 * index order. A replica that lags behind the leader's log receives a newer snapshot instead of the missing entries.
 *
 * @param <R> the result of a command
 */
public interface StateMachine<R> {
    /**
     * Applies a committed command. {@link UnreadableDataException} halts the replica and any other exception halts the
     * process, so an invalid command needs an error result.
     */
    R apply(LogPosition position, ByteString command);

    /** Reports a committed entry without a command: the first entry of a term, or a membership change. */
    default void applyInternalEntry(LogPosition position) {}

    /** Captures the current state. The returned writer runs on a worker thread while later entries are applied. */
    SnapshotWriter captureSnapshot();

    /**
     * Parses a snapshot on a worker thread, without accessing the current state. The checksum is already verified.
     *
     * @return a task that runs on the event loop and replaces the whole state
     */
    Runnable readSnapshot(LogPosition position, InputStream input) throws IOException;

    /** A learner becomes a voter only once this is true, which lets it fetch the data that a snapshot only refers to. */
    default boolean isReadyToVote() {
        return true;
    }

    /** Runs when this replica leads {@code term} and has applied all entries of earlier terms. */
    default void onLeadershipGained(long term) {}

    /** Runs once after each {@link #onLeadershipGained}. It can run long after another replica became leader. */
    default void onLeadershipLost() {}

    /** Runs when {@link LogStatus#leaderName} changes. */
    default void onLeaderChanged() {}

    /** Runs before the replica halts because of a later generation. It will never apply {@code unappliedCommands}. */
    default void onSuperseded(List<ByteString> unappliedCommands) {}
}
