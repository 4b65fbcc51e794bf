package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.ModelAssignment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test is a control process that has outlived its agent, and does not attach to the next one. */
class RestartedRevertTest extends SingleRobotFixture implements ControlProcess {
    private Listener listener;
    private boolean attached;
    private int safeStopCount;

    @ParameterizedTest
    @CsvSource({"true, true, 1", "true, false, 1", "false, true, 0", "false, false, 0"})
    void processThatMayStillRunACandidateIsStopped(boolean canary, boolean orderly, int expectedStopCount) {
        if (canary) {
            activateCandidate();
        }
        restartAgent(orderly);
        restartAgent(orderly);

        cluster.runSeconds(19);
        assertThat(safeStopCount).isZero();
        cluster.runSeconds(2);
        assertThat(safeStopCount).isEqualTo(expectedStopCount);
    }

    @Test
    void confirmedRevertIsNotAwaitedByTheNextAgent() {
        activateCandidate();
        restartAgent(true);
        attached = true;
        listener.onModelRunning(MODEL_A.getDigest());
        cluster.runSeconds(60);

        restartAgent(false);
        cluster.runSeconds(60);

        assertThat(safeStopCount).isZero();
    }

    @Override
    public void start(Listener supervisor) {
        listener = supervisor;
    }

    @Override
    public void applyAssignment(ModelAssignment assignment) {}

    @Override
    public boolean isSwitchPending() {
        return !attached;
    }

    @Override
    public boolean isAwaitingPreviousProcess() {
        return !attached;
    }

    @Override
    public void stopSafely(String reason) {
        safeStopCount++;
    }

    private void restartAgent(boolean orderly) {
        if (orderly) {
            robot.agent.stop(() -> {});
        }
        cluster.runSeconds(2);
        attached = false;
        robot.start(eventLoop -> this);
    }
}
