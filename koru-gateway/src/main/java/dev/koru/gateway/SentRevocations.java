package dev.koru.gateway;

import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import java.util.List;

/** Revocations never expire, so a directive that repeated all of them would soon need several packets for each revert. */
final class SentRevocations {
    private SentRevocations() {}

    /**
     * Returns {@code directive} without the revocations of {@code previous}, which the robot has received on the same
     * connection. That of a retried candidate stays, because it belongs to the present decision.
     */
    static Directive omitSent(Directive directive, Directive previous) {
        DesiredState desired = directive.getDesired();
        List<String> digests = desired.getRevokedDigestsList();
        List<String> sentDigests = previous.getDesired().getRevokedDigestsList();
        if (sentDigests.isEmpty()
                || directive.getCohortId() != previous.getCohortId()
                || directive.getStamp().getGeneration() != previous.getStamp().getGeneration()
                || desired.getLiftedRevocationCount() != previous.getDesired().getLiftedRevocationCount()
                || digests.size() < sentDigests.size()
                || !digests.subList(0, sentDigests.size()).equals(sentDigests)) {
            return directive;
        }
        DesiredState.Builder shortened = desired.toBuilder().clearRevokedDigests();
        if (desired.hasCandidate()
                && sentDigests.contains(desired.getCandidate().getDigest())) {
            shortened.addRevokedDigests(desired.getCandidate().getDigest());
        }
        return directive.toBuilder()
                .setDesired(shortened.addAllRevokedDigests(digests.subList(sentDigests.size(), digests.size())))
                .build();
    }
}
