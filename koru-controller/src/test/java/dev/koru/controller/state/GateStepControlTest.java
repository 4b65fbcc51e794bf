package dev.koru.controller.state;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.wire.GateStep;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GateStepControlTest {
    private final StateFixture fixture = new StateFixture();

    @BeforeEach
    void startRelease() {
        fixture.startDrawnRollout("release", "v2", false);
    }

    @Test
    void stagesHaveTheDrawnTargetsAndTheLastHasAll() {
        fixture.rollBack("release", 5);
        applyStep(step -> step.setAdvance(createAdvance(1, 3, 5, 7)));
        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v1 v1 v2 v1 v1 v1 v1");

        applyStep(step -> step.setAdvance(createAdvance(2)));
        assertThat(fixture.getLastDecision().getCohortIdsList()).containsExactly(1, 2, 4);
    }

    @Test
    void refusesStepThatSkipsAStageOrAdvancesWhilePaused() {
        assertFails(ErrorCode.CONFLICT, "does not follow stage 1", () -> applyStep(step -> step.setPromote(true)));
        assertFails(
                ErrorCode.CONFLICT,
                "does not follow stage 1",
                () -> applyStep(step -> step.setAdvance(createAdvance(2))));
        fixture.changeRollout("release", change -> change.setPaused(true));
        assertFails(ErrorCode.CONFLICT, "is paused", () -> applyStep(step -> step.setAdvance(createAdvance(1))));
    }

    @Test
    void outdatedStepAppliesOnlyItsRollbacks() {
        assertFails(ErrorCode.CONFLICT, "has saved 1 steps", () -> applyStep(step -> step.setExpectedStepCount(0)));

        applyStep(step -> step.setExpectedStepCount(0)
                .setAdvance(createAdvance(1, 1))
                .addRollbacks(GateStep.Rollback.newBuilder().addCohortIds(2)));
        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v1 v1 v1 v1 v1 v1 v1");
        assertThat(fixture.getRollout("release").getRolledBackCohortIdsList()).containsExactly(2);
    }

    @Test
    void emptyValueRemovesRecord() {
        applyStep(step ->
                step.putRecords("a", ByteString.copyFromUtf8("1")).putRecords("b", ByteString.copyFromUtf8("2")));
        applyStep(step -> step.putRecords("a", ByteString.EMPTY));
        assertThat(fixture.getRollout("release").getGateRecordsMap()).containsOnlyKeys("b");
    }

    @Test
    void rollbackRevokesModelOfCohortsThatOnlyASwapReached() {
        applyStep(step -> step.addOldArmCohortIds(0).addCandidateArmCohortIds(1));
        assertThat(fixture.formatDesiredModels()).startsWith("v1 v2 v1");
        applyStep(step -> step.addAllClearedArmCohortIds(List.of(0, 1)));
        assertThat(fixture.formatDesiredModels()).startsWith("v2 v1 v1");

        fixture.rollBack("release");
        assertThat(fixture.getDesiredState(1).getRevokedDigestsList()).containsExactly("v2");
        assertThat(Withdrawal.listWithdrawals(fixture.getState(), fixture.getRollout("release"))
                        .get(0)
                        .cohortIds())
                .hasToString("{0, 1}");
    }

    @Test
    void probeDemotesPromotedModelWithoutRevokingIt() {
        beginWatchProbe();
        assertThat(fixture.formatSlots(0)).isEqualTo("- v1 []");
        assertThat(fixture.getDesiredState(0).getPrefetch().getName()).isEqualTo("v2");
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).isEmpty();
        assertThat(fixture.formatSlots(1)).isEqualTo("v2 v1 []");
        assertThat(fixture.formatSlots(2)).isEqualTo("- v2 [v1]");
        assertThat(fixture.getDesiredState(2).getWatched()).isTrue();

        applyStep(step -> step.setEndWatch(true));
        assertThat(fixture.formatSlots(0)).isEqualTo("- v2 [v1]");
        assertThat(Rollouts.listMonitored(fixture.getState())).isEmpty();
    }

    @Test
    void rollbackDuringProbeEndsItForThoseCohorts() {
        beginWatchProbe();
        fixture.rollBack("release", 1);
        applyStep(step -> step.addAllCandidateArmCohortIds(List.of(0, 1)));
        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v1 v2 v2 v2 v2 v1 v1");
    }

    @Test
    void recallOfOldModelEndsProbeAndWatch() {
        beginWatchProbe();
        fixture.recallModel("v1");
        assertThat(fixture.formatSlots(0)).isEqualTo("- v2 []");
        assertThat(fixture.getLastDecision().getKind()).isEqualTo(DecisionRecord.Kind.WATCH_END);
    }

    @Test
    void undecidedProbeLeavesCohortOnOldModelWithoutRevocation() {
        beginWatchProbe();
        applyStep(step -> step.addRollbacks(
                        GateStep.Rollback.newBuilder().setUndecided(true).addCohortIds(1))
                .addNotices(GateStep.Notice.newBuilder()
                        .setKind(GateStep.Notice.Kind.KIND_PROBE_UNDECIDED)
                        .setPage(true)
                        .addCohortIds(1)));
        assertThat(fixture.formatSlots(1)).isEqualTo("- v1 []");
        assertThat(fixture.getState().getDecisionsList())
                .extracting(DecisionRecord::getKind)
                .endsWith(DecisionRecord.Kind.PROBE_UNDECIDED, DecisionRecord.Kind.PAGE, DecisionRecord.Kind.EXCLUDE);

        fixture.startRollout("rest", "v2", false, List.of(List.of(1)));
        assertThat(fixture.formatSlots(1)).isEqualTo("v2 v1 []");
    }

    @Test
    void watchOutlastsFailedSuccessorAndEndsWhenReplaced() {
        beginWatchProbe();
        fixture.startRollout("next", "v3", false);
        assertThat(fixture.formatSlots(1)).isEqualTo("v3 v1 []");
        assertThat(Rollouts.getMonitoredCohorts(fixture.getState(), fixture.getRollout("release")))
                .hasToString("{2, 3, 4, 5}");
        fixture.rollBack("next");
        assertThat(Rollouts.getMonitoredCohorts(fixture.getState(), fixture.getRollout("release")))
                .hasToString("{0, 1, 2, 3, 4, 5}");

        fixture.registerModel("v4", false);
        fixture.promoteModel("last", "v4");
        assertThat(fixture.formatSlots(1)).isEqualTo("- v4 [v2, v1]");
        assertThat(Rollouts.listMonitored(fixture.getState())).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"5; {4, 5}; v2", "6; {0, 3, 4, 5}; v1"})
    void watchCoversTheOldArmOfASuccessorFromTheSixthLevel(int level, String expectedIds, String expectedModel) {
        StateFixture leveled = new StateFixture(level);
        leveled.startDrawnRollout("release", "v2", false);
        leveled.applyStep("release", step -> step.setAdvance(createAdvance(1)));
        leveled.applyStep("release", step -> step.setAdvance(createAdvance(2)));
        leveled.applyStep("release", step -> step.setPromote(true));
        leveled.startRollout("next", "v3", false);

        leveled.applyStep(
                "next", step -> step.addAllOldArmCohortIds(List.of(0, 3)).addCandidateArmCohortIds(2));
        leveled.applyStep("release", step -> step.addOldArmCohortIds(0));

        assertThat(Rollouts.getMonitoredCohorts(leveled.getState(), leveled.getRollout("release")))
                .hasToString(expectedIds);
        assertThat(leveled.formatDesiredModels()).startsWith(expectedModel + " v3 v3 v2");
    }

    @Test
    void hotfixTakesCohortsWithoutRevokingTheirModel() {
        assertFails(ErrorCode.CONFLICT, "take_over", () -> fixture.startDrawnRollout("hotfix", "v3", false));
        fixture.startDrawnRollout("hotfix", "v3", true);
        assertThat(fixture.getRollout("release").getState()).isEqualTo(RolloutRecord.State.CANCELLED);
        assertThat(fixture.formatSlots(0)).isEqualTo("v3 v1 []");
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).isEmpty();
    }

    @Test
    void eachCohortRollbackNeedsItsOwnAcknowledgement() {
        fixture.rollBack("release", 1);
        fixture.changeRollout("release", change -> change.setAcknowledgeAtRevision(2));
        assertThat(Rollouts.hasUnacknowledgedRollback(fixture.getRollout("release")))
                .isFalse();
        fixture.rollBack("release", 2);
        assertThat(Rollouts.hasUnacknowledgedRollback(fixture.getRollout("release")))
                .isTrue();
        assertFails(
                ErrorCode.CONFLICT,
                "has revision 4",
                () -> fixture.changeRollout("release", change -> change.setAcknowledgeAtRevision(3)));
    }

    private void beginWatchProbe() {
        applyStep(step -> step.setAdvance(createAdvance(1)));
        applyStep(step -> step.setAdvance(createAdvance(2)));
        applyStep(step -> step.setPromote(true));
        applyStep(step -> step.addOldArmCohortIds(0).addCandidateArmCohortIds(1));
    }

    private void applyStep(UnaryOperator<GateStep.Builder> step) {
        fixture.applyStep("release", step);
    }

    private static GateStep.Advance.Builder createAdvance(int stageIndex, Integer... cohortIds) {
        return GateStep.Advance.newBuilder().setStageIndex(stageIndex).addAllAddedCohortIds(List.of(cohortIds));
    }
}
