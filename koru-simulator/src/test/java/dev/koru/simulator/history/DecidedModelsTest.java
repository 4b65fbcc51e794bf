package dev.koru.simulator.history;

import static dev.koru.simulator.history.HistoryFixture.CANDIDATE;
import static dev.koru.simulator.history.HistoryFixture.COHORT_ID;
import static dev.koru.simulator.history.HistoryFixture.OLD_MODEL;
import static dev.koru.simulator.history.HistoryFixture.createDirective;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.DecisionKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DecidedModelsTest {
    private static final long OTHER_MODEL = 0x44;

    private final HistoryFixture history = new HistoryFixture();

    @Test
    void acceptsBothArmsOfAProbe() {
        history.activateCandidate(100);
        history.saveDecision(5_000, DecisionKind.PROBE_START, 1, 11);
        history.addEvent(5_000).setDirective(createDirective(1, 11, 0));
        history.switchModel(5_000, OLD_MODEL);
        history.receiveGrant(70_000, 70_020, createDirective(1, 12, CANDIDATE));
        history.switchModel(70_020, CANDIDATE);

        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void rejectsAnOldArmWithoutAProbe() {
        history.activateCandidate(100);
        history.addEvent(5_000).setDirective(createDirective(1, 11, 0));
        history.switchModel(5_000, OLD_MODEL);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.DIRECTIVE_NOT_SAVED);
    }

    @Test
    void rejectsAnOldArmAfterTheProbeCleared() {
        history.activateCandidate(100);
        history.saveDecision(5_000, DecisionKind.PROBE_START, 1, 11);
        history.saveDecision(5_000, DecisionKind.PROBE_CLEAR, 1, 12);
        history.addEvent(5_000).setDirective(createDirective(1, 12, 0));
        history.switchModel(5_000, OLD_MODEL);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.DIRECTIVE_NOT_SAVED);
    }

    @Test
    void rejectsARobotThatStaysOnTheNewArm() {
        history.activateCandidate(100);
        history.saveDecision(5_000, DecisionKind.PROBE_START, 1, 11);
        history.addEvent(5_000).setDirective(createDirective(1, 11, 0));

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.OLD_ARM_IGNORED);
    }

    @Test
    void acceptsASlowChangeFromAProbedModelToALaterPromotion() {
        promoteAndProbeCandidate();
        history.saveDecision(6_000, DecisionKind.PROMOTE, 1, 14, COHORT_ID, OTHER_MODEL);
        history.addEvent(6_000).setDirective(createDirective(1, 14, 0).setKnownGoodModelId(OTHER_MODEL));

        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void rejectsARobotThatIgnoresADemotionToAnEarlierPromotion() {
        history.saveDecision(0, DecisionKind.PROMOTE, 1, 11, COHORT_ID, OTHER_MODEL);
        promoteAndProbeCandidate();
        history.addEvent(5_000).setDirective(createDirective(1, 13, 0).setKnownGoodModelId(OTHER_MODEL));

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.OLD_ARM_IGNORED);
    }

    @Test
    void rejectsARobotThatKeepsAProbedCandidateAfterALaterPromotion() {
        promoteAndProbeCandidate();
        history.addEvent(5_000).setDirective(createDirective(1, 13, CANDIDATE));
        history.saveDecision(6_000, DecisionKind.PROMOTE, 1, 14, COHORT_ID, OTHER_MODEL);
        history.addEvent(6_000).setDirective(createDirective(1, 14, 0).setKnownGoodModelId(OTHER_MODEL));

        assertThat(history.findBrokenRules()).contains(Rule.OLD_ARM_IGNORED);
    }

    private void promoteAndProbeCandidate() {
        history.activateCandidate(100);
        history.saveDecision(1_000, DecisionKind.PROMOTE, 1, 12);
        history.receiveGrant(1_000, 1_020, createDirective(1, 12, 0).setKnownGoodModelId(CANDIDATE));
        history.saveDecision(5_000, DecisionKind.PROBE_START, 1, 13);
    }

    @Test
    void rejectsAGrantOfAnEarlierLeaderOnTheOldArm() {
        history.saveDecision(5_000, DecisionKind.PROBE_START, 2, 11);
        history.activateCandidate(5_100);
        history.addEvent(5_200).setDirective(createDirective(2, 11, 0));
        history.switchModel(5_200, OLD_MODEL);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.STALE_ACTIVATION);
    }

    @Test
    void rejectsAStopAfterARollback() {
        history.activateCandidate(100);
        history.saveDecision(90_000, DecisionKind.ROLLBACK, 2, 12);
        history.switchModel(90_000, 0);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.ROBOT_STOPPED);
    }

    /** The former cohort stored the candidate and {@code fallbackModelId}. The new one has only the installed model besides. */
    @ParameterizedTest
    @CsvSource({"0x44, 11000, false", "0x44, 41000, true", "0x11, 11000, true"})
    void acceptsAStopOnlyIfARecentMoveLeftNoUsableModel(long fallbackModelId, long stopMillis, boolean isViolation) {
        history.activateCandidate(100);
        history.saveDecision(1_000, DecisionKind.PROMOTE, 1, 12);
        history.receiveGrant(
                1_000,
                1_020,
                createDirective(1, 12, 0).setKnownGoodModelId(CANDIDATE).addFallbackModelIds(fallbackModelId));
        history.addEvent(10_000)
                .setDirective(createDirective(1, 13, 0)
                        .setCohortId(COHORT_ID + 1)
                        .setKnownGoodModelId(CANDIDATE)
                        .addFallbackModelIds(OLD_MODEL));
        history.receiveOrder(stopMillis);
        history.switchModel(stopMillis, 0);

        assertThat(history.findBrokenRules().contains(Rule.ROBOT_STOPPED)).isEqualTo(isViolation);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsAStopAfterAMoveWithoutARevocationOrWithAModelOfTheNewCohort(boolean hasRunNewModel) {
        history.addEvent(1_000).setDirective(createDirective(1, 12, 0).setKnownGoodModelId(0x44));
        history.addEvent(10_000).setDirective(createDirective(1, 13, 0).setCohortId(COHORT_ID + 1));
        if (hasRunNewModel) {
            history.switchModel(10_500, OLD_MODEL);
            history.addEvent(10_900).getOrderBuilder().setModelId(0x44);
        }
        history.switchModel(11_000, 0);

        assertThat(history.findBrokenRules()).contains(Rule.ROBOT_STOPPED);
    }

    @ParameterizedTest
    @CsvSource({"7, 8, true", "8, 8, false", "8, 9, true"})
    void acceptsAStopAfterAMoveIfTheStoredFallbackHasLeftTheHistory(
            int promotionCount, int promotedCohortId, boolean isViolation) {
        history.saveDecision(500, DecisionKind.ADVANCE, 1, 11, COHORT_ID + 1);
        history.addEvent(1_000)
                .setDirective(
                        createDirective(1, 11, 0).setKnownGoodModelId(CANDIDATE).addFallbackModelIds(OLD_MODEL));
        for (int index = 0; index < promotionCount; index++) {
            history.saveDecision(2_000, DecisionKind.PROMOTE, 1, 12 + index, promotedCohortId, 0x50 + index);
        }
        history.addEvent(10_000)
                .setDirective(
                        createDirective(1, 30, 0).setCohortId(COHORT_ID + 1).addRevokedModelIds(CANDIDATE));
        history.switchModel(10_000, 0);

        assertThat(history.findBrokenRules().contains(Rule.ROBOT_STOPPED)).isEqualTo(isViolation);
    }

    /** Cohort 8 may have been imported before or after a promotion that omits it. */
    @ParameterizedTest
    @CsvSource({"7, 0x60, 0, false", "8, 0x60, 0, true", "7, 0x50, 0, true", "7, 0x60, 2, true"})
    void acceptsAStopAfterAMoveIfTheNewCohortHasNotCopiedTheStoredFallback(
            int promotedCohortId, long knownGoodModelId, int fallbackCount, boolean isViolation) {
        history.saveDecision(500, DecisionKind.PROMOTE, 1, 11, promotedCohortId, 0x50);
        history.addEvent(1_000)
                .setDirective(
                        createDirective(1, 12, 0).setKnownGoodModelId(CANDIDATE).addFallbackModelIds(0x50));
        history.addEvent(10_000)
                .setDirective(createDirective(1, 30, 0)
                        .setCohortId(COHORT_ID + 1)
                        .setKnownGoodModelId(knownGoodModelId)
                        .addAllFallbackModelIds(List.of(0x61L, 0x62L).subList(0, fallbackCount))
                        .addRevokedModelIds(CANDIDATE));
        history.switchModel(10_000, 0);

        assertThat(history.findBrokenRules().contains(Rule.ROBOT_STOPPED)).isEqualTo(isViolation);
    }

    @ParameterizedTest
    @CsvSource({"8, NOTICE, true", "8, PROBE_START, false", "7, NOTICE, false"})
    void acceptsAStopAfterAMoveIfTheStoredFallbackIsProbedOrNewerThanTheCohortsModel(
            int promotedCohortId, DecisionKind lastKind, boolean isViolation) {
        history.saveDecision(400, DecisionKind.PROMOTE, 1, 11, COHORT_ID + 1, 0x60);
        history.saveDecision(500, DecisionKind.PROMOTE, 1, 12, promotedCohortId, 0x50);
        history.saveDecision(600, lastKind, 1, 13, promotedCohortId, 0x50);
        history.addEvent(1_000)
                .setDirective(
                        createDirective(1, 13, 0).setKnownGoodModelId(CANDIDATE).addFallbackModelIds(0x50));
        history.addEvent(10_000)
                .setDirective(createDirective(1, 30, 0)
                        .setCohortId(COHORT_ID + 1)
                        .setKnownGoodModelId(0x60)
                        .addAllFallbackModelIds(List.of(0x61L, 0x62L))
                        .addRevokedModelIds(CANDIDATE));
        history.switchModel(10_000, 0);

        assertThat(history.findBrokenRules().contains(Rule.ROBOT_STOPPED)).isEqualTo(isViolation);
    }

    @Test
    void acceptsTheStopOfACrash() {
        history.activateCandidate(100);
        history.addEvent(5_000).setAgentRunning(false);
        history.switchModel(5_000, 0);

        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void rejectsLeavingAPromotedModelWithoutADecision() {
        history.activateCandidate(100);
        history.saveDecision(1_000, DecisionKind.PROMOTE, 1, 11);
        history.receiveGrant(1_000, 1_020, createDirective(1, 11, 0).setKnownGoodModelId(CANDIDATE));
        history.switchModel(60_000, OLD_MODEL);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.SWITCH_WITHOUT_DECISION);
    }

    @Test
    void rejectsAFallbackThatWasNeverPromoted() {
        history.activateCandidate(100);
        history.saveDecision(1_000, DecisionKind.PAUSE, 1, 11);
        history.addEvent(1_000).setDirective(createDirective(1, 11, CANDIDATE).addFallbackModelIds(CANDIDATE));
        history.switchModel(2_000, OLD_MODEL);
        history.switchModel(5_000, CANDIDATE);
        history.switchModel(6_000, OLD_MODEL);

        assertThat(history.findBrokenRules())
                .containsExactlyInAnyOrder(Rule.DIRECTIVE_NOT_SAVED, Rule.STALE_ACTIVATION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsAFallbackToARecalledModel(boolean laterDirectiveOmitsIt) {
        history.activateCandidate(100);
        history.saveDecision(1_000, DecisionKind.PROMOTE, 1, 11);
        history.receiveGrant(1_000, 1_020, createDirective(1, 11, 0).setKnownGoodModelId(CANDIDATE));
        history.saveDecision(5_000, DecisionKind.RECALL, 1, 12);
        history.addEvent(5_000).setDirective(createDirective(1, 12, 0).addRevokedModelIds(CANDIDATE));
        history.switchModel(5_000, OLD_MODEL);
        if (laterDirectiveOmitsIt) {
            history.saveDecision(5_500, DecisionKind.NOTICE, 1, 13);
            history.addEvent(5_500).setDirective(createDirective(1, 13, 0));
        }
        history.switchModel(6_000, CANDIDATE);
        history.switchModel(7_000, OLD_MODEL);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.REVOKED_MODEL_ACTIVATED);
    }
}
