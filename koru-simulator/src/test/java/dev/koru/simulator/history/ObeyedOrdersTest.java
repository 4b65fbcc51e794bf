package dev.koru.simulator.history;

import static dev.koru.simulator.history.HistoryFixture.OLD_MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.DecisionKind;
import org.junit.jupiter.api.Test;

class ObeyedOrdersTest {
    private final HistoryFixture history = new HistoryFixture();

    @Test
    void acceptsARevertLongBeforeItIsSaved() {
        history.activateCandidate(100);
        history.receiveOrder(5_000);
        history.switchModel(5_000, OLD_MODEL);
        history.saveDecision(90_000, DecisionKind.ROLLBACK, 2, 12);

        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void rejectsARevertThatWaitsForTheCommit() {
        history.activateCandidate(100);
        history.receiveOrder(5_000);
        history.saveDecision(90_000, DecisionKind.ROLLBACK, 2, 12);
        history.switchModel(90_000, OLD_MODEL);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.ORDER_IGNORED);
    }

    @Test
    void rejectsAReturnThroughAnUninformedGateway() {
        history.activateCandidate(100);
        history.receiveOrder(5_000);
        history.switchModel(5_000, OLD_MODEL);
        history.activateCandidate(6_000);
        history.switchModel(7_000, OLD_MODEL);
        history.saveDecision(90_000, DecisionKind.ROLLBACK, 2, 12);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.ORDER_IGNORED);
    }

    @Test
    void rejectsAnOrderThatIsNeverSaved() {
        history.activateCandidate(100);
        history.receiveOrder(5_000);
        history.switchModel(5_000, OLD_MODEL);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.ORDER_NOT_SAVED);
    }

    @Test
    void rejectsTheOrderOfARefusedCall() {
        history.activateCandidate(100);
        history.receiveOrder(5_000);
        history.switchModel(5_000, OLD_MODEL);
        history.saveDecision(90_000, DecisionKind.ROLLBACK, 2, 12);
        history.addCall(4_990, DecisionKind.ROLLBACK, "order", History.Outcome.REFUSED);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.DECISION_CONTRADICTED);
    }
}
