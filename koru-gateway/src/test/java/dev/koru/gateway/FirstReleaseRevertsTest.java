package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ViewUpdate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Model 4 is promoted after models 1 to 3, and each rollback leads to the next lower one. */
class FirstReleaseRevertsTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private GatewayFixture.Robot robot;

    @BeforeEach
    void rollBackOnce() {
        publishState(createState(4));
        robot = fixture.connectStandby("canary");
        publishState(createState(3));
    }

    @Test
    void firstRollbackIsNotDelayedAndPrefetchesTheNextFallback() {
        assertThat(listRevokedDigests()).containsExactly(createDigest(4));
        assertThat(getLastState().getPrefetch()).isEqualTo(createModel(2));
    }

    @Test
    void secondRollbackNamesTheFallbackBeforeItRevokesTheModel() {
        publishState(createState(2));
        assertThat(getLastState().getKnownGood()).isEqualTo(createModel(2));
        fixture.runForMillis(7000);
        assertThat(listRevokedDigests()).doesNotContain(createDigest(3));

        fixture.runForMillis(1500);

        assertThat(listRevokedDigests()).contains(createDigest(3));
    }

    @Test
    void furtherRevocationEndsTheDelay() {
        publishState(createState(2));

        publishState(createState(1));

        assertThat(getLastState().getRevokedDigestsList()).contains(createDigest(3), createDigest(2));
    }

    @Test
    void canaryGetsTheRevocationAtOnce() {
        publishState(createState(3).setCandidate(createModel(5)));

        publishState(createState(2));

        assertThat(listRevokedDigests()).contains(createDigest(3));
    }

    @Test
    void laterAgentGetsTheRevocationAtOnce() {
        robot = fixture.connectAgent("control", Hello.newBuilder());

        publishState(createState(2));

        assertThat(listRevokedDigests()).contains(createDigest(3));
    }

    private DesiredState getLastState() {
        return robot.getLastUpdate().getDirective().getDesired();
    }

    private List<String> listRevokedDigests() {
        return robot.getDirectiveUpdates().stream()
                .flatMap(update -> update.getDirective().getDesired().getRevokedDigestsList().stream())
                .toList();
    }

    private void publishState(DesiredState.Builder desired) {
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setAssignments(Assignments.newBuilder().addStates(desired).addAllCohortStateIndexes(List.of(0, 0))));
        fixture.runForMillis(500);
    }

    private static DesiredState.Builder createState(int version) {
        DesiredState.Builder desired =
                DesiredState.newBuilder().setKnownGood(createModel(version)).setReverted(version < 4);
        IntStream.iterate(version - 1, fallback -> fallback > 0, fallback -> fallback - 1)
                .limit(2)
                .forEach(fallback -> desired.addFallbacks(createModel(fallback)));
        IntStream.iterate(4, revoked -> revoked > version, revoked -> revoked - 1)
                .forEach(revoked -> desired.addRevokedDigests(createDigest(revoked)));
        return desired;
    }

    private static ModelManifest createModel(int version) {
        return ModelManifest.newBuilder().setDigest(createDigest(version)).build();
    }

    private static String createDigest(int version) {
        return Integer.toString(version).repeat(64);
    }
}
