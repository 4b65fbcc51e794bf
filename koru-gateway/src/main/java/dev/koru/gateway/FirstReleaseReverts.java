package dev.koru.gateway;

import dev.koru.protocol.wire.DesiredState;
import java.util.List;

/**
 * An agent of the first release has one fallback, which a rollback consumes, so a second revocation would stop its robot.
 * It therefore prefetches the next fallback, and gets a few seconds to enter that with a grant before the revocation
 * follows. One instance serves one connection, on its shard's event loop.
 */
final class FirstReleaseReverts {
    /** With the agent's revert timeout of 20 s, a robot that cannot switch still stops within 30 s of the rollback. */
    private static final long REVOCATION_DELAY_MILLIS = 8000;

    private DesiredState previous = DesiredState.getDefaultInstance();
    private String delayedDigest = "";
    private long revocationDueMillis;

    /** Returns the state to send in place of {@code masked}. */
    DesiredState adaptState(DesiredState masked, long nowMillis) {
        List<String> newlyRevoked = masked.getRevokedDigestsList().stream()
                .filter(digest -> !previous.getRevokedDigestsList().contains(digest))
                .toList();
        // A canary would fall back to the revoked model.
        if (previous.getReverted()
                && !previous.hasCandidate()
                && previous.getFallbacksCount() > 0
                && !isDelaying()
                && newlyRevoked.equals(List.of(previous.getKnownGood().getDigest()))) {
            delayedDigest = previous.getKnownGood().getDigest();
            revocationDueMillis = nowMillis + REVOCATION_DELAY_MILLIS;
        } else if (!newlyRevoked.isEmpty() || isRevocationDue(nowMillis)) {
            delayedDigest = "";
        }
        previous = masked;
        DesiredState.Builder adapted = masked.toBuilder()
                .clearRevokedDigests()
                .addAllRevokedDigests(masked.getRevokedDigestsList().stream()
                        .filter(digest -> !digest.equals(delayedDigest))
                        .toList());
        if (masked.getReverted() && !masked.hasPrefetch() && masked.getFallbacksCount() > 0) {
            adapted.setPrefetch(masked.getFallbacks(0));
        }
        return adapted.build();
    }

    boolean isDelaying() {
        return !delayedDigest.isEmpty();
    }

    boolean isRevocationDue(long nowMillis) {
        return isDelaying() && nowMillis >= revocationDueMillis;
    }
}
