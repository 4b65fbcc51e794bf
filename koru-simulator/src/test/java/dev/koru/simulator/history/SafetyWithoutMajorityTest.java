package dev.koru.simulator.history;

import static dev.koru.simulator.history.HistoryFixture.CANDIDATE;
import static dev.koru.simulator.history.HistoryFixture.OLD_MODEL;
import static dev.koru.simulator.history.HistoryFixture.createDirective;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.DecisionKind;
import org.junit.jupiter.api.Test;

class SafetyWithoutMajorityTest {
    private final HistoryFixture history = new HistoryFixture();

    @Test
    void detectsAnAdvanceWithoutAMajority() {
        history.majorityLosses.add(new Interval(1_000, 9_000));
        history.saveDecision(5_000, DecisionKind.ADVANCE, 1, 11);
        history.addCall(5_000, "key-11", History.Outcome.SAVED);
        assertThat(history.findBrokenRules()).containsExactly(Rule.PROGRESS_WITHOUT_MAJORITY);
    }

    @Test
    void detectsAGrantOnlyIfItWasRequestedAfterTheMajorityWasLost() {
        history.majorityLosses.add(new Interval(1_000, 9_000));
        history.receiveGrant(990, 1_100);
        assertThat(history.findBrokenRules()).isEmpty();

        history.receiveGrant(1_200, 1_300);
        assertThat(history.findBrokenRules()).containsExactly(Rule.PROGRESS_WITHOUT_MAJORITY);
    }

    @Test
    void acceptsARevertAtTheEndOfTheLease() {
        loseContactAndRevertAt(121_000);
        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void detectsARevertAfterTheEndOfTheLease() {
        loseContactAndRevertAt(121_001);

        assertThat(history.checkHistory().getExamples())
                .singleElement()
                .asString()
                .contains("for 1 ms beyond its lease");
        assertThat(history.findBrokenRules()).containsExactly(Rule.LEASE_EXCEEDED);
    }

    @Test
    void detectsALeaseThatIsRenewedWithoutAMajority() {
        history.activateCandidate(100);
        history.majorityLosses.add(new Interval(1_000, 130_000));
        assertThat(history.findBrokenRules()).containsExactly(Rule.LEASE_EXCEEDED);
    }

    @Test
    void aPromotedModelNeedsNoLease() {
        history.activateCandidate(100);
        history.saveDecision(500, DecisionKind.PROMOTE, 1, 11);
        history.receiveGrant(600, 700, createDirective(1, 11, 0).setKnownGoodModelId(CANDIDATE));
        history.addEvent(500_000).setContactLostSinceMillis(1_000);
        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void anExpiredGrantOfThePromotionDoesNotEndTheLease() {
        history.activateCandidate(100);
        history.saveDecision(500, DecisionKind.PROMOTE, 1, 11);
        history.receiveGrant(600, 1_700, createDirective(1, 11, 0).setKnownGoodModelId(CANDIDATE));
        history.addEvent(500_000).setContactLostSinceMillis(2_000);
        assertThat(history.findBrokenRules()).containsExactly(Rule.LEASE_EXCEEDED);
    }

    private void loseContactAndRevertAt(long revertMillis) {
        history.activateCandidate(100);
        history.switchModel(revertMillis, OLD_MODEL);
        history.addEvent(200_000).setContactLostSinceMillis(1_000);
    }
}
