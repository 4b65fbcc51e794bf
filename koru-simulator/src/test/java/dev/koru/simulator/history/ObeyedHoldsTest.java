package dev.koru.simulator.history;

import static dev.koru.simulator.history.HistoryFixture.CANDIDATE;
import static dev.koru.simulator.history.HistoryFixture.OLD_MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.simulator.wire.PlacedHold;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ObeyedHoldsTest {
    private static final long HOLD_ID = 49;

    private final HistoryFixture history = new HistoryFixture();

    @BeforeEach
    void holdCandidate() {
        history.activateCandidate(100);
        history.addEvent(5_000)
                .setHold(PlacedHold.newBuilder()
                        .setHoldId(HOLD_ID)
                        .setModelId(CANDIDATE)
                        .setReverts(true)
                        .setFallbackModelId(OLD_MODEL));
    }

    @Test
    void rejectsALateRevert() {
        history.switchModel(15_000, OLD_MODEL);

        assertThat(history.findBrokenRules()).containsExactly(Rule.HOLD_IGNORED);
    }

    @Test
    void acceptsAReturnWithAGrantAfterTheRelease() {
        leaveAndReturn(HOLD_ID);

        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void rejectsAReturnAfterTheReleaseOfAnotherHold() {
        leaveAndReturn(HOLD_ID + 1);

        assertThat(history.findBrokenRules()).containsExactly(Rule.HOLD_IGNORED);
    }

    @Test
    void rejectsAReturnWithoutAGrant() {
        history.switchModel(5_000, OLD_MODEL);
        history.addEvent(5_500)
                .setDirective(HistoryFixture.createDirective(1, 10, CANDIDATE).addReleasedHoldIds(HOLD_ID));
        history.switchModel(6_000, CANDIDATE);
        history.switchModel(9_000, OLD_MODEL);

        assertThat(history.findBrokenRules()).containsExactly(Rule.STALE_ACTIVATION);
    }

    @Test
    void rejectsAReturnAfterADetourOverAPinnedModel() {
        history.switchModel(5_000, OLD_MODEL);
        history.addEvent(6_000).setSwitchStartedModelId(CANDIDATE + 1);
        history.activateCandidate(8_000);
        history.switchModel(9_000, OLD_MODEL);

        assertThat(history.findBrokenRules()).contains(Rule.HOLD_IGNORED);
    }

    @Test
    void rejectsTheCohortsCandidateOnAPinnedRobot() {
        history.switchModel(5_000, OLD_MODEL);
        history.receiveGrant(
                8_000,
                8_010,
                HistoryFixture.createDirective(1, 10, CANDIDATE)
                        .addReleasedHoldIds(HOLD_ID)
                        .setPinned(true));
        history.switchModel(8_020, CANDIDATE);
        history.switchModel(9_000, OLD_MODEL);

        assertThat(history.findBrokenRules()).contains(Rule.STALE_ACTIVATION);
    }

    private void leaveAndReturn(long releasedHoldId) {
        history.switchModel(5_000, OLD_MODEL);
        history.receiveGrant(
                8_000, 8_010, HistoryFixture.createDirective(1, 10, CANDIDATE).addReleasedHoldIds(releasedHoldId));
        history.switchModel(8_020, CANDIDATE);
        history.switchModel(9_000, OLD_MODEL);
    }
}
