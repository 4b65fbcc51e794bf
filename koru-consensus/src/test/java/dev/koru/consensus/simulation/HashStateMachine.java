package dev.koru.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.consensus.LogPosition;
import dev.koru.consensus.SnapshotWriter;
import dev.koru.consensus.StateMachine;
import dev.koru.consensus.UnreadableDataException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;

/** Folds all entries into a hash, and reports each step to the {@link History}. A command returns its own id. */
public final class HashStateMachine implements StateMachine<Long> {
    /** Makes a snapshot span several chunks. */
    private static final int SNAPSHOT_PADDING_BYTES = 5_000;

    private final History history;
    private final String nodeName;
    private LogPosition position = new LogPosition(0, 0, 0);
    private long stateHash;
    private boolean isLeader;
    private boolean canReadData = true;
    private int installedSnapshotCount;

    public HashStateMachine(History history, String nodeName) {
        this.history = history;
        this.nodeName = nodeName;
    }

    public LogPosition getPosition() {
        return position;
    }

    public long getStateHash() {
        return stateHash;
    }

    /** Behaves from now on like an earlier release that receives a later format. */
    public void rejectAllData() {
        canReadData = false;
    }

    public int getInstalledSnapshotCount() {
        return installedSnapshotCount;
    }

    @Override
    public Long apply(LogPosition next, ByteString command) {
        checkReadable();
        long commandId = command.asReadOnlyByteBuffer().getLong();
        stateHash = stateHash * 1_000_003 + command.hashCode();
        applyInternalEntry(next);
        history.recordCommand(commandId, next.index());
        return commandId;
    }

    @Override
    public void applyInternalEntry(LogPosition next) {
        if (next.index() != position.index() + 1) {
            throw new AssertionError(nodeName + " applied " + next + " after " + position);
        }
        position = next;
        history.recordState(position, stateHash);
    }

    @Override
    public SnapshotWriter captureSnapshot() {
        long capturedHash = stateHash;
        return output -> {
            output.write(new byte[SNAPSHOT_PADDING_BYTES]);
            new DataOutputStream(output).writeLong(capturedHash);
        };
    }

    @Override
    public Runnable readSnapshot(LogPosition snapshotPosition, InputStream input) throws IOException {
        checkReadable();
        input.skipNBytes(SNAPSHOT_PADDING_BYTES);
        long snapshotHash = new DataInputStream(input).readLong();
        return () -> {
            position = snapshotPosition;
            stateHash = snapshotHash;
            installedSnapshotCount++;
            history.recordState(position, stateHash);
        };
    }

    @Override
    public void onLeadershipGained(long term) {
        assertThat(isLeader).isFalse();
        assertThat(position.term()).isEqualTo(term);
        isLeader = true;
        history.recordLeader(position.generation(), term, nodeName);
    }

    @Override
    public void onLeadershipLost() {
        assertThat(isLeader).isTrue();
        isLeader = false;
    }

    private void checkReadable() {
        if (!canReadData) {
            throw new UnreadableDataException("unknown format");
        }
    }
}
