package dev.koru.agent.fencing;

import dev.koru.agent.storage.Activation;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Prevents flapping. Each failure of an activation doubles its backoff, and a candidate that failed twice is not tried
 * again in its rollout. A known-good model is always retried, because the robot has no other way to converge.
 */
final class RetryPolicy {
    private static final int MAX_CANDIDATE_FAILURES = 2;
    private static final long MIN_BACKOFF_MILLIS = 10_000;
    private static final int MAX_BACKOFF_DOUBLINGS = 6;
    private static final long UNPROVEN_MILLIS = 60_000;
    private static final long STABLE_RUN_MILLIS = 600_000;
    private static final long ATTRIBUTION_WINDOW_MILLIS = 30_000;

    private final EventLoop eventLoop;
    private final FencingState state;
    private final DeadlineTimer provenTimer;
    private long lastFailureMillis;
    private @Nullable Activation expiredActivation;
    private long expiryMillis;
    private long candidateStartMillis;
    private @Nullable Activation suspectedActivation;
    private int suspectedExpiryCount;

    RetryPolicy(EventLoop eventLoop, FencingState state) {
        this.eventLoop = eventLoop;
        this.state = state;
        provenTimer = new DeadlineTimer(eventLoop, state::clearUnprovenActivation);
        lastFailureMillis = eventLoop.getTimeMillis();
    }

    /** Counts a crash of the whole robot during the first minute of a candidate. */
    void start() {
        if (state.getState().hasUnprovenActivation()) {
            recordFailure(state.getState().getUnprovenActivation());
        }
    }

    boolean isExhausted(Activation activation) {
        return activation.getCandidate() && state.countFailures(activation) >= MAX_CANDIDATE_FAILURES;
    }

    /** Returns the earliest time of the next attempt. */
    long getRetryTimeMillis(Activation activation) {
        int failureCount = state.countFailures(activation)
                + (Objects.equals(activation, suspectedActivation) ? suspectedExpiryCount : 0);
        return failureCount == 0
                ? Long.MIN_VALUE
                : lastFailureMillis + (MIN_BACKOFF_MILLIS << Math.min(failureCount - 1, MAX_BACKOFF_DOUBLINGS));
    }

    void recordFailure(Activation activation) {
        lastFailureMillis = eventLoop.getTimeMillis();
        state.addFailure(activation);
    }

    void onCandidateStarted(Activation activation) {
        candidateStartMillis = eventLoop.getTimeMillis();
        state.setUnprovenActivation(activation);
        provenTimer.setDelay(UNPROVEN_MILLIS);
    }

    void onCandidateEnded() {
        provenTimer.cancel();
        state.clearUnprovenActivation();
    }

    void onLeaseExpired(Activation activation) {
        expiredActivation = activation;
        expiryMillis = eventLoop.getTimeMillis();
    }

    /**
     * Attributes the last lease expiry. The model may have cut the link if contact returned soon after the revert,
     * through a gateway that had been healthy well before it. A Wi-Fi outage looks the same, so this only delays the next
     * attempt. The gate, which has controls, decides whether the model is at fault.
     */
    void onContact(long gatewayHealthyMillis) {
        long elapsedMillis = eventLoop.getTimeMillis() - expiryMillis;
        if (expiredActivation != null
                && elapsedMillis <= ATTRIBUTION_WINDOW_MILLIS
                && gatewayHealthyMillis >= elapsedMillis + ATTRIBUTION_WINDOW_MILLIS) {
            postponeAttempt(expiredActivation, expiryMillis - candidateStartMillis < STABLE_RUN_MILLIS);
        }
        expiredActivation = null;
    }

    /** Backs off without counting a failure. If {@code consecutive}, the previous backoff of this activation doubles. */
    void postponeAttempt(Activation activation, boolean consecutive) {
        suspectedExpiryCount =
                consecutive && Objects.equals(activation, suspectedActivation) ? suspectedExpiryCount + 1 : 1;
        suspectedActivation = activation;
        lastFailureMillis = eventLoop.getTimeMillis();
    }

    /** Returns true from a lease expiry until {@link #onContact}. */
    boolean isAwaitingContact() {
        return expiredActivation != null;
    }
}
