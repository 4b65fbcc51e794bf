package dev.koru.consensus.core;

/** Decides when a replica needs a snapshot, and bounds the size of its log (section 5.1). */
public final class Compaction {
    private static final long MIN_EARLY_INTERVAL_BYTES = 4 << 20;

    private final RaftLog log;
    private final long intervalBytes;
    private final boolean hasDiscardedState;
    private long snapshotBytes;
    private boolean isDownloadRequested;
    private boolean isSnapshotRequested;

    /**
     * Creates the policy for {@code log}.
     *
     * @param hasDiscardedState whether the state machine holds a discarded history, which only a snapshot can replace
     */
    public Compaction(RaftLog log, long intervalBytes, long snapshotBytes, boolean hasDiscardedState) {
        this.log = log;
        this.intervalBytes = intervalBytes;
        this.hasDiscardedState = hasDiscardedState;
        compactLog(snapshotBytes, log.getLastIndex());
    }

    /**
     * Returns whether the log has grown by {@code intervalFraction} of the snapshot interval.
     * A group of a later generation always has a snapshot, for the replicas that discarded an earlier one.
     */
    public boolean isSnapshotDue(long appliedIndex, double intervalFraction) {
        return log.countBytes(log.getSnapshotIndex(), appliedIndex) >= intervalFraction * getReplayLimitBytes()
                || (isSnapshotRequested && appliedIndex > log.getSnapshotIndex())
                || (log.getSnapshotIndex() == 0
                        && log.getConfigurationAt(appliedIndex).getGeneration() > 1);
    }

    /** Returns whether so many committed entries await a snapshot that no commands may be appended. */
    public boolean isLogFull() {
        return log.countBytes(log.getSnapshotIndex(), log.getCommitIndex()) > 4 * getThresholdBytes();
    }

    /** Returns whether the leader has offered a snapshot that this replica needs since the previous call. */
    public boolean pollDownloadRequest() {
        boolean wasRequested = isDownloadRequested;
        isDownloadRequested = false;
        return wasRequested;
    }

    /** Makes the next snapshot due at once, because it frees segment files for a log that cannot grow. */
    public void requestSnapshot() {
        isSnapshotRequested = true;
    }

    void requestDownload() {
        isDownloadRequested = true;
    }

    boolean isSnapshotRequired() {
        return hasDiscardedState && log.getSnapshotIndex() == 0;
    }

    /** Discards covered entries, but keeps a short tail and, within a limit, those after {@code slowestMatchIndex}. */
    void compactLog(long newSnapshotBytes, long slowestMatchIndex) {
        snapshotBytes = newSnapshotBytes;
        isSnapshotRequested = false;
        long neededBytes = log.countBytes(slowestMatchIndex, log.getSnapshotIndex());
        log.compactPrefix(Math.max(intervalBytes / 8, Math.min(neededBytes, 2 * getThresholdBytes())));
    }

    /** A small snapshot is cheap, and replaying the log on a cold JVM is not. See journal/power-loss.md. */
    private long getReplayLimitBytes() {
        return Math.min(getThresholdBytes(), Math.max(MIN_EARLY_INTERVAL_BYTES, 2 * snapshotBytes));
    }

    private long getThresholdBytes() {
        return Math.max(intervalBytes, snapshotBytes);
    }
}
