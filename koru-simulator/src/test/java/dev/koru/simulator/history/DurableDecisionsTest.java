package dev.koru.simulator.history;

import static dev.koru.simulator.history.HistoryFixture.CANDIDATE;
import static dev.koru.simulator.history.HistoryFixture.createDirective;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.DecisionKind;
import org.junit.jupiter.api.Test;

class DurableDecisionsTest {
    private final HistoryFixture history = new HistoryFixture();

    @Test
    void acceptsEitherResultOfAnUnknownOutcome() {
        history.addCall(0, "key-10", History.Outcome.UNKNOWN);
        history.addCall(0, "absent", History.Outcome.UNKNOWN);
        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void detectsAConfirmedCallThatIsNotInTheLog() {
        history.addCall(0, "absent", History.Outcome.SAVED);
        assertThat(history.findBrokenRules()).containsExactly(Rule.DECISION_LOST);
    }

    @Test
    void acceptsARepeatedRollbackWithoutItsOwnDecision() {
        history.saveDecision(100, DecisionKind.ROLLBACK, 1, 11);
        history.addCall(200, DecisionKind.ROLLBACK, "repeated", History.Outcome.SAVED);
        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void detectsAConfirmedRollbackThatOnlyALaterRollbackReplaces() {
        history.saveDecision(50, DecisionKind.COHORT_ROLLBACK, 1, 11);
        history.addCall(100, DecisionKind.ROLLBACK, "lost", History.Outcome.SAVED);
        history.readLog(200);
        history.saveDecision(300, DecisionKind.ROLLBACK, 1, 12);
        assertThat(history.findBrokenRules()).containsExactly(Rule.DECISION_LOST);
    }

    @Test
    void detectsARefusedCallThatIsInTheLog() {
        history.addCall(0, "key-10", History.Outcome.REFUSED);
        assertThat(history.findBrokenRules()).containsExactly(Rule.DECISION_CONTRADICTED);
    }

    @Test
    void detectsADecisionThatDisappears() {
        history.saveDecision(100, DecisionKind.ROLLBACK, 1, 11);
        history.decisions.remove(1);
        assertThat(history.findBrokenRules()).containsExactly(Rule.DECISION_LOST);
    }

    @Test
    void detectsAReplacedDecision() {
        history.saveDecision(100, DecisionKind.ROLLBACK, 1, 11);
        history.decisions.remove(1);
        history.saveDecision(200, DecisionKind.ADVANCE, 2, 12);
        assertThat(history.findBrokenRules()).containsExactly(Rule.DECISION_CONTRADICTED);
    }

    @Test
    void detectsAnAdvanceAfterARollback() {
        history.saveDecision(100, DecisionKind.ROLLBACK, 1, 11);
        history.saveDecision(200, DecisionKind.ADVANCE, 1, 12);
        assertThat(history.findBrokenRules()).containsExactly(Rule.DECISION_CONTRADICTED);
    }

    @Test
    void detectsAnIndexCommittedInTwoEpochs() {
        history.addEvent(10).setDirective(createDirective(1, 12, CANDIDATE));
        history.addEvent(20).setDirective(createDirective(2, 12, CANDIDATE));
        assertThat(history.findBrokenRules()).containsExactly(Rule.DECISION_CONTRADICTED);
    }

    @Test
    void detectsADirectiveAheadOfItsDecision() {
        history.addEvent(10).setDirective(createDirective(1, 9, CANDIDATE));
        assertThat(history.findBrokenRules()).containsExactly(Rule.DIRECTIVE_NOT_SAVED);
    }

    @Test
    void detectsARecalledModelThatIsStillKnownGood() {
        history.saveDecision(100, DecisionKind.PROMOTE, 1, 11);
        history.saveDecision(200, DecisionKind.RECALL, 1, 12);
        history.addEvent(300).setDirective(createDirective(1, 12, 0).setKnownGoodModelId(CANDIDATE));
        assertThat(history.findBrokenRules()).containsExactly(Rule.DIRECTIVE_NOT_SAVED);
    }

    @Test
    void detectsARolledBackModelThatIsStillKnownGood() {
        history.saveDecision(100, DecisionKind.PROMOTE, 1, 11);
        history.saveDecision(200, DecisionKind.ROLLBACK, 1, 12, HistoryFixture.COHORT_ID);
        history.addEvent(300).setDirective(createDirective(1, 12, 0).setKnownGoodModelId(CANDIDATE));
        assertThat(history.findBrokenRules()).containsExactly(Rule.DIRECTIVE_NOT_SAVED);
    }

    @Test
    void detectsAKnownGoodModelThatWasNeverPromoted() {
        history.addEvent(10).setDirective(createDirective(1, 9, 0).setKnownGoodModelId(CANDIDATE));
        assertThat(history.findBrokenRules()).containsExactly(Rule.DIRECTIVE_NOT_SAVED);
    }
}
