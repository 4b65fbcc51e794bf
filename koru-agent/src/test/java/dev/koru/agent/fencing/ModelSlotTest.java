package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.MODEL_C;
import static dev.koru.agent.FakeCluster.ROLLOUT_ID;
import static dev.koru.agent.FakeCluster.createCanaryState;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.agent.storage.AgentState;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotStatus.Condition;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ModelSlotTest extends SingleRobotFixture {
    @Test
    void restartsOnKnownGoodModel() {
        activateCandidate();
        cluster.granting = false;
        robot.cyclePower();
        cluster.runSeconds(60);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
    }

    @Test
    void promotedModelHasNoLeaseAndSurvivesPowerLoss() {
        promoteCandidate();
        robot.disconnect();
        cluster.runSeconds(600);
        robot.cyclePower();
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_B);
    }

    @Test
    void recallStartsBeforeFsyncAndIsConfirmedAfterIt() {
        promoteCandidate();
        cluster.granting = false;
        cluster.frames.clear();
        robot.machine.setWorkerDelay(Duration.ofSeconds(10));
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        cluster.runSeconds(1);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
        assertThat(cluster.frames).noneMatch(ReportFrame::hasStatus);
        cluster.simulation.runUntil(
                () -> cluster.frames.stream().anyMatch(ReportFrame::hasStatus), Duration.ofSeconds(10));
        robot.disconnect();
        robot.cyclePower();
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A, MODEL_A);
    }

    @Test
    void fullDiskBlocksActivationButNotRevert() {
        activateCandidate();
        cluster.runSeconds(1);
        robot.machine.getDisk().setFreeBytes(0);
        cluster.publishState(createCanaryState(MODEL_A, MODEL_C, ROLLOUT_ID + 1));
        cluster.runSeconds(60);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
        robot.machine.getDisk().setFreeBytes(1 << 20);
        robot.waitForModel(MODEL_C, 10);
    }

    @Test
    void skipsThePromotionThatItMissedAndRecallsThroughItsOwnPreviousModel() {
        robot.disconnect();
        cluster.runSeconds(10);
        cluster.publishState(createStableState(MODEL_B));
        cluster.publishState(createStableState(MODEL_C).toBuilder()
                .addFallbacks(MODEL_B)
                .addFallbacks(MODEL_A)
                .build());
        cluster.simulation.getNetwork().heal();
        robot.waitForModel(MODEL_C, 10);
        cluster.publishState(createStableState(MODEL_B, MODEL_C).toBuilder()
                .addFallbacks(MODEL_A)
                .build());
        robot.waitForModel(MODEL_B, 2);
        robot.assertSwitches(MODEL_A, MODEL_C, MODEL_A, MODEL_B);
    }

    @Test
    void entersKnownGoodModelBeforeCandidate() {
        cluster.publishState(createCanaryState(MODEL_B, MODEL_C, ROLLOUT_ID));
        cluster.runSeconds(5);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_C);
    }

    @Test
    void leavesServiceInsteadOfRunningTheModelOfItsFormerCohort() {
        promoteCandidate();
        cluster.publishDirective(
                cluster.directive.toBuilder().setStableCohortId(1).setDesired(createStableState(MODEL_A)));
        robot.waitForModel(MODEL_A, 2);
        cluster.granting = false;
        cluster.publishState(createStableState(MODEL_C, MODEL_A));
        cluster.runSeconds(5);
        assertThat(robot.control.getRunningDigest()).isNull();
        robot.assertCondition(Condition.CONDITION_OUT_OF_SERVICE);
        cluster.granting = true;
        robot.waitForModel(MODEL_C, 2);
    }

    @Test
    void unsavedRollbackCoversAnOlderFallbackThatTheRobotHasFromItsFormerCohort() {
        AgentState.Builder state = AgentState.newBuilder().setCohortId(1);
        state.getKnownGoodBuilder().setDigest(MODEL_B.getDigest()).setCohortId(0);
        state.addFallbacksBuilder()
                .setDigest(MODEL_A.getDigest())
                .setCohortId(0)
                .setRolloutId(ROLLOUT_ID);
        ModelSlots.applyDirective(
                state,
                Directive.newBuilder()
                        .setStableCohortId(1)
                        .setDesired(createStableState(MODEL_C, MODEL_B).toBuilder()
                                .addOlderFallbackDigests(MODEL_A.getDigest()))
                        .build());
        assertThat(state.getKnownGood().getDigest()).isEqualTo(MODEL_A.getDigest());

        state.addHeldOrdersBuilder().setDigest(MODEL_A.getDigest()).setRolloutId(ROLLOUT_ID);
        ModelSlots.applyHeldOrders(state);

        assertThat(state.hasKnownGood()).isFalse();
    }

    @Test
    void keepsItsModelWhenTheDirectiveNamesNone() {
        promoteCandidate();
        cluster.publishState(DesiredState.getDefaultInstance());
        cluster.runSeconds(200);
        robot.assertSwitches(MODEL_A, MODEL_B);
    }

    @Test
    void corruptStateFileLeavesServiceUntilAGrant() throws IOException {
        robot.machine.getDisk().getRoot().replaceFile("state", new byte[100]);
        cluster.granting = false;
        robot.start();
        cluster.runSeconds(5);
        robot.assertCondition(Condition.CONDITION_OUT_OF_SERVICE);
        cluster.granting = true;
        robot.waitForModel(MODEL_A, 2);
    }

    @Test
    void overdueRevertStopsTheRobot() {
        activateCandidate();
        robot.switchTime = Duration.ofHours(1);
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        cluster.runSeconds(19);
        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_B.getDigest());
        cluster.runSeconds(2);
        assertThat(robot.control.getRunningDigest()).isNull();
    }

    @Test
    void recallIsNotConfirmedWhileThePromotionIsBeingWritten() {
        activateCandidate();
        cluster.runSeconds(1);
        robot.machine.setWorkerDelay(Duration.ofSeconds(10));
        cluster.publishState(createStableState(MODEL_B));
        cluster.simulation.runUntil(
                () -> robot.agent.getStatus().getKnownGoodModelId() == ModelDigests.toModelId(MODEL_B.getDigest()),
                Duration.ofSeconds(30));
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        cluster.runSeconds(3);
        assertThat(isDirectiveConfirmed()).isFalse();

        cluster.simulation.runUntil(this::isDirectiveConfirmed, Duration.ofSeconds(30));
        robot.disconnect();
        robot.cyclePower();
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A, MODEL_A);
    }

    @Test
    void rollbackIsNotConfirmedWhileASwitchIsInProgress() {
        robot.switchTime = Duration.ofSeconds(10);
        publishCandidate();
        cluster.runSeconds(2);
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        cluster.runSeconds(9);
        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_A.getDigest());
        assertThat(isDirectiveConfirmed()).isFalse();

        cluster.runSeconds(3);
        assertThat(isDirectiveConfirmed()).isTrue();
    }

    @Test
    void revertOfAModelThatWasNeverAnnouncedIsOverdueToo() {
        robot.switchTime = Duration.ofHours(1);
        publishCandidate();
        cluster.runSeconds(2);
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        cluster.runSeconds(19);
        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_A.getDigest());

        cluster.runSeconds(2);
        assertThat(robot.control.getRunningDigest()).isNull();
        robot.assertCondition(Condition.CONDITION_REVERT_OVERDUE);
    }

    private boolean isDirectiveConfirmed() {
        return cluster.frames.stream()
                .anyMatch(frame -> frame.getStatus().getConfirmedStamp().equals(cluster.directive.getStamp()));
    }
}
