package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.MODEL_C;
import static dev.koru.agent.FakeCluster.ROLLOUT_ID;
import static dev.koru.agent.FakeCluster.createCanaryState;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.agent.fencing.HoldResult.Outcome;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RobotStatus.Condition;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoldTest extends SingleRobotFixture {
    private static final long HOLD_ID = 42;
    private static final Hold REQUEST = Hold.newBuilder()
            .setHoldId(HOLD_ID)
            .setSource(Hold.Source.SOURCE_ROBOT_COMMAND)
            .setReason("drops boxes")
            .build();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysOffTheModelThroughRebootsAndGrantsUntilADirectiveNamesTheHold(boolean promoted) {
        runModelB(promoted);
        robot.disconnect();

        assertThat(robot.agent.placeHold(REQUEST).outcome()).isEqualTo(Outcome.HELD);
        robot.waitForModel(MODEL_A, 1);
        cluster.runSeconds(1);
        robot.switchedDigests.clear();
        robot.cyclePower();
        cluster.runSeconds(5);
        robot.assertCondition(Condition.CONDITION_HELD);
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(60);
        releaseHold(HOLD_ID + 1);
        robot.assertSwitches(MODEL_A);
        assertThat(robot.agent.getStatus().getHoldId()).isEqualTo(HOLD_ID);
        assertThat(robot.agent.getStatus().getCause()).isEqualTo("drops boxes");
        assertThat(listUploadedIds()).containsOnly(HOLD_ID);

        releaseHold(HOLD_ID);
        robot.assertSwitches(MODEL_A, MODEL_B);
        robot.assertCondition(Condition.CONDITION_NORMAL);
        assertThat(robot.agent.placeHold(REQUEST).outcome()).isEqualTo(Outcome.RELEASED);
    }

    @Test
    void returnAfterAReleaseNeedsAGrant() {
        holdPromotedModel();
        cluster.granting = false;

        releaseHold(HOLD_ID);

        assertRunning(MODEL_A);
        assertThat(robot.agent.listHolds()).isEmpty();
    }

    @Test
    void staleDirectiveReleasesNothing() {
        Directive stale = cluster.directive;
        holdPromotedModel();

        cluster.sendDirective(stale.toBuilder()
                .setDesired(cluster.directive.getDesired().toBuilder().addReleasedHoldIds(HOLD_ID))
                .build());
        cluster.runSeconds(5);

        assertRunning(MODEL_A);
    }

    @Test
    void holdOutlastsAPromotionAMoveAndARestore() {
        activateCandidate();
        robot.agent.placeHold(REQUEST);
        robot.waitForModel(MODEL_A, 1);
        robot.switchedDigests.clear();
        DesiredState promoted = createPromotedState(MODEL_A).build();

        publishAndWait(promoted.toBuilder());
        cluster.publishDirective(cluster.directive.toBuilder().setStableCohortId(9));
        cluster.runSeconds(5);
        cluster.publishDirective(cluster.directive.toBuilder()
                .setStamp(cluster.directive.getStamp().toBuilder().setGeneration(2))
                .setDesired(createStableState(MODEL_A)));
        cluster.runSeconds(5);
        cluster.frames.clear();
        publishAndWait(promoted.toBuilder().setRolloutId(ROLLOUT_ID + 1));

        robot.assertSwitches();
        assertThat(listUploadedIds()).containsOnly(HOLD_ID);
    }

    @Test
    void repeatedCommandsTakeOneStep() {
        promoteCandidate();
        publishAndWait(createPromotedState(MODEL_A).addFallbacks(MODEL_C));
        Hold request = REQUEST.toBuilder().clearHoldId().build();

        Hold first = robot.agent.placeHold(request).hold();
        cluster.runSeconds(1);
        robot.disconnect();
        robot.cyclePower();
        cluster.runSeconds(1);

        assertThat(robot.agent.placeHold(request).hold()).isEqualTo(first);
        LongStream.rangeClosed(1, 40)
                .forEach(id ->
                        robot.agent.placeHold(REQUEST.toBuilder().setHoldId(id).build()));
        cluster.runSeconds(1);
        assertRunning(MODEL_A);
        assertThat(robot.agent.listHolds()).hasSize(HoldLimits.MAX_HOLDS_PER_MODEL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAlertsIfTheFallbackIsRevoked(boolean byOrder) {
        promoteCandidate();
        if (byOrder) {
            sendRecall(MODEL_A);
        } else {
            publishAndWait(createPromotedState(MODEL_A).addRevokedDigests(MODEL_A.getDigest()));
        }

        assertThat(robot.agent.placeHold(REQUEST).outcome()).isEqualTo(Outcome.ALERT_ONLY);
        cluster.runSeconds(5);

        robot.assertSwitches(MODEL_A, MODEL_B);
        assertThat(robot.agent.getStatus().getCause()).contains("still runs");
        assertThat(listUploadedIds()).containsOnly(HOLD_ID);
    }

    @Test
    void alertBecomesARevertOnceAFallbackIsStored() {
        promoteCandidate();
        robot.fetchTime = manifest -> Duration.ofSeconds(60);
        publishAndWait(createPromotedState(MODEL_C).addRevokedDigests(MODEL_A.getDigest()));

        assertThat(robot.agent.placeHold(REQUEST).outcome()).isEqualTo(Outcome.ALERT_ONLY);

        robot.waitForModel(MODEL_C, 61);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recallOfTheFallbackOverridesTheHold(boolean byOrder) {
        holdPromotedModel();

        if (byOrder) {
            sendRecall(MODEL_A);
        } else {
            publishAndWait(createStableState(MODEL_B, MODEL_A).toBuilder());
        }

        assertRunning(MODEL_B);
        assertThat(robot.agent.listHolds()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recallsOfBothFallbacksReturnToTheHeldModelWithoutAGrant(boolean byOrder) {
        promoteCandidate();
        publishAndWait(createPromotedState(MODEL_A).addFallbacks(MODEL_C));
        robot.agent.placeHold(REQUEST);
        robot.waitForModel(MODEL_A, 1);
        if (byOrder) {
            sendRecall(MODEL_A);
        }
        publishAndWait(createStableState(MODEL_B, MODEL_A).toBuilder().addFallbacks(MODEL_C));
        assertRunning(MODEL_C);
        cluster.granting = false;

        if (byOrder) {
            sendRecall(MODEL_C);
        }
        publishAndWait(createStableState(MODEL_B, MODEL_A, MODEL_C).toBuilder());

        assertRunning(MODEL_B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recallOfTheLastFallbackDuringAProbeCausesNoSafeStop(boolean held) {
        promoteCandidate();
        if (held) {
            robot.agent.placeHold(REQUEST);
        }
        DesiredState.Builder probe =
                createStableState(MODEL_A).toBuilder().setPrefetch(MODEL_B).setWatched(true);
        publishAndWait(probe);
        publishAndWait(probe);
        cluster.granting = false;

        sendRecall(MODEL_A);
        assertRunning(MODEL_B);
        publishAndWait(createStableState(MODEL_B, MODEL_A).toBuilder());

        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A, MODEL_B);
    }

    @Test
    void recallOfTheLastFallbackDoesNotEnterAModelWhoseProbeHasEndedWithoutIt() {
        holdPromotedModel();
        publishAndWait(
                createStableState(MODEL_A).toBuilder().setPrefetch(MODEL_B).setWatched(true));
        publishAndWait(createStableState(MODEL_A).toBuilder());

        sendRecall(MODEL_A);

        assertThat(robot.control.getRunningDigest()).isNull();
    }

    @Test
    void probeDoesNotReturnTheRobotToAHeldOldModelUntilItsRelease() {
        promoteCandidate();
        publishAndWait(
                createCanaryState(MODEL_B, MODEL_A, ROLLOUT_ID + 1).toBuilder().addFallbacks(MODEL_A));
        robot.agent.placeHold(REQUEST);
        robot.waitForModel(MODEL_B, 1);
        robot.switchedDigests.clear();

        publishAndWait(
                createStableState(MODEL_A).toBuilder().setPrefetch(MODEL_B).setWatched(true));
        robot.assertSwitches();

        cluster.granting = false;
        releaseHold(HOLD_ID);
        robot.assertSwitches(MODEL_A);
    }

    @Test
    void probeRevertsAPinnedRobotWithoutAGrant() {
        promoteCandidate();
        cluster.granting = false;
        robot.switchedDigests.clear();

        publishAndWait(createCanaryState(MODEL_A, MODEL_C, ROLLOUT_ID + 1).toBuilder()
                .setPinned(true)
                .setPrefetch(MODEL_B)
                .setWatched(true));

        robot.assertSwitches(MODEL_A);
    }

    @Test
    void commandDuringTheSwitchToACandidateHoldsTheCandidate() {
        robot.switchTime = Duration.ofSeconds(10);
        publishCandidate();
        cluster.runSeconds(8);
        robot.assertSwitches(MODEL_A, MODEL_B);

        assertThat(robot.agent.placeHold(REQUEST).hold().getDigest()).isEqualTo(MODEL_B.getDigest());

        cluster.runSeconds(60);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
    }

    @Test
    void holdOfACandidateDoesNotKeepTheRobotOutOfService() {
        activateCandidate();
        robot.agent.placeHold(REQUEST);

        publishAndWait(createStableState(MODEL_B, MODEL_A).toBuilder());

        assertRunning(MODEL_B);
    }

    @Test
    void heldRobotConfirmsARollbackAndRunsTheRetry() {
        holdPromotedModel();

        publishAndWait(createStableState(MODEL_A, MODEL_B).toBuilder());
        assertThat(robot.agent.getStatus().getConfirmedStamp()).isEqualTo(cluster.directive.getStamp());
        robot.assertCondition(Condition.CONDITION_NORMAL);

        DesiredState.Builder retry =
                createCanaryState(MODEL_A, MODEL_B, ROLLOUT_ID + 1).toBuilder().addRevokedDigests(MODEL_B.getDigest());
        publishAndWait(retry);
        assertRunning(MODEL_B);
        robot.agent.placeHold(REQUEST.toBuilder().setHoldId(HOLD_ID + 1).build());
        publishAndWait(retry);
        assertRunning(MODEL_A);
    }

    @Test
    void heldRobotTakesALaterModelAndSkipsTheHeldOneOnItsRollback() {
        holdPromotedModel();

        publishAndWait(
                createCanaryState(MODEL_B, MODEL_C, ROLLOUT_ID + 1).toBuilder().addFallbacks(MODEL_A));
        assertRunning(MODEL_C);
        publishAndWait(
                createStableState(MODEL_C).toBuilder().addFallbacks(MODEL_B).addFallbacks(MODEL_A));
        robot.assertCondition(Condition.CONDITION_NORMAL);
        publishAndWait(createPromotedState(MODEL_A).addRevokedDigests(MODEL_C.getDigest()));

        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A, MODEL_C, MODEL_A);
    }

    @Test
    void refusesAnUnassignedModelAndAnOversizedReason() {
        promoteCandidate();

        assertThat(robot.agent
                        .placeHold(REQUEST.toBuilder()
                                .setDigest(MODEL_C.getDigest())
                                .build())
                        .outcome())
                .isEqualTo(Outcome.NOT_ASSIGNED);
        assertThatThrownBy(() -> robot.agent.placeHold(
                        REQUEST.toBuilder().setReason("x".repeat(201)).build()))
                .hasMessage("the size of reason in bytes is 201, expected 0 to 200");
        assertThat(robot.agent.getStatus().getKnownGoodModelId())
                .isEqualTo(ModelDigests.toModelId(MODEL_B.getDigest()));
    }

    private static DesiredState.Builder createPromotedState(ModelManifest fallback) {
        return createStableState(MODEL_B).toBuilder().addFallbacks(fallback);
    }

    private void runModelB(boolean promoted) {
        if (promoted) {
            promoteCandidate();
        } else {
            activateCandidate();
        }
    }

    private void holdPromotedModel() {
        promoteCandidate();
        robot.agent.placeHold(REQUEST);
        robot.waitForModel(MODEL_A, 1);
    }

    private void releaseHold(long holdId) {
        publishAndWait(cluster.directive.getDesired().toBuilder().addReleasedHoldIds(holdId));
    }

    private void publishAndWait(DesiredState.Builder desired) {
        cluster.publishState(desired.build());
        cluster.runSeconds(5);
    }

    private void sendRecall(ModelManifest model) {
        cluster.revertOrders.add(
                FakeCluster.signOrder(RevertOrders.createSuspension(FakeCluster.CLUSTER_ID, model.getDigest(), 0, "")));
        cluster.sendDirective(cluster.directive);
        cluster.runSeconds(1);
    }

    private void assertRunning(ModelManifest expected) {
        assertThat(robot.control.getRunningDigest()).isEqualTo(expected.getDigest());
    }

    private List<Long> listUploadedIds() {
        return cluster.frames.stream()
                .flatMap(frame -> frame.getHoldsList().stream())
                .map(Hold::getHoldId)
                .toList();
    }
}
