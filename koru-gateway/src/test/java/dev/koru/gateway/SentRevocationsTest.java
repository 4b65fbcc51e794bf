package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.Stamp;
import java.util.List;
import org.junit.jupiter.api.Test;

class SentRevocationsTest {
    private final Directive previous = createDirective("a", "b").build();

    @Test
    void keepsOnlyNewRevocationsAndThatOfARetriedCandidate() {
        Directive.Builder directive = createDirective("a", "b", "c");
        directive.getDesiredBuilder().getCandidateBuilder().setDigest("a");
        assertThat(SentRevocations.omitSent(directive.build(), previous)
                        .getDesired()
                        .getRevokedDigestsList())
                .containsExactly("a", "c");
    }

    @Test
    void repeatsAllAfterAMoveARestoreOrASkippedRetry() {
        Directive.Builder retried = createDirective("a", "b");
        retried.getDesiredBuilder().setLiftedRevocationCount(1);
        for (Directive.Builder directive : List.of(
                retried,
                createDirective("a", "b").setCohortId(1),
                createDirective("a", "b").setStamp(Stamp.newBuilder().setGeneration(2)))) {
            assertThat(SentRevocations.omitSent(directive.build(), previous)).isEqualTo(directive.build());
        }
    }

    private static Directive.Builder createDirective(String... revokedDigests) {
        return Directive.newBuilder()
                .setDesired(DesiredState.newBuilder().addAllRevokedDigests(List.of(revokedDigests)));
    }
}
