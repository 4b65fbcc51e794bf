package dev.koru.simulator.history;

import static dev.koru.simulator.history.HistoryFixture.COHORT_ID;
import static dev.koru.simulator.history.HistoryFixture.OLD_MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.DecisionKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimelyRevertsTest {
    private final HistoryFixture history = new HistoryFixture();

    @BeforeEach
    void activateCandidate() {
        history.activateCandidate(100);
    }

    /** The robot returns to its promoted model after one cohort has rolled that back. Cohort 7 granted it, and sends a stale directive. */
    @ParameterizedTest
    @CsvSource({"7, 7, true", "8, 7, false", "8, 8, true", "7, 8, false"})
    void appliesACohortRollbackToAResumedModelOnlyInThatCohort(
            int cohortId, int rolledBackCohortId, boolean isOverdue) {
        history.activateCandidate(100);
        history.saveDecision(1_000, DecisionKind.PROMOTE, 1, 12);
        history.receiveGrant(
                1_000, 1_020, HistoryFixture.createDirective(1, 12, 0).setKnownGoodModelId(HistoryFixture.CANDIDATE));
        history.addEvent(2_000)
                .setDirective(HistoryFixture.createDirective(1, 13, 0)
                        .setCohortId(cohortId)
                        .setKnownGoodModelId(HistoryFixture.CANDIDATE));
        history.addEvent(2_500)
                .setDirective(HistoryFixture.createDirective(1, 12, 0).setKnownGoodModelId(HistoryFixture.CANDIDATE));
        history.addEvent(3_000).setAgentRunning(false);
        history.switchModel(3_000, 0);
        history.saveDecision(4_000, DecisionKind.COHORT_ROLLBACK, 1, 14, rolledBackCohortId);
        history.addEvent(5_000).setAgentRunning(true);
        history.switchModel(5_000, HistoryFixture.CANDIDATE);

        assertThat(history.findBrokenRules().contains(Rule.REVERT_OVERDUE)).isEqualTo(isOverdue);
    }

    @Test
    void acceptsARevertAtTheDeadline() {
        history.saveDecision(1_000, DecisionKind.ROLLBACK, 1, 11);
        history.switchModel(31_000, OLD_MODEL);
        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void detectsALateRevert() {
        history.saveDecision(1_000, DecisionKind.ROLLBACK, 1, 11);
        history.switchModel(31_001, OLD_MODEL);
        assertThat(history.findBrokenRules()).containsExactly(Rule.REVERT_OVERDUE);
    }

    @Test
    void detectsARecalledModelThatWasActivatedAsKnownGood() {
        HistoryFixture recalled = new HistoryFixture();
        recalled.saveDecision(1_000, DecisionKind.PROMOTE, 1, 11);
        recalled.receiveGrant(
                2_000, 2_010, HistoryFixture.createDirective(1, 11, 0).setKnownGoodModelId(HistoryFixture.CANDIDATE));
        recalled.switchModel(2_010, HistoryFixture.CANDIDATE);
        recalled.saveDecision(3_000, DecisionKind.RECALL, 1, 12);
        assertThat(recalled.findBrokenRules()).containsExactly(Rule.REVERT_OVERDUE);
    }

    @Test
    void aCohortRollbackBindsItsCohortsOnly() {
        history.saveDecision(1_000, DecisionKind.COHORT_ROLLBACK, 1, 11, COHORT_ID + 1);
        assertThat(history.findBrokenRules()).isEmpty();

        history.logReads.clear();
        history.saveDecision(2_000, DecisionKind.COHORT_ROLLBACK, 1, 12, COHORT_ID);
        assertThat(history.findBrokenRules()).containsExactly(Rule.REVERT_OVERDUE);
    }

    @Test
    void theDeadlineRestartsWhenTheRobotIsReachableAgain() {
        history.saveDecision(1_000, DecisionKind.ROLLBACK, 1, 11);
        history.addEvent(900).setLinkUp(false);
        history.addEvent(40_000).setLinkUp(true);
        history.clusterOutages.add(new Interval(50_000, 60_000));
        history.switchModel(90_000, OLD_MODEL);
        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void anOutageAfterTheDeadlineDoesNotExtendIt() {
        history.saveDecision(1_000, DecisionKind.ROLLBACK, 1, 11);
        history.addEvent(32_000).setLinkUp(false);
        history.switchModel(33_000, OLD_MODEL);
        assertThat(history.findBrokenRules()).containsExactly(Rule.REVERT_OVERDUE);
    }

    @Test
    void detectsAConnectionThatDoesNotBeginWithTheDirective() {
        history.addEvent(200).setUnexpectedFirstMessage("GRANT");
        assertThat(history.findBrokenRules()).containsExactly(Rule.DIRECTIVE_NOT_FIRST);
    }

    @Test
    void detectsARevertThatIsReportedBeforeItCompletes() {
        history.saveDecision(1_000, DecisionKind.ROLLBACK, 1, 11);
        history.switchModel(2_000, OLD_MODEL);
        history.readProgress(1_500, "robot");
        history.readProgress(2_000);
        assertThat(history.findBrokenRules()).isEmpty();

        history.readProgress(1_999);
        assertThat(history.findBrokenRules()).containsExactly(Rule.REVERT_REPORTED_EARLY);
    }
}
