package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeGateway;
import dev.koru.agent.SimulatedRobot;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.RobotStatus.Condition;
import dev.koru.protocol.wire.Summary;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest extends SingleRobotFixture {
    @Test
    void renewalsKeepTheCandidateRunning() {
        activateCandidate();
        cluster.runSeconds(1000);
        robot.assertSwitches(MODEL_A, MODEL_B);
    }

    @Test
    void revertsWithinTheLeaseDespiteSlowAndJumpingClocks() {
        robot.machine.setClockRate(0.995);
        robot.start();
        activateCandidate();
        robot.disconnect();
        robot.machine.setWallClockOffset(Duration.ofDays(400));
        cluster.runSeconds(115);
        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_B.getDigest());
        robot.machine.setWallClockOffset(Duration.ofDays(-400));
        robot.waitForModel(MODEL_A, 5);
    }

    @Test
    void simulatedControlProcessEndsItsLeaseWhileTheAgentIsStalled() {
        robot.control.setDeadlineLoop(
                cluster.simulation.addMachine("control").start().createEventLoop("deadlines"));
        activateCandidate();
        cluster.runSeconds(300);
        robot.disconnect();
        robot.machine.stallThread("agent", Duration.ofSeconds(130));

        cluster.runSeconds(115);
        robot.assertSwitches(MODEL_A, MODEL_B);
        cluster.runSeconds(4);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);

        robot.waitForModel(MODEL_A, 12);
        cluster.simulation.getNetwork().heal();
        robot.waitForModel(MODEL_B, 30);
        assertThat(cluster.listSummaries()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clusterOutagesAreNoEvidenceAndUseNoRetry(boolean gatewaysKilled) {
        activateCandidate();
        for (int outageIndex = 0; outageIndex < 4; outageIndex++) {
            cluster.gateways.forEach(
                    gatewaysKilled ? gateway -> gateway.machine.losePower() : gateway -> gateway.degraded = true);
            robot.waitForModel(MODEL_A, 120);
            cluster.gateways.forEach(gatewaysKilled ? FakeGateway::start : gateway -> gateway.degraded = false);
            robot.waitForModel(MODEL_B, 5);
        }
        assertThat(cluster.listSummaries()).isEmpty();
    }

    @Test
    void outagesThatEndAfterTheRevertDelayTheCandidateButNeverBanIt() {
        activateCandidate();
        for (int backoffSeconds = 10; backoffSeconds <= 640; backoffSeconds *= 2) {
            robot.disconnect();
            cluster.runSeconds(125);
            cluster.simulation.getNetwork().heal();
            cluster.runSeconds(backoffSeconds - 1);

            robot.assertCondition(Condition.CONDITION_BACKING_OFF);
            robot.waitForModel(MODEL_B, 10);
        }
    }

    @ParameterizedTest
    @CsvSource({"117900, false, false", "116600, true, false", "100000, false, true"})
    void revertThatTheLeaseExplainsIsNoFailure(long revertMillis, boolean renewed, boolean expectedFailure) {
        cluster.acknowledging = false;
        publishCandidate();
        robot.waitForModel(MODEL_B, 1);
        cluster.simulation.runFor(Duration.ofMillis(revertMillis));
        cluster.acknowledging = renewed;
        if (renewed) {
            robot.agent.submitReport(SimulatedRobot.NORMAL_REPORT);
            cluster.runSeconds(3);
            robot.assertSwitches(MODEL_A, MODEL_B);
        }

        robot.control.applyAssignment(new ModelAssignment(MODEL_A.getDigest(), null, null, null));
        robot.waitForModel(MODEL_A, 1);
        cluster.acknowledging = true;
        robot.waitForModel(MODEL_B, 60);

        assertThat(cluster.listSummaries().stream().anyMatch(Summary::getSelfReverted))
                .isEqualTo(expectedFailure);
    }

    @Test
    void crashesAreReportedAndLimitedAcrossRestarts() {
        activateCandidate();
        robot.control.crash();
        cluster.runSeconds(9);
        robot.assertCondition(Condition.CONDITION_BACKING_OFF);
        robot.waitForModel(MODEL_B, 2);
        robot.control.crash();
        cluster.runSeconds(1);
        robot.cyclePower();
        cluster.runSeconds(600);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A, MODEL_B, MODEL_A, MODEL_A);
        assertThat(cluster.listSummaries())
                .filteredOn(summary -> !summary.getUncleanRestart())
                .hasSize(2)
                .allMatch(summary ->
                        summary.getCrashed() && summary.getModelId() == ModelDigests.toModelId(MODEL_B.getDigest()));
    }

    @ParameterizedTest
    @CsvSource({"5, CONDITION_RETRIES_EXHAUSTED", "70, CONDITION_NORMAL"})
    void rebootCountsAsFailureOnlyInTheFirstMinute(int uptimeSeconds, Condition expected) {
        publishCandidate();
        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            robot.waitForModel(MODEL_B, 20);
            cluster.runSeconds(uptimeSeconds);
            robot.cyclePower();
        }
        cluster.runSeconds(60);
        robot.assertCondition(expected);
    }
}
