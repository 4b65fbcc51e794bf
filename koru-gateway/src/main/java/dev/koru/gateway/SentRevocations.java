package dev.koru.gateway;

import dev.koru.protocol.Components;
import dev.koru.protocol.wire.ComponentState;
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
        if (directive.getCohortId() != previous.getCohortId()
                || directive.getStamp().getGeneration() != previous.getStamp().getGeneration()) {
            return directive;
        }
        Directive.Builder shortened =
                directive.toBuilder().setDesired(omitSent(directive.getDesired(), previous.getDesired()));
        for (int index = 0; index < directive.getComponentsCount(); index++) {
            ComponentState state = directive.getComponents(index);
            shortened.setComponents(
                    index,
                    state.toBuilder()
                            .setDesired(omitSent(
                                    state.getDesired(), Components.getDesiredState(previous, state.getComponent()))));
        }
        return shortened.build();
    }

    private static DesiredState omitSent(DesiredState desired, DesiredState previous) {
        List<String> digests = desired.getRevokedDigestsList();
        List<String> sentDigests = previous.getRevokedDigestsList();
        if (sentDigests.isEmpty()
                || desired.getLiftedRevocationCount() != previous.getLiftedRevocationCount()
                || digests.size() < sentDigests.size()
                || !digests.subList(0, sentDigests.size()).equals(sentDigests)) {
            return desired;
        }
        DesiredState.Builder shortened = desired.toBuilder().clearRevokedDigests();
        if (desired.hasCandidate()
                && sentDigests.contains(desired.getCandidate().getDigest())) {
            shortened.addRevokedDigests(desired.getCandidate().getDigest());
        }
        return shortened
                .addAllRevokedDigests(digests.subList(sentDigests.size(), digests.size()))
                .build();
    }
}
