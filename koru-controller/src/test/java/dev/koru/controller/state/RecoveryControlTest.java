package dev.koru.controller.state;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.protobuf.ByteString;
import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Origin;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.PromotionReport;
import dev.koru.protocol.wire.PromotionReports;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.SigningKey;
import dev.koru.protocol.wire.ViewUpdate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class RecoveryControlTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void recoversEveryKindOfRevocationFromAGatewaysView() {
        for (String name : List.of("kept", "revoked")) {
            fixture.applyCommand(command -> command.setCreateToken(
                    TokenRecord.newBuilder().setName(name).setSecretSha256(name)));
            fixture.applyCommand(command -> command.setChangeAccess(ChangeAccess.newBuilder()
                    .setCreateSigningKey(
                            SigningKey.newBuilder().setName(name).setPublicKey(ByteString.copyFromUtf8(name)))));
        }
        ControllerState restored = Generations.createRecoveredState(fixture.getState(), Instant.EPOCH);
        fixture.applyCommand(command -> command.setRevokeToken("revoked"));
        fixture.applyCommand(
                command -> command.setChangeAccess(ChangeAccess.newBuilder().setRevokeSigningKey("revoked")));
        fixture.applyCommand(command -> command.setRevokeRobot("apick"));
        fixture.recallModel("v3");
        ViewUpdate view = ViewUpdate.newBuilder()
                .setStamp(fixture.getState().getStamp().toBuilder().setIndex(2))
                .setRevocations(RecoveryControl.describeRevocations(fixture.getState()))
                .build();

        ControllerState recovered = Commands.applyCommand(
                restored, RecoveryControl.createCommand(restored, view).orElseThrow());

        assertThat(RecoveryControl.describeRevocations(recovered))
                .isEqualTo(Revocations.newBuilder()
                        .addTokenNames("revoked")
                        .addSigningKeyNames("revoked")
                        .addRobotNames("apick")
                        .addRecalledDigests("v3")
                        .setRecoveredStamp(view.getStamp())
                        .build());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void revokedNamesThatTheBackupLacksSurviveASecondRestore(int backupLevel) {
        StateFixture cluster = new StateFixture(backupLevel);
        ControllerState oldBackup = cluster.getState();
        createCredentials(cluster, "former");
        ControllerState newBackup = cluster.getState();
        cluster.applyCommand(command -> command.setRevokeToken("former"));
        cluster.applyCommand(
                command -> command.setChangeAccess(ChangeAccess.newBuilder().setRevokeSigningKey("former")));
        ViewUpdate firstView = captureView(cluster.getState());

        cluster.setState(recoverView(Generations.createRecoveredState(oldBackup, Instant.EPOCH), firstView));
        cluster.setState(recoverView(cluster.getState(), firstView));

        assertThat(RecoveryControl.createCommand(cluster.getState(), firstView)).isEmpty();
        assertFails(ErrorCode.CONFLICT, "already used", () -> createCredentials(cluster, "former"));

        ControllerState restored = recoverView(
                Generations.createRecoveredState(newBackup, Instant.ofEpochSecond(100)),
                captureView(cluster.getState()));
        assertThat(AccessControl.findToken(restored, "former").orElseThrow().getRevoked())
                .isTrue();
        assertThat(SigningKeys.getKey(restored.getAccess(), "former").getRevoked())
                .isTrue();
    }

    @Test
    void viewOfALaterGenerationDoesNotHideAnEarlierOne() {
        ControllerState backup = fixture.getState();
        fixture.recallModel("v3");
        ViewUpdate lateView = captureView(fixture.getState());
        ViewUpdate intermediateView = captureView(Generations.createRecoveredState(backup, Instant.EPOCH));
        ControllerState restored =
                recoverView(Generations.createRecoveredState(backup, Instant.ofEpochSecond(100)), intermediateView);

        restored = recoverView(restored, lateView);

        assertThat(Models.getModel(restored, "v3").getRecalled()).isTrue();
        assertThat(RecoveryControl.createCommand(restored, lateView)).isEmpty();
        assertThat(RecoveryControl.createCommand(restored, intermediateView)).isEmpty();
    }

    @Test
    void lateRollbackRemovesAFallbackThatTheBaselineResumed() {
        fixture.promoteModel("first", "v2");
        fixture.promoteModel("second", "v3");
        ControllerState backup = fixture.getState();
        fixture.rollBack("first");
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v3", 0);

        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.formatSlots(0)).isEqualTo("- v3 [v1]");
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v2");
    }

    /** The backup is taken after {@code stepCount} steps of the rollout. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void rollbackThatAGatewayReturnsAfterTheBaselinePrevails(int stepCount) {
        ControllerState backup = promoteAndCaptureBackup(stepCount);
        fixture.rollBack("release", 0, 1);
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v2", 0, 1, 2);

        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v1 v2 - - - - -");
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v2");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void rollbackThatARobotReturnsAfterTheBaselinePrevails(int stepCount) {
        ControllerState backup = promoteAndCaptureBackup(stepCount);
        RevertOrder order = OrderBuilder.createOrder(
                        fixture.getState(),
                        Commands.createCommand("admin")
                                .setRollBack(RollBack.newBuilder().setRollout("release"))
                                .build())
                .clearCommand()
                .build();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v2", 0, 1, 2);

        fixture.setState(
                Commands.applyCommand(fixture.getState(), OrderControl.createCommand(fixture.getState(), order)));

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v1 v1 - - - - -");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void orderThatALostRetrySupersededKeepsTheRetriedModel(boolean precedesBaseline, boolean backupHasRollout) {
        ControllerState earlyBackup = fixture.getState();
        fixture.startRollout("release", "v2", false);
        ControllerState backup = backupHasRollout ? fixture.getState() : earlyBackup;
        fixture.setState(earlyBackup);
        RevertOrder order = rollBackAndPromoteARetry();
        ViewUpdate view = captureAssignments();
        fixture.setState(recoverView(Generations.createRecoveredState(backup, Instant.EPOCH), view));

        if (precedesBaseline) {
            saveOrder(order);
        }
        fixture.setBaseline("v2", 0, 1, 2);
        saveOrder(order);

        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 v2 - - - - -");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void orderThatReturnsBeforeAnyViewKeepsTheRetriedModel() {
        ControllerState backup = fixture.getState();
        RevertOrder order = rollBackAndPromoteARetry();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v2", 0, 1, 2);
        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 v2 - - - - -");

        saveOrder(order);

        assertAll(() -> assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 v2 - - - - -"));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void returnedOrderKeepsARetriedModelThatHasBecomeAFallback() {
        fixture.promoteModel("release", "v2");
        ControllerState backup = fixture.getState();
        RevertOrder order = rollBackReleaseAndPromoteARetry();
        fixture.promoteModel("next", "v3");
        ViewUpdate view = captureAssignments();
        fixture.setState(recoverView(Generations.createRecoveredState(backup, Instant.EPOCH), view));
        fixture.setBaseline("v3", 0, 1, 2);
        assertThat(fixture.formatSlots(0)).isEqualTo("- v3 [v2, v1]");

        saveOrder(order);

        assertAll(() -> assertThat(fixture.formatSlots(0)).isEqualTo("- v3 [v2, v1]"));
    }

    /** The order is issued at index 1, and names rollout 1. */
    @ParameterizedTest
    @CsvSource({"v2, 2, 9, v1 v2 v1", "v2, 1, 9, v1 v1 v1", "v2, 2, 1, v1 v1 v1", "v3, 2, 9, v1 v1 v1"})
    void onlyALaterPromotionOfItsModelExemptsACohortFromAnOrder(
            String model, long rolloutId, long index, String expectedModels) {
        ControllerState backup = fixture.getState();
        RevertOrder order = rollBackAndPromoteARetry();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v2", 0, 1, 2);
        fixture.applyCommand(command -> command.setRecordPromotions(PromotionReports.newBuilder()
                .addReports(PromotionReport.newBuilder()
                        .setStableCohortId(StableIds.getStableCohortId(
                                backup.getInventory().getTable(), 1))
                        .setDigest(model)
                        .setRolloutId(rolloutId)
                        .setStamp(backup.getStamp().toBuilder().setIndex(index)))));

        saveOrder(order);

        assertThat(fixture.formatDesiredModels()).startsWith(expectedModels);
    }

    @Test
    void orderOfAnEarlierGenerationDoesNotAnswerItsRequest() {
        ControllerState backup = fixture.getState();
        fixture.startRollout("release", "v2", false);
        Command request = Commands.createCommand(
                        Origin.newBuilder().setActor("admin").setIdempotencyKey("key"))
                .setOperation(Commands.createOperation("rollout.rollback", "release", ""))
                .setRollBack(RollBack.newBuilder().setRollout("release"))
                .build();
        RevertOrder order =
                OrderBuilder.createOrder(fixture.getState(), request).build();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));

        saveOrder(order);

        assertThat(OrderControl.isSettled(fixture.getState(), order.getOrderId()))
                .isTrue();
        assertThat(AuditLog.containsRequest(fixture.getState(), request)).isFalse();
    }

    /** Returns the order of the rollback. */
    private RevertOrder rollBackAndPromoteARetry() {
        fixture.startRollout("release", "v2", false);
        return rollBackReleaseAndPromoteARetry();
    }

    private RevertOrder rollBackReleaseAndPromoteARetry() {
        RevertOrder order = OrderBuilder.createOrder(
                        fixture.getState(),
                        Commands.createCommand("admin")
                                .setRollBack(RollBack.newBuilder().setRollout("release"))
                                .build())
                .clearCommand()
                .build();
        saveOrder(order);
        fixture.startRollout("retry", "v2", true);
        for (int stage = 0; stage < 3; stage++) {
            fixture.advanceRollout("retry");
        }
        return order;
    }

    private void saveOrder(RevertOrder order) {
        Command command = OrderControl.createCommand(fixture.getState(), order);
        fixture.setState(OrderControl.settleOrder(Commands.applyCommand(fixture.getState(), command), command));
    }

    @Test
    void lateRollbacksPassOverEveryRevokedModel() {
        fixture.promoteModel("first", "v2");
        ControllerState backup = fixture.getState();
        fixture.promoteModel("second", "v3");
        fixture.rollBack("second");
        fixture.rollBack("first");
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v3", 0);

        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.formatSlots(0)).isEqualTo("- v1 []");
    }

    @Test
    void lateRollbackReturnsACohortThatTheBackupLacksToItsEarlierModel() {
        ControllerState backup = fixture.getState();
        fixture.addSite("c", "pick");
        fixture.startRollout("release", "v2", false, List.of(List.of(8)));
        fixture.rollBack("release");
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.addSite("c", "pick");
        fixture.setBaseline("v2", 8);

        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.formatSlots(8)).isEqualTo("- v1 []");
    }

    @Test
    void lateRollbackKeepsThePromotionOfALaterRollout() {
        ControllerState backup = fixture.getState();
        fixture.promoteModel("release", "v2");
        fixture.rollBack("release");
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v1", 0, 1, 2, 3, 4, 5);
        fixture.promoteModel("again", "v2");

        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.formatSlots(0)).isEqualTo("- v2 [v1]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateRollbackKeepsALaterRolloutAfterASecondRestore(boolean precedesBaseline) {
        ControllerState backup = fixture.getState();
        fixture.promoteModel("release", "v2");
        fixture.rollBack("release");
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v1", 0, 1, 2, 3, 4, 5);
        fixture.startRollout("again", "v2", false, List.of(List.of(0)));
        fixture.advanceRollout("again");
        fixture.setState(Generations.createRecoveredState(fixture.getState(), Instant.EPOCH));
        if (!precedesBaseline) {
            fixture.setBaseline("v2", 0);
        }

        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).isEmpty();
        assertThat(fixture.getDesiredState(1).getRevokedDigestsList()).containsExactly("v2");
        if (precedesBaseline) {
            fixture.setBaseline("v2", 0);
        }
        assertThat(fixture.formatSlots(0)).isEqualTo("- v2 [v1]");
    }

    @ParameterizedTest
    @CsvSource({
        "true, true, true",
        "true, true, false",
        "false, true, true",
        "false, true, false",
        "true, false, true",
        "true, false, false"
    })
    void lateRollbackKeepsALaterRolloutThatASecondRestoreHasLost(
            boolean logSurvives, boolean laterViewReturns, boolean precedesBaseline) {
        ControllerState firstBackup = fixture.getState();
        fixture.promoteModel("release", "v2");
        fixture.rollBack("release");
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(firstBackup, Instant.EPOCH));
        fixture.setBaseline("v1", 0, 1, 2, 3, 4, 5);
        ControllerState secondBackup = fixture.getState();
        fixture.promoteWatchedModel("again", "v2", UnaryOperator.identity());
        ViewUpdate laterView = captureAssignments();
        fixture.setState(Generations.createRecoveredState(
                logSurvives ? LostPromotions.addLostRollouts(secondBackup, fixture.getState()) : secondBackup,
                Instant.EPOCH));
        if (laterViewReturns) {
            fixture.setState(recoverView(fixture.getState(), laterView));
        }

        if (precedesBaseline) {
            fixture.setState(recoverView(fixture.getState(), view));
        }
        fixture.setBaseline("v2", 0, 1, 2, 3, 4, 5);
        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.formatDesiredModels()).startsWith("v2 v2 v2 v2 v2 v2");
    }

    /** No log, gateway or robot has shown the later promotion when the view returns. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void lateRollbackKeepsALaterRolloutThatNoSurvivorHasReported() {
        ControllerState firstBackup = fixture.getState();
        fixture.promoteModel("release", "v2");
        fixture.rollBack("release");
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(firstBackup, Instant.EPOCH));
        fixture.setBaseline("v1", 0, 1, 2, 3, 4, 5);
        ControllerState secondBackup = fixture.getState();
        fixture.promoteWatchedModel("again", "v2", UnaryOperator.identity());
        fixture.setState(Generations.createRecoveredState(secondBackup, Instant.EPOCH));
        fixture.setBaseline("v2", 0, 1, 2, 3, 4, 5);
        assertThat(fixture.formatDesiredModels()).startsWith("v2 v2 v2 v2 v2 v2");

        fixture.setState(recoverView(fixture.getState(), view));

        assertAll(() -> assertThat(fixture.formatDesiredModels()).startsWith("v2 v2 v2 v2 v2 v2"));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void returnedRecallOfAnUnregisteredModelCoversACohortThatCopiesNoOther(
            boolean followsImport, boolean followsUpgrade) {
        StateFixture cluster = new StateFixture(followsUpgrade ? FeatureLevels.FIFTH : FeatureLevels.SIXTH);
        ViewUpdate view = captureView(cluster.getState()).toBuilder()
                .setRevocations(Revocations.newBuilder().addRecalledDigests("lost"))
                .build();
        cluster.setState(Generations.createRecoveredState(cluster.getState(), Instant.EPOCH));

        if (!followsImport) {
            cluster.setState(recoverView(cluster.getState(), view));
        }
        cluster.addSite("c", "weld");
        cluster.setState(recoverView(cluster.getState(), view));
        cluster.setState(Commands.applyCommand(cluster.getState(), Commands.createUpgrade(FeatureLevels.SIXTH)));

        assertThat(cluster.getDesiredState(8).getRevokedDigestsList()).containsExactly("lost");
    }

    /** The baseline saves the start of the lost rollout in a later generation than the view's. */
    @Test
    void lateRollbackUndoesALostRolloutAfterASecondRestore() {
        ControllerState backup = fixture.getState();
        fixture.startDrawnRollout("release", "v2", false);
        RolloutRecord lost = fixture.getRollout("release");
        fixture.rollBack("release");
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(
                backup.toBuilder().addLostRollouts(lost).build(), Instant.EPOCH));
        fixture.setBaseline("v2", 0);
        assertThat(fixture.getDesiredState(0).getKnownGoodRolloutId()).isEqualTo(lost.getId());
        fixture.setState(Generations.createRecoveredState(fixture.getState(), Instant.EPOCH));

        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rollbackOfAnEarlyStageThatOnlyAViewReturnsPrevailsInAllTargets(boolean backupHasRollout) {
        ControllerState earlierBackup = fixture.getState();
        fixture.startRollout("release", "v2", false);
        ControllerState backup = backupHasRollout ? fixture.getState() : earlierBackup;
        fixture.rollBack("release");
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v2", 0, 1, 2, 3, 4, 5);

        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.formatDesiredModels()).startsWith("v1 v1 v1 v1 v1 v1");
    }

    @Test
    void viewOfAnEarlyRollbackSparesTheOtherTargetsIfARobotHasReportedTheRetry() {
        fixture.startRollout("release", "v2", false);
        ControllerState backup = fixture.getState();
        fixture.rollBack("release");
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v2", 0, 1, 2, 3, 4, 5);
        fixture.applyCommand(command -> command.setRecordPromotions(PromotionReports.newBuilder()
                .addReports(PromotionReport.newBuilder()
                        .setStableCohortId(StableIds.getStableCohortId(
                                backup.getInventory().getTable(), 5))
                        .setDigest(view.getAssignments().getStatesList().stream()
                                .flatMap(desired -> desired.getRevokedDigestsList().stream())
                                .findFirst()
                                .orElseThrow())
                        .setRolloutId(99)
                        .setStamp(view.getStamp().toBuilder().setIndex(999)))));

        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.formatDesiredModels()).startsWith("v1 v1 v2 v2 v2 v2");
    }

    @Test
    void viewOfACohortRollbackSparesTheOtherTargets() {
        fixture.startRollout("release", "v2", false);
        ControllerState backup = fixture.getState();
        fixture.rollBack("release", 0);
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v2", 0, 1, 2, 3, 4, 5);

        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.formatDesiredModels()).startsWith("v1 v2 v2 v2 v2 v2");
    }

    @Test
    void lateRollbackRemovesABaselineThatHasBecomeAFallback() {
        ControllerState backup = fixture.getState();
        fixture.promoteModel("release", "v2");
        fixture.rollBack("release");
        ViewUpdate view = captureAssignments();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.setBaseline("v2", 0, 1, 2, 3, 4, 5);
        fixture.promoteModel("next", "v3");

        fixture.setState(recoverView(fixture.getState(), view));

        assertThat(fixture.formatSlots(0)).isEqualTo("- v3 [v1]");
    }

    private ControllerState promoteAndCaptureBackup(int stepCount) {
        List<ControllerState> states = new ArrayList<>(List.of(fixture.getState()));
        fixture.startRollout("release", "v2", false);
        for (int stage = 0; stage < 3; stage++) {
            states.add(fixture.getState());
            fixture.advanceRollout("release");
        }
        states.add(fixture.getState());
        return states.get(stepCount);
    }

    private ViewUpdate captureAssignments() {
        return captureView(fixture.getState()).toBuilder()
                .setFleet(fixture.getState().getInventory().getTable())
                .setAssignments(DesiredStates.buildAssignments(fixture.getState()))
                .setRollouts(ReturnedRollouts.summarizeSurvivor(fixture.getState()))
                .build();
    }

    @Test
    void recoversACohortsRollbackByItsNames() {
        fixture.promoteModel("release", "v2");
        ControllerState backup = fixture.getState();
        fixture.addSite("c", "pick", "tote");
        fixture.rollBack("release", 8);
        ViewUpdate view = ViewUpdate.newBuilder()
                .setStamp(backup.getStamp().toBuilder().setIndex(2))
                .setFleet(fixture.getState().getInventory().getTable())
                .setAssignments(DesiredStates.buildAssignments(fixture.getState()))
                .build();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.addSite("c", "tote");

        fixture.applyCommand(command -> command.setRecoverRevocations(view));

        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).isEmpty();
        assertThat(Cohorts.formatName(fixture.getState().getInventory().getTable(), 9))
                .isEqualTo("c/r1/pick");
        assertThat(fixture.getDesiredState(9).getRevokedDigestsList()).containsExactly("v2");
    }

    private static void createCredentials(StateFixture cluster, String name) {
        cluster.applyCommand(command ->
                command.setCreateToken(TokenRecord.newBuilder().setName(name).setSecretSha256(name)));
        cluster.applyCommand(command -> command.setChangeAccess(ChangeAccess.newBuilder()
                .setCreateSigningKey(
                        SigningKey.newBuilder().setName(name).setPublicKey(ByteString.copyFromUtf8(name)))));
    }

    private static ViewUpdate captureView(ControllerState state) {
        return ViewUpdate.newBuilder()
                .setStamp(state.getStamp().toBuilder().setIndex(2))
                .setRevocations(RecoveryControl.describeRevocations(state))
                .build();
    }

    private static ControllerState recoverView(ControllerState state, ViewUpdate view) {
        return RecoveryControl.createCommand(state, view)
                .map(command -> Commands.applyCommand(state, command))
                .orElse(state);
    }
}
