package dev.koru.controller.state;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.RevertOrder;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClearedHistoriesTest {
    private StateFixture fixture = new StateFixture();

    @Test
    void baselineResumesTheHistoryWithoutItsRevokedModels() {
        fixture.promoteModel("second", "v2");
        fixture.promoteModel("third", "v3");
        restoreBackup(fixture.getState());
        restoreBackup(fixture.getState());
        fixture.rollBack("second", 1);

        fixture.setBaseline("v3", 0, 1);
        fixture.setBaseline("v2", 2);

        assertThat(fixture.formatSlots(0)).isEqualTo("- v3 [v2, v1]");
        assertThat(fixture.formatSlots(1)).isEqualTo("- v3 [v1]");
        assertThat(fixture.formatSlots(2)).isEqualTo("- v2 [v1]");
        fixture.rollBack("third");
        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v1 v2 - - - - -");
    }

    @Test
    void cohortThatIsImportedBeforeTheBaselineCopiesTheHistoryOfItsClass() {
        fixture.promoteModel("second", "v2");
        fixture.startRollout("third", "v3", false);
        fixture.rollBack("third");
        restoreBackup(fixture.getState());

        fixture.addSite("c", "pick");

        assertThat(fixture.formatSlots(8)).isEqualTo("- - []");
        fixture.setBaseline("v2", 0, 8);
        assertThat(fixture.getDesiredState(8)).isEqualTo(fixture.getDesiredState(0));
        fixture.rollBack("second");
        assertThat(fixture.formatSlots(8)).isEqualTo("- v1 []");
    }

    /** The restore clears v1 everywhere, so the history does not show that only one cohort has left v2. */
    @Test
    void cohortThatIsImportedBeforeTheBaselineCopiesNoRollbackOfAnotherCohort() {
        ControllerState backup = fixture.getState();
        fixture.promoteModel("second", "v2");
        RevertOrder order = createOrder("second", 0);
        restoreBackup(backup);
        saveOrder(order);

        fixture.addSite("c", "pick");

        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v2");
        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).isEmpty();
    }

    @Test
    void baselineGivesEachCohortThePromotionOfItsOwnRollout() {
        fixture.startRollout("first", "v2", false, List.of(List.of(0), List.of(1)));
        fixture.startRollout("second", "v2", false, List.of(List.of(2), List.of(3)));
        restoreBackup(fixture.getState());
        fixture.setBaseline("v2", 0, 1, 2, 3);

        fixture.rollBack("first");

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v1 v2 v2 - - - -");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackInOtherCohortsDoesNotBlockTheBaseline(boolean isPromoted) {
        fixture.startRollout("first", "v2", false, List.of(List.of(0, 1)));
        if (isPromoted) {
            fixture.advanceRollout("first");
        }
        fixture.startRollout("second", "v2", false, List.of(List.of(2), List.of(3)));
        fixture.rollBack("second");
        restoreBackup(fixture.getState());

        assertFails(ErrorCode.CONFLICT, "cannot be a baseline", () -> fixture.setBaseline("v2", 3, 4));
        fixture.setBaseline("v2", 0, 1, 2, 3, 4);

        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 - - - - - -");
        fixture.rollBack("first");
        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v1 - - - - - -");
    }

    @Test
    void rollbackOmitsTheCohortsThatALostPromotionMayHaveLeftWithoutAFallback() {
        fixture.startRollout("second", "v2", false);
        restoreBackup(fixture.getState());
        fixture.recallModel("v1");

        assertFails(ErrorCode.CONFLICT, "because they have no fallback", () -> fixture.rollBack("second", 0, 1));
        fixture.rollBack("second");

        fixture.setBaseline("v2", 0, 1, 2, 3, 4, 5);
        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 v2 v2 v2 v2 - -");
    }

    @Test
    void rollbackBeforeTheBaselineSparesACohortThatNeverHadAModel() {
        fixture.addSite("c", "weld");
        fixture.startRollout("second", "v2", false);
        restoreBackup(fixture.getState());
        fixture.addSite("d", "weld");

        fixture.rollBack("second");

        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).isEmpty();
        assertThat(fixture.getDesiredState(9).getRevokedDigestsList()).containsExactly("v2");
    }

    @Test
    void startSupersedesALostRolloutOfItsModel() {
        fixture.startDrawnRollout("lost", "v2", false);
        RolloutRecord lost = fixture.getRollout("lost").toBuilder().setId(99).build();
        fixture.setState(
                new StateFixture().getState().toBuilder().addLostRollouts(lost).build());
        fixture.startRollout("later", "v2", false);
        restoreBackup(fixture.getState());
        fixture.setBaseline("v2", 0);

        fixture.rollBack("later");

        assertThat(fixture.formatSlots(0)).isEqualTo("- v1 []");
    }

    @Test
    void baselineOfALostReleaseHasFallbacks() {
        restoreBackup(fixture.getState());
        fixture.setBaseline("v2", 0);
        fixture.applyCommand(command -> command.setRecallModel("v2"));
        assertThat(fixture.formatSlots(0)).isEqualTo("- v1 []");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnedOrderSparesCohortsThatHadTheModelBefore(boolean rolloutErased) {
        fixture.promoteModel("second", "v2");
        ControllerState earlierState = fixture.getState();
        fixture.startRollout("downgrade", "v1", false);
        RevertOrder order = createOrder("downgrade");
        restoreBackup(rolloutErased ? earlierState : fixture.getState());

        saveOrder(order);

        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v1");
        assertThat(fixture.getDesiredState(7).getRevokedDigestsList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnedOrderOfADowngradeKeepsTheLastFallbackAndTheWatchBeforeTheUpgrade(boolean rolloutErased) {
        fixture = new StateFixture(FeatureLevels.SIXTH);
        promoteWatchedModel("second", "v2");
        ControllerState earlierState = fixture.getState();
        fixture.startRollout("downgrade", "v1", false);
        RevertOrder order = createOrder("downgrade");
        restoreBackup(rolloutErased ? earlierState : fixture.getState());
        saveOrder(order);

        fixture.setBaseline("v2", 0, 1, 2, 3, 4, 5);

        assertThat(Rollouts.isWatched(fixture.getRollout("second"))).isTrue();
        fixture.rollBack("second");
        assertThat(fixture.formatSlots(0)).isEqualTo("- v1 []");
    }

    @Test
    void baselineKeepsTheRevokedLastFallbackOfTheBackupBeforeTheUpgrade() {
        fixture = new StateFixture(FeatureLevels.SIXTH);
        fixture.promoteModel("second", "v2");
        fixture.promoteModel("downgrade", "v1");
        fixture.rollBack("downgrade");
        restoreBackup(fixture.getState());

        fixture.setBaseline("v2", 0, 1, 2, 3, 4, 5);

        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v1");
        fixture.rollBack("second");
        assertThat(fixture.formatSlots(0)).isEqualTo("- v1 []");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cohortThatIsImportedBeforeTheBaselineKeepsTheRevokedLastFallbackBeforeTheUpgrade(boolean hasSecondRestore) {
        fixture = new StateFixture(FeatureLevels.SIXTH);
        fixture.promoteModel("second", "v2");
        fixture.promoteModel("downgrade", "v1");
        fixture.rollBack("downgrade");
        restoreBackup(fixture.getState());
        fixture.addSite("c", "pick");
        if (hasSecondRestore) {
            restoreBackup(fixture.getState());
        }

        fixture.setBaseline("v2", 0, 1, 2, 3, 4, 5, 8);
        fixture.rollBack("second");

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v1 v1 v1 v1 v1 - - v1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void baselineResumesNoRolledBackDowngrade(boolean rollbackLost) {
        fixture.promoteModel("second", "v2");
        fixture.promoteModel("downgrade", "v1");
        RevertOrder order = createOrder("downgrade");
        if (!rollbackLost) {
            saveOrder(order);
        }
        restoreBackup(fixture.getState());
        saveOrder(order);
        fixture.addSite("c", "pick");

        fixture.setBaseline("v2", 0, 1, 2, 3, 4, 5, 8);

        assertThat(fixture.formatSlots(0)).isEqualTo("- v2 []");
        assertThat(fixture.formatSlots(8)).isEqualTo("- v2 []");
    }

    @Test
    void importCopiesNoReturnedCohortRollbackOfARolloutThatWasActiveInTheBackup() {
        fixture.startRollout("release", "v2", false);
        ControllerState backup = fixture.getState();
        IntStream.range(0, 3).forEach(stage -> fixture.advanceRollout("release"));
        RevertOrder order = createOrder("release", 0, 4);
        restoreBackup(backup);
        saveOrder(order);

        fixture.addSite("c", "pick");

        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v2");
        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void returnedRollbackOfALostRolloutCoversALaterCohortThatCopiesNoOther(boolean isWholeRollback) {
        ControllerState backup = fixture.getState();
        fixture.promoteModel("release", "v2");
        RevertOrder order = isWholeRollback ? createOrder("release") : createOrder("release", 0);
        restoreBackup(backup);
        saveOrder(order);

        fixture.addSite("c", "weld");

        assertThat(fixture.getDesiredState(8).getRevokedDigestsList())
                .isEqualTo(isWholeRollback ? List.of("v2") : List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"pick", "weld"})
    void returnedRollbackOfOneCohortRevokesNothingInCohortsThatFollowTheBaseline(String task) {
        ControllerState backup = fixture.getState();
        fixture.startRollout("release", "v2", false, List.of(List.of(0, 1, 2, 3, 4, 5, 6, 7)));
        fixture.advanceRollout("release");
        RevertOrder order = createOrder("release", 1);
        restoreBackup(backup);
        saveOrder(order);
        fixture.setBaseline("v2", 0, 2, 3, 4, 5, 6, 7);

        fixture.addSite("c", task);

        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).isEmpty();
        assertThat(fixture.formatDesiredModels()).endsWith(task.equals("pick") ? "v2" : "-");
    }

    @Test
    void retryEndsTheRevocationOfLaterCohorts() {
        ControllerState backup = fixture.getState();
        fixture.promoteModel("release", "v2");
        RevertOrder order = createOrder("release");
        restoreBackup(backup);
        saveOrder(order);
        fixture.setBaseline("v1", 0, 1, 2, 3, 4, 5);
        fixture.startRollout("retry", "v2", true);

        fixture.addSite("c", "weld");

        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).isEmpty();
    }

    @Test
    void returnedRollbackOfALostExtensionCoversALaterCohortThatCopiesNoOther() {
        fixture.startRollout("first", "v2", false, List.of(List.of(6, 7)));
        fixture.advanceRollout("first");
        ControllerState backup = fixture.getState();
        fixture.promoteModel("extension", "v2");
        RevertOrder order = createOrder("extension");
        restoreBackup(backup);
        saveOrder(order);

        fixture.addSite("c", "weld");

        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).containsExactly("v2");
    }

    @Test
    void returnedRollbackOfALostDowngradeStopsNoNewRobotThatHasTheFirstBaseline() {
        fixture.startRollout("second", "v2", false, List.of(List.of(0, 1, 2, 3, 4, 5, 6, 7)));
        fixture.advanceRollout("second");
        ControllerState backup = fixture.getState();
        fixture.startRollout("downgrade", "v1", false);
        RevertOrder order = createOrder("downgrade");
        restoreBackup(backup);
        saveOrder(order);
        assertThat(fixture.getDesiredState(7).getRevokedDigestsList()).containsExactly("v1");

        fixture.addSite("c", "weld");

        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).isEmpty();
    }

    @Test
    void baselineResumesNoRolledBackPromotionAsTheLastFallback() {
        fixture.promoteModel("second", "v2");
        fixture.promoteModel("third", "v3");
        restoreBackup(fixture.getState());
        fixture.rollBack("second");
        fixture.recallModel("v1");

        fixture.setBaseline("v3", 0);

        assertThat(Lineages.listFallbacks(Lineages.getLineage(fixture.getState().getLineages(), 0)))
                .isEmpty();
    }

    @Test
    void rollbackCoversOnlyTargetsAndCohortsThatMayHaveCopiedThePromotion() {
        fixture.startRollout("second", "v2", false, List.of(List.of(0), List.of(1)));
        restoreBackup(fixture.getState());
        fixture.addSite("c", "pick");

        fixture.rollBack("second");

        assertThat(Withdrawal.listWithdrawals(fixture.getState(), fixture.getRollout("second")))
                .extracting(withdrawal -> Cohorts.toList(withdrawal.cohortIds()))
                .containsExactly(List.of(0), List.of(0, 1, 8));
    }

    @Test
    void returnedOrderCanNameAnErasedCohort() {
        fixture.promoteModel("second", "v2");
        ControllerState backup = fixture.getState();
        fixture.addSite("c", "pick");
        RevertOrder order = createOrder("second", 0, 8);
        restoreBackup(backup);

        saveOrder(order);

        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v2");
        assertThat(fixture.getDesiredState(1).getRevokedDigestsList()).isEmpty();
    }

    @Test
    void onlyAConfirmedRecallStopsRobotsBeforeTheBaseline() {
        fixture.promoteModel("second", "v2");
        fixture.recallModel("v1");
        restoreBackup(fixture.getState());

        assertFails(ErrorCode.CONFLICT, "have no fallback", () -> fixture.rollBack("second", 0));
        assertFails(
                ErrorCode.CONFLICT,
                "would stop 6 robots",
                () -> fixture.applyCommand(command -> command.setRecallModel("v2")));
        assertFails(
                ErrorCode.CONFLICT,
                "known-good model or fallback",
                () -> fixture.applyCommand(command -> command.setDeleteModel("v2")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnedOrderFollowsACohortWhoseIdWasReassigned(boolean rolloutLost) {
        ControllerState earlyBackup = fixture.getState();
        fixture.promoteModel("lost-site-release", "v3");
        ControllerState backup = rolloutLost ? earlyBackup : fixture.getState();
        fixture.addSite("c", "pick");
        RevertOrder order = createOrder("lost-site-release", 8);
        restoreBackup(backup);
        fixture.addSite("d", "pick");
        ControllerState withoutSite = fixture.getState();

        saveOrder(order);
        assertThat(fixture.getState().getLineages()).isEqualTo(withoutSite.getLineages());
        fixture.addSite("c", "tote", "pick");
        assertThat(fixture.getDesiredState(9).getRevokedDigestsList()).isEmpty();
        assertThat(fixture.getDesiredState(10).getRevokedDigestsList()).containsExactly("v3");

        fixture.setState(withoutSite);
        fixture.addSite("c", "pick");
        saveOrder(order);
        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).isEmpty();
        assertThat(fixture.getDesiredState(9).getRevokedDigestsList()).containsExactly("v3");
    }

    private void promoteWatchedModel(String rolloutName, String model) {
        fixture.startRollout(rolloutName, model, false, List.of(List.of(0, 1, 2, 3, 4, 5)));
        fixture.setState(fixture.getState().toBuilder()
                .setRollouts(0, fixture.getRollout(rolloutName).toBuilder().setWatchMillis(1000))
                .build());
        fixture.advanceRollout(rolloutName);
        assertThat(Rollouts.isWatched(fixture.getRollout(rolloutName))).isTrue();
    }

    private void restoreBackup(ControllerState backup) {
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
    }

    /** Returns the order as a robot stores it. */
    private RevertOrder createOrder(String rolloutName, Integer... cohortIds) {
        Command command = Commands.createCommand("admin")
                .setRollBack(RollBack.newBuilder().setRollout(rolloutName).addAllCohortIds(List.of(cohortIds)))
                .build();
        return OrderBuilder.createOrder(fixture.getState(), command)
                .clearCommand()
                .build();
    }

    private void saveOrder(RevertOrder order) {
        fixture.setState(
                Commands.applyCommand(fixture.getState(), OrderControl.createCommand(fixture.getState(), order)));
    }
}
