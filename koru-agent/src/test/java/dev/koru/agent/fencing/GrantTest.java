package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.ROLLOUT_ID;
import static dev.koru.agent.FakeCluster.createCanaryState;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.agent.storage.AgentState;
import dev.koru.agent.storage.DiskStorage;
import dev.koru.agent.storage.ModelSlot;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.RobotStatus.Condition;
import dev.koru.runtime.Environment;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class GrantTest extends SingleRobotFixture {
    @Test
    void discardsLateGrantAndRequestsAnother() {
        cluster.grantDelay = Duration.ofMillis(1001);
        publishCandidate();
        cluster.runSeconds(10);
        robot.assertSwitches(MODEL_A);
        robot.assertCondition(Condition.CONDITION_MISSING_GRANTS);
        cluster.grantDelay = Duration.ofMillis(900);
        robot.waitForModel(MODEL_B, 3);
    }

    @Test
    void discardsPromotionGrantThatExpiredDuringAPause() {
        activateCandidate();
        cluster.runSeconds(1);
        cluster.grantDelay = Duration.ofMillis(200);
        cluster.publishState(createStableState(MODEL_B));
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.granting = false;
        robot.machine.pause();
        cluster.runSeconds(1);
        robot.machine.resume();
        cluster.runSeconds(1);
        assertThat(robot.agent.getStatus().getKnownGoodModelId())
                .isEqualTo(ModelDigests.toModelId(MODEL_A.getDigest()));
    }

    @Test
    void newKnownGoodModelNeedsAGrant() {
        cluster.granting = false;
        cluster.publishState(createStableState(MODEL_B));
        cluster.runSeconds(30);
        robot.assertSwitches(MODEL_A);
    }

    @Test
    void rejectsModelWithTheSignatureOfAnother() {
        cluster.publishState(createCanaryState(
                MODEL_A,
                MODEL_B.toBuilder().setSignature(MODEL_A.getSignature()).build(),
                ROLLOUT_ID));
        cluster.runSeconds(30);
        robot.assertSwitches(MODEL_A);
        robot.assertCondition(Condition.CONDITION_MODEL_REJECTED);
    }

    @Test
    void stagesPrefetchedModelWithoutRunningIt() {
        cluster.publishState(
                createStableState(MODEL_A).toBuilder().setPrefetch(MODEL_B).build());
        cluster.runSeconds(30);
        robot.assertSwitches(MODEL_A);
        assertThat(robot.agent.getStatus().getStagedModelId()).isEqualTo(ModelDigests.toModelId(MODEL_B.getDigest()));
    }

    @Test
    void suspensionThatTheFirstReleaseStoredAffectsOnlyItsRollout() throws IOException {
        Environment environment = robot.machine.start();
        new DiskStorage(environment, environment.createEventLoop("agent"), environment.createWorker("storage"))
                .saveState(
                        AgentState.newBuilder()
                                .setKnownGood(ModelSlot.newBuilder().setDigest(MODEL_A.getDigest()))
                                .addSuspendedRolloutIds(ROLLOUT_ID)
                                .build(),
                        () -> {});
        cluster.runSeconds(1);
        robot.start();
        publishCandidate();
        cluster.runSeconds(60);
        robot.assertCondition(Condition.CONDITION_SUSPENDED);

        cluster.publishState(createCanaryState(MODEL_A, MODEL_B, ROLLOUT_ID + 1));
        robot.waitForModel(MODEL_B, 2);
    }
}
