package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.wire.RobotStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A fetch verifies the stored file, and downloads the model again if that is damaged. */
class KnownGoodVerificationTest extends SingleRobotFixture {
    @Test
    void fetchesTheKnownGoodModelOnceAfterAStart() {
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        cluster.runSeconds(600);

        assertThat(robot.fetchedDigests).containsExactly(MODEL_A.getDigest());
    }

    @Test
    void fetchesAFailingKnownGoodModelAtMostEveryTenMinutes() {
        robot.fetchedDigests.clear();
        for (int crashCount = 0; crashCount < 70; crashCount++) {
            robot.control.crash();
            cluster.runSeconds(10);
        }

        assertThat(robot.fetchedDigests).containsExactly(MODEL_A.getDigest(), MODEL_A.getDigest());
    }

    @Test
    void candidateWaitsUntilItsRevertTargetIsRepaired() {
        robot.fetchTime = manifest -> Duration.ofSeconds(manifest.equals(MODEL_A) ? 60 : 0);
        publishCandidate();
        cluster.runSeconds(59);

        robot.assertSwitches(MODEL_A);
        robot.assertCondition(RobotStatus.Condition.CONDITION_DOWNLOADING);
        robot.waitForModel(MODEL_B, 2);
    }

    @Test
    void recallVerifiesThePreviousModelWithoutDelayingTheRevert() {
        promoteCandidate();
        robot.fetchedDigests.clear();
        robot.fetchTime = manifest -> Duration.ofHours(1);
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        robot.waitForModel(MODEL_A, 1);

        assertThat(robot.fetchedDigests).containsExactly(MODEL_A.getDigest());
    }
}
