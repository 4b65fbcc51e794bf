package dev.koru.agent.fencing;

import dev.koru.protocol.TokenBucket;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.EventLoop;
import java.util.Optional;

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

    /**
     * Returns the robot's known-good model if it must be staged now. That is only the cohort's known-good model, or one of
     * its fallbacks in a freeze window or under a hold; otherwise the robot is about to replace it, or the cluster may not have it.
     */
    Optional<ModelManifest> findDueModel(DesiredState desired) {
        String digest = state.getState().getKnownGood().getDigest();
        boolean due = !digest.equals(verifiedDigest)
                || (desired.hasCandidate() && desired.getRolloutId() != verifiedRolloutId);
        return ModelSlots.findManifest(desired, digest)
                .filter(model -> due
                        && (desired.getFrozen()
                                || model.equals(desired.getKnownGood())
                                || state.isHeld(desired.getKnownGood().getDigest())));
    }

    boolean isVerified() {
        return verifiedDigest.equals(state.getKnownGoodDigest());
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
