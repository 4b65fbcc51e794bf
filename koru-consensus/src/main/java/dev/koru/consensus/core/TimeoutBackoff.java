package dev.koru.consensus.core;

/**
 * Extends the election and check-quorum timeouts after pauses of the peers, and while elections are frequent, which indicates
 * overloaded nodes rather than failed ones. A single election extends nothing, and a leadership transfer does not count. See
 * journal/wide-area.md.
 */
final class TimeoutBackoff {
    private static final int TICKS_PER_ELECTION = 20;
    private static final int MAX_ELECTION_COUNT = 3;

    /** One election is forgotten after each such period without another. */
    private static final int DECAY_TICKS = 2_400;

    /** The shortest election timeout is this many times the longest recent silence of a peer. */
    private static final int SILENCE_FACTOR = 3;

    /** A controller failover must end before gateways report a lost majority. */
    private static final int MAX_SILENCE_EXTENSION_TICKS = 24;

    /** The extension for silences shrinks by one tick in each such period. */
    private static final int SILENCE_DECAY_TICKS = 400;

    private int silenceExtensionTicks;
    private int silenceAgeTicks;
    private long lastTerm;
    private int recentElectionCount;
    private int stableTickCount;
    private boolean hasLostLeader;
    private boolean toleratesPauses;

    void setPauseTolerance(boolean enabled) {
        toleratesPauses = enabled;
    }

    int getTicks() {
        return Math.max(
                toleratesPauses ? MAX_SILENCE_EXTENSION_TICKS : silenceExtensionTicks,
                (recentElectionCount - 1) * TICKS_PER_ELECTION);
    }

    /** Records the time between two heartbeats of a peer that has not failed. A very long one was a fault, and predicts no pause. */
    void recordSilence(long tickCount) {
        long extensionTicks = Math.min(MAX_SILENCE_EXTENSION_TICKS, SILENCE_FACTOR * tickCount - Ticks.MIN_ELECTION);
        if (tickCount <= Ticks.PEER_RESPONSE && extensionTicks >= silenceExtensionTicks) {
            silenceExtensionTicks = (int) extensionTicks;
            silenceAgeTicks = 0;
        }
    }

    /** Records that the leader went silent, or that this replica lost its leadership against its will. */
    void recordLeaderLoss() {
        hasLostLeader = true;
    }

    void onTick(long term, boolean hasLeader) {
        if (++silenceAgeTicks % SILENCE_DECAY_TICKS == 0) {
            silenceExtensionTicks = Math.max(0, silenceExtensionTicks - 1);
        }
        if (hasLeader && term != lastTerm) {
            recentElectionCount =
                    lastTerm == 0 ? 0 : Math.min(MAX_ELECTION_COUNT, recentElectionCount + (hasLostLeader ? 1 : 0));
            hasLostLeader = false;
            lastTerm = term;
            stableTickCount = 0;
        } else if (++stableTickCount == DECAY_TICKS) {
            recentElectionCount = Math.max(0, recentElectionCount - 1);
            stableTickCount = 0;
        }
    }
}
