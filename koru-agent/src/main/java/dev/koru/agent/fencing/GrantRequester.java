package dev.koru.agent.fencing;

import dev.koru.agent.control.Diagnosis;
import dev.koru.protocol.wire.Grant;
import dev.koru.protocol.wire.GrantRefusal;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Requests one grant at a time, and measures its validity from the moment at which the nonce was sent. */
final class GrantRequester {
    private static final int MISSING_GRANTS_THRESHOLD = 3;
    private static final long MIN_RETRY_MILLIS = 200;
    private static final long MAX_RETRY_MILLIS = 10_000;

    /** An unanswered request. */
    record Request(long nonce, String digest, long sendTimeMillis) {}

    private final EventLoop eventLoop;
    private final RandomGenerator random;
    private final Consumer<GrantRequest> output;
    private final DeadlineTimer retryTimer;
    private @Nullable Request request;
    private int missedGrantCount;
    private String refusalCause = "";

    GrantRequester(EventLoop eventLoop, RandomGenerator random, Consumer<GrantRequest> output, Runnable onRetry) {
        this.eventLoop = eventLoop;
        this.random = random;
        this.output = output;
        retryTimer = new DeadlineTimer(eventLoop, onRetry);
    }

    /** Sends a request, unless an earlier one can still be granted or its retry delay has not passed. */
    void requestGrant(String digest, boolean running, long grantTtlMillis) {
        if (retryTimer.isPending()) {
            return;
        }
        if (request != null) {
            missedGrantCount++;
        }
        request = new Request(random.nextLong(), digest, eventLoop.getTimeMillis());
        retryTimer.setDelay(Math.max(MIN_RETRY_MILLIS, grantTtlMillis));
        output.accept(GrantRequest.newBuilder()
                .setNonce(request.nonce())
                .setDigest(digest)
                .setRunning(running)
                .build());
    }

    /** Returns when the nonce of {@code grant} was sent, or empty unless the grant answers the latest request in time. */
    OptionalLong acceptGrant(Grant grant) {
        if (request == null
                || request.nonce() != grant.getNonce()
                || !request.digest().equals(grant.getDigest())) {
            return OptionalLong.empty();
        }
        long sendTimeMillis = request.sendTimeMillis();
        if (eventLoop.getTimeMillis() >= sendTimeMillis + grant.getDirective().getGrantTtlMillis()) {
            return OptionalLong.empty();
        }
        completeRequest(MIN_RETRY_MILLIS);
        return OptionalLong.of(sendTimeMillis);
    }

    /** Returns false unless {@code refusal} answers the latest request. */
    boolean acceptRefusal(GrantRefusal refusal) {
        if (request == null || request.nonce() != refusal.getNonce()) {
            return false;
        }
        long delayMillis = Math.max(MIN_RETRY_MILLIS, Math.min(refusal.getRetryAfterMillis(), MAX_RETRY_MILLIS));
        completeRequest(delayMillis + random.nextLong(delayMillis));
        refusalCause = switch (refusal.getReason()) {
            case REASON_NO_MAJORITY -> "the controllers have no majority";
            case REASON_NOT_MONITORED -> "the robot's reports do not reach the gate";
            case REASON_RATE_LIMITED -> "the site has reached site_activations_per_second";
            default -> "the gateway refuses the grant: " + refusal.getReason();
        };
        return true;
    }

    Diagnosis getDiagnosis() {
        return missedGrantCount >= MISSING_GRANTS_THRESHOLD
                ? new Diagnosis(
                        RobotStatus.Condition.CONDITION_MISSING_GRANTS,
                        "no grant arrives within grant_ttl of its request")
                : new Diagnosis(RobotStatus.Condition.CONDITION_AWAITING_GRANT, refusalCause);
    }

    void cancelRequest() {
        request = null;
        missedGrantCount = 0;
        refusalCause = "";
    }

    private void completeRequest(long retryDelayMillis) {
        cancelRequest();
        retryTimer.setDelay(retryDelayMillis);
    }
}
