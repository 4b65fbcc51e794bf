package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.MODEL_C;
import static dev.koru.agent.FakeCluster.ROLLOUT_ID;
import static dev.koru.agent.FakeCluster.createCanaryState;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RobotStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FallbackTest extends SingleRobotFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entersAFallbackThatItNeverRanWithoutADownloadOrAGrant(boolean byOrder) {
        promoteCandidate();
        cluster.publishState(createStableState(MODEL_B, MODEL_A).toBuilder()
                .addFallbacks(MODEL_C)
                .build());
        cluster.runSeconds(2);
        robot.fetchTime = manifest -> Duration.ofHours(1);
        cluster.granting = false;
        robot.cyclePower();
        cluster.runSeconds(2);

        if (byOrder) {
            sendOrder(MODEL_B, 0);
        } else {
            cluster.publishState(createStableState(MODEL_C, MODEL_A, MODEL_B));
        }
        cluster.runSeconds(1);

        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_B, MODEL_C);
    }

    @Test
    void doesNotEnterAFallbackThatWasRevokedWhileItWasOffline() {
        promoteCandidate();
        cluster.publishState(
                createStableState(MODEL_B).toBuilder().addFallbacks(MODEL_A).build());
        cluster.runSeconds(2);
        robot.switchedDigests.clear();
        cluster.publishState(createStableState(MODEL_C, MODEL_A, MODEL_B));
        robot.waitForModel(MODEL_C, 2);

        assertThat(robot.switchedDigests).containsExactly(null, MODEL_C.getDigest());
    }

    @Test
    void entersAFallbackOfBothCohortsIfItWasMovedWhileItsModelWasRevoked() {
        promoteCandidate();
        cluster.publishState(
                createStableState(MODEL_B).toBuilder().addFallbacks(MODEL_A).build());
        cluster.runSeconds(2);
        cluster.granting = false;
        cluster.directive = cluster.directive.toBuilder().setStableCohortId(5).build();

        cluster.publishState(createStableState(MODEL_C, MODEL_B).toBuilder()
                .addFallbacks(MODEL_A)
                .build());
        cluster.runSeconds(1);

        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
    }

    @Test
    void retriedModelRunsUnderALeaseOnARobotThatMissedItsRollback() {
        promoteCandidate();
        cluster.publishState(createCanaryState(MODEL_A, MODEL_B, ROLLOUT_ID + 1).toBuilder()
                .addRevokedDigests(MODEL_B.getDigest())
                .build());
        cluster.runSeconds(5);
        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_B.getDigest());

        robot.disconnect();
        robot.waitForModel(MODEL_A, 120);
    }

    @Test
    void bootInAFreezeWindowKeepsTheModelUntilTheWindowEnds() {
        robot.machine.losePower();
        cluster.publishState(
                createStableState(MODEL_B).toBuilder().setFrozen(true).build());
        robot.start();
        cluster.runSeconds(60);
        robot.assertSwitches(MODEL_A, MODEL_A);
        robot.assertCondition(RobotStatus.Condition.CONDITION_FROZEN);

        cluster.publishState(createStableState(MODEL_B));
        robot.waitForModel(MODEL_B, 2);
    }

    @Test
    void freezeWindowDoesNotKeepARobotOutOfService() {
        cluster.publishState(
                createStableState(MODEL_B, MODEL_A).toBuilder().setFrozen(true).build());

        robot.waitForModel(MODEL_B, 2);
    }

    @Test
    void probeRevertsAPromotedModelWithoutAGrantOrADiskWriteAndReturnsOnlyWithAGrant() {
        promoteCandidate();
        cluster.publishState(
                createStableState(MODEL_B).toBuilder().addFallbacks(MODEL_A).build());
        cluster.runSeconds(2);
        cluster.granting = false;
        robot.machine.getDisk().setFreeBytes(0);

        cluster.publishState(
                createStableState(MODEL_A).toBuilder().setPrefetch(MODEL_B).build());
        robot.waitForModel(MODEL_A, 1);

        robot.machine.getDisk().setFreeBytes(1 << 20);
        publishCandidate();
        cluster.runSeconds(30);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
        cluster.granting = true;
        robot.waitForModel(MODEL_B, 2);
    }

    @Test
    void leavesAFallbackThatItNeverRanBeforeOnTheOrderOfItsRollout() {
        promoteWithTwoFallbacks();

        sendOrder(MODEL_B, ROLLOUT_ID);
        sendOrder(MODEL_C, ROLLOUT_ID - 1);

        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_C, MODEL_A);
    }

    @Test
    void entersTheModelOfARolledBackDowngradeOnlyIfItHasNoOther() {
        promoteWithTwoFallbacks();

        sendOrder(MODEL_C, ROLLOUT_ID + 1);
        sendOrder(MODEL_B, ROLLOUT_ID);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);

        sendOrder(MODEL_A, 0);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A, MODEL_C);
    }

    private void promoteWithTwoFallbacks() {
        promoteCandidate();
        cluster.publishState(createStableState(MODEL_B).toBuilder()
                .setRolloutId(ROLLOUT_ID)
                .addAllFallbacks(List.of(MODEL_C, MODEL_A))
                .addAllFallbackRolloutIds(List.of(ROLLOUT_ID - 1, 0L))
                .build());
        cluster.runSeconds(2);
        cluster.granting = false;
    }

    private void sendOrder(ModelManifest model, long rolloutId) {
        cluster.revertOrders.add(FakeCluster.signOrder(
                RevertOrders.createSuspension(FakeCluster.CLUSTER_ID, model.getDigest(), rolloutId, "")));
        cluster.sendDirective(cluster.directive);
        cluster.runSeconds(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fallbackBelongsToItsCohortAfterARestoreReassignsTheIds(boolean sameCohort) {
        cluster.publishDirective(cluster.directive.toBuilder().setStableCohortId(100));
        promoteCandidate();
        cluster.granting = false;
        robot.switchedDigests.clear();

        cluster.publishDirective(cluster.directive.toBuilder()
                .setStamp(cluster.directive.getStamp().toBuilder().setGeneration(2))
                .setCohortId(sameCohort ? 5 : 0)
                .setStableCohortId(sameCohort ? 100 : 200)
                .setDesired(createStableState(MODEL_C, MODEL_B).toBuilder()
                        .addFallbacks(FakeCluster.createManifest(new byte[] {'d'}))
                        .addFallbacks(FakeCluster.createManifest(new byte[] {'e'}))));
        cluster.runSeconds(1);

        assertThat(robot.switchedDigests).containsExactly(sameCohort ? MODEL_A.getDigest() : null);
    }
}
