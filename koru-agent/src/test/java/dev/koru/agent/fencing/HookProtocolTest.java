package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.protocol.wire.Summary;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The supervisor with a control process that, like hooks, cannot choose the moment of a switch. */
class HookProtocolTest extends SingleRobotFixture implements ControlProcess {
    private Listener listener;
    private ModelAssignment assignment;
    private int expiredSafePointCount;
    private String expectedStopReason;

    @BeforeEach
    void preloadCandidate() {
        robot.start(eventLoop -> this);
        listener.onModelRunning(MODEL_A.getDigest());
        publishCandidate();
        cluster.runSeconds(5);
    }

    @Test
    void grantLongAfterTheSafePointStartsNoSwitch() {
        cluster.granting = false;
        announceSafePoint();
        cluster.runSeconds(60);
        cluster.granting = true;
        cluster.runSeconds(5);

        assertThat(assignment.permit()).isNull();
        assertThat(expiredSafePointCount).isOne();
        announceSafePoint();
        assertThat(assignment.permit()).isNotNull();
    }

    @Test
    void declinedSwitchIsRetriedWithABackoffAndIsNoFailure() {
        for (int backoffSeconds = 10; backoffSeconds <= 80; backoffSeconds *= 2) {
            announceSafePoint();
            assertThat(assignment.permit()).isNotNull();
            listener.onSwitchAborted();
            assertThat(assignment.permit()).isNull();
            listener.onSwitchDeclined(MODEL_B.getDigest());

            cluster.runSeconds(backoffSeconds - 1);
            assertThat(assignment.preloadDigest()).isNull();
            cluster.runSeconds(2);
            assertThat(assignment.preloadDigest()).isEqualTo(MODEL_B.getDigest());
        }
        assertThat(cluster.listSummaries()).noneMatch(Summary::getCrashed);
    }

    /** The hooks stop the robot, and then try the known-good model again. */
    @Test
    void revertAfterAFailureOfTheKnownGoodModelIsNoFailureOfTheCandidate() {
        announceSafePoint();
        listener.onModelRunning(MODEL_B.getDigest());
        expectedStopReason = "the known-good model failed";
        listener.onModelFailed(MODEL_A.getDigest());
        cluster.runSeconds(10);

        listener.onModelRunning(MODEL_A.getDigest());
        cluster.runSeconds(2);

        assertThat(assignment.permit()).isNull();
        assertThat(cluster.listSummaries()).anyMatch(Summary::getCrashed).noneMatch(Summary::getSelfReverted);
    }

    @Override
    public void start(Listener supervisor) {
        listener = supervisor;
    }

    @Override
    public void applyAssignment(ModelAssignment next) {
        assignment = next;
    }

    @Override
    public boolean isSwitchPending() {
        return false;
    }

    @Override
    public boolean tryExpireSafePoint() {
        expiredSafePointCount++;
        return true;
    }

    @Override
    public void stopSafely(String reason) {
        assertThat(reason).isEqualTo(expectedStopReason);
    }

    private void announceSafePoint() {
        listener.onSafePoint(MODEL_B.getDigest());
        cluster.runSeconds(1);
    }
}
