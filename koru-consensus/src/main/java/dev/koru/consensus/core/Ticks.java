package dev.koru.consensus.core;

import java.time.Duration;

/** Timeouts, in ticks. A stalled event loop skips ticks, so a replica does not attribute its own pause to its peers. */
public final class Ticks {
    public static final Duration PERIOD = Duration.ofMillis(25);

    /** The period of heartbeats and of the retransmission of probes and state requests. */
    static final int HEARTBEAT = 2;

    /** The period of the heartbeats that request a response. */
    static final int RESPONSE_REQUEST = 8;

    /** How long after contact with a leader a replica refuses pre-votes. */
    static final int LEADER_CONTACT = 10;

    static final int MIN_ELECTION = 12;
    static final int MAX_ELECTION = 24;

    /** The longest election timeout when there is evidence that the group has no leader. */
    static final int MAX_EXPEDITED_ELECTION = 4;

    /** How long a leader waits for an append response before it tests whether the request was lost. */
    static final int APPEND_RESPONSE = 8;

    /** How long after its last response a peer counts as reachable. */
    static final int PEER_RESPONSE = 40;

    /** How long a leader's own write may take before it transfers leadership to a faster voter. */
    static final int LEADER_WRITE = 80;

    /** How long a leader may fail to commit before it steps down. */
    static final int COMMIT = 400;

    /** How long a learner may be silent before it is removed. */
    static final int LEARNER_RESPONSE = 400;

    private Ticks() {}
}
