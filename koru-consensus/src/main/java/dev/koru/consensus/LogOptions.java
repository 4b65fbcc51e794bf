package dev.koru.consensus;

import java.time.Duration;

/**
 * The limits of one replica.
 *
 * @param snapshotIntervalBytes the largest log growth between snapshots, unless the previous snapshot is larger. The log
 *     normally uses little more than this in memory and on disk, and a restart replays at most about this much.
 * @param maxPendingBytes the size of unapplied entries above which proposals are refused
 * @param batchInterval the shortest time between two batches of a leader. It adds up to this much commit latency under
 *     load, and saves the syncs and wake-ups that dominate the CPU cost. An idle leader does not wait. Unless it is
 *     zero, followers learn of a commit only with the next batch or heartbeat.
 */
public record LogOptions(long snapshotIntervalBytes, long maxPendingBytes, Duration batchInterval) {
    /** For a group with a low write rate. */
    public static final LogOptions DEFAULT = new LogOptions(8 << 20, 32 << 20);

    /** For a group that writes many megabytes per second. */
    public static final LogOptions HIGH_THROUGHPUT = new LogOptions(64 << 20, 32 << 20, Duration.ofMillis(5));

    /** Creates options without a batch interval. */
    public LogOptions(long snapshotIntervalBytes, long maxPendingBytes) {
        this(snapshotIntervalBytes, maxPendingBytes, Duration.ZERO);
    }

    public LogOptions {
        if (snapshotIntervalBytes <= 0 || maxPendingBytes <= 0) {
            throw new IllegalArgumentException("snapshotIntervalBytes=%d and maxPendingBytes=%d must be positive"
                    .formatted(snapshotIntervalBytes, maxPendingBytes));
        }
    }
}
