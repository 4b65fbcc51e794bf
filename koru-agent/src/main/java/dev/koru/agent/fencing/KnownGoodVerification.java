package dev.koru.agent.fencing;

import dev.koru.protocol.TokenBucket;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.runtime.EventLoop;

/**
 * Decides when the known-good model is staged again, which replaces a damaged or missing file: after a start, a recall or
 * a failure of that model, and before the candidate of each rollout, whose revert target it is.
 */
final class KnownGoodVerification {
    /** An intact model that keeps failing must not keep interrupting the download of its replacement. */
    private static final double FAILURE_INTERVAL_SECONDS = 600;

    private final EventLoop eventLoop;
    private final FencingState state;
    private final TokenBucket failureLimit;
    private String verifiedDigest = "";
    private long verifiedRolloutId;

    KnownGoodVerification(EventLoop eventLoop, FencingState state) {
        this.eventLoop = eventLoop;
        this.state = state;
        failureLimit = new TokenBucket(1 / FAILURE_INTERVAL_SECONDS, 1, eventLoop.getTimeMillis());
    }

    /** Returns false for a known-good model that {@code desired} does not name, because the cluster may not have it. */
    boolean isDue(DesiredState desired) {
        String digest = desired.getKnownGood().getDigest();
        return desired.hasKnownGood()
                && digest.equals(state.getKnownGoodDigest())
                && (!digest.equals(verifiedDigest)
                        || (desired.hasCandidate() && desired.getRolloutId() != verifiedRolloutId));
    }

    void recordStagedModel(String digest, DesiredState desired) {
        if (digest.equals(state.getKnownGoodDigest())) {
            verifiedDigest = digest;
            verifiedRolloutId = desired.getRolloutId();
        }
    }

    void recordDamage() {
        verifiedDigest = "";
    }

    void recordFailure() {
        if (failureLimit.tryAcquire(1, eventLoop.getTimeMillis())) {
            recordDamage();
        }
    }
}
