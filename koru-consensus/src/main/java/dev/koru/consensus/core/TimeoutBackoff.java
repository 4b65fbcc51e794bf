package dev.koru.consensus.core;

/**
 * Extends the election and check-quorum timeouts while elections are frequent, which indicates overloaded nodes rather
 * than failed ones. A single election extends nothing, and a leadership transfer does not count.
 */
final class TimeoutBackoff {
    private static final int TICKS_PER_ELECTION = 20;
    private static final int MAX_ELECTION_COUNT = 3;

    /** One election is forgotten after each such period without another. */
    private static final int DECAY_TICKS = 2_400;

    private long lastTerm;
    private int recentElectionCount;
    private int stableTickCount;
    private boolean hasLostLeader;

    int getTicks() {
        return Math.max(0, recentElectionCount - 1) * TICKS_PER_ELECTION;
    }

    /** Records that the leader went silent, or that this replica lost its leadership against its will. */
    void recordLeaderLoss() {
        hasLostLeader = true;
    }

    void onTick(long term, boolean hasLeader) {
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
