package dev.koru.gateway;

import dev.koru.protocol.wire.ConfirmationRequest;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Runs numbered rounds of quorum confirmation (the read-index procedure of Raft). A nonce takes a ticket when it
 * arrives: the number of the first round that has not begun. Any confirmed round at or above the ticket therefore began
 * after the nonce arrived. Thread-safe.
 */
final class QuorumConfirmer {
    private static final Duration ROUND_PERIOD = Duration.ofMillis(250);
    private static final long MIN_COALESCING_DELAY_MILLIS = 10;
    /** Bounds the early rounds of all gateways together, because every controller answers each one. */
    private static final double MAX_CLUSTER_ROUNDS_PER_SECOND = 1000;
    /** Longer than a controller election, so that a failover does not send robots to other gateways. */
    private static final long MAJORITY_TIMEOUT_MILLIS = 1500;
    /** A new leader that holds a rollback confirms nothing until its takeover wait ends, after 1.1 s by default. */
    private static final long TAKEOVER_TIMEOUT_MILLIS = 2500;

    private final EventLoop eventLoop;
    private final Consumer<ControllerRequest> controllers;
    private final AtomicLong lastRound = new AtomicLong();
    private final AtomicBoolean roundScheduled = new AtomicBoolean();
    private volatile long coalescingDelayMillis = MIN_COALESCING_DELAY_MILLIS;
    private volatile long majorityDeadlineMillis = Long.MIN_VALUE;

    QuorumConfirmer(EventLoop eventLoop, Consumer<ControllerRequest> controllers) {
        this.eventLoop = eventLoop;
        this.controllers = controllers;
    }

    void start() {
        eventLoop.scheduleRepeating(ROUND_PERIOD, this::beginRound);
    }

    void applyView(FleetView view) {
        coalescingDelayMillis = Math.max(
                MIN_COALESCING_DELAY_MILLIS, (long) (1000 / view.getGatewayShare(MAX_CLUSTER_ROUNDS_PER_SECOND)));
    }

    long takeTicket() {
        return lastRound.get() + 1;
    }

    /** Begins a round ahead of the periodic one. */
    void requestRound() {
        if (roundScheduled.compareAndSet(false, true)) {
            eventLoop.schedule(Duration.ofMillis(coalescingDelayMillis), () -> {
                roundScheduled.set(false);
                beginRound();
            });
        }
    }

    void recordConfirmation() {
        majorityDeadlineMillis = eventLoop.getTimeMillis() + MAJORITY_TIMEOUT_MILLIS;
    }

    /** An election also shows that a majority exists. */
    void recordElection() {
        majorityDeadlineMillis = eventLoop.getTimeMillis() + TAKEOVER_TIMEOUT_MILLIS;
    }

    /** A health indication only: grants and leases depend on tickets. */
    boolean hasMajority() {
        return eventLoop.getTimeMillis() < majorityDeadlineMillis;
    }

    private void beginRound() {
        controllers.accept(ControllerRequest.newBuilder()
                .setConfirmationRequest(ConfirmationRequest.newBuilder().setRequestId(lastRound.incrementAndGet()))
                .build());
    }
}
