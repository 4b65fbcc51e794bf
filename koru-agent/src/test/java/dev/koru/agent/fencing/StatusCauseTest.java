package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.ROLLOUT_ID;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.agent.SimulatedRobot;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.agent.control.Diagnosis;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Summary;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the cluster learns about a robot that stops or cannot make progress. */
class StatusCauseTest extends SingleRobotFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartIsUncleanUnlessTheAgentStopped(boolean orderly) {
        activateCandidate();
        cluster.runSeconds(75);
        if (orderly) {
            CompletableFuture<Boolean> stopped = new CompletableFuture<>();
            robot.agent.stop(() -> stopped.complete(true));
            cluster.simulation.awaitResult(stopped, Duration.ofSeconds(1));
        }
        robot.disconnect();
        robot.cyclePower();
        robot.submitReports(SimulatedRobot.NORMAL_REPORT, 300);
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(15);

        assertThat(cluster.listSummaries())
                .filteredOn(summary -> summary.getReportCount() == 0)
                .singleElement()
                .satisfies(summary -> {
                    assertThat(summary.getModelId()).isEqualTo(ModelDigests.toModelId(MODEL_B.getDigest()));
                    assertThat(summary.getStopped()).isEqualTo(orderly);
                    assertThat(summary.getUncleanRestart()).isEqualTo(!orderly);
                    assertThat(summary.getAgeMillis()).isZero();
                });
    }

    @Test
    void crashReachesTheClusterOnceAcrossRestarts() {
        activateCandidate();
        robot.disconnect();
        cluster.runSeconds(30);
        robot.control.crash();
        long crashedBootId = robot.agent.getBootId();
        cluster.runSeconds(1);
        robot.cyclePower();
        cluster.runSeconds(1);
        robot.cyclePower();
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(15);
        robot.cyclePower();
        cluster.runSeconds(15);

        assertThat(cluster.listSummaries())
                .filteredOn(Summary::getCrashed)
                .extracting(Summary::getModelId, signal -> signal.getOrigin().getBootId())
                .containsExactly(tuple(ModelDigests.toModelId(MODEL_B.getDigest()), crashedBootId));
    }

    @Test
    void repeatedCrashKeepsItsAgeAcrossRestarts() {
        activateCandidate();
        robot.disconnect();
        cluster.runSeconds(30);
        robot.control.crash();
        cluster.runSeconds(100);
        robot.cyclePower();
        cluster.runSeconds(100);
        robot.machine.losePower();
        cluster.runSeconds(3400);
        cluster.simulation.getNetwork().heal();
        robot.start();
        cluster.runSeconds(15);

        assertThat(cluster.listSummaries())
                .filteredOn(Summary::getCrashed)
                .singleElement()
                .satisfies(signal -> assertThat(signal.getAgeMillis()).isBetween(3_600_000, 3_615_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failureNamesItsRolloutAfterARestart(boolean crashes) {
        activateCandidate();
        robot.disconnect();
        cluster.runSeconds(30);
        if (crashes) {
            robot.control.crash();
        }
        cluster.runSeconds(1);
        robot.machine.kill();
        cluster.simulation.getNetwork().heal();
        robot.start();
        cluster.runSeconds(15);

        assertThat(cluster.listSummaries())
                .filteredOn(summary -> summary.getModelId() == ModelDigests.toModelId(MODEL_B.getDigest()))
                .isNotEmpty()
                .allMatch(signal -> signal.getRolloutId() == ROLLOUT_ID);
    }

    @Test
    void fullDiskIsReportedWithoutConfirmingTheRecall() {
        promoteCandidate();
        robot.machine.getDisk().setFreeBytes(0);
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        robot.waitForModel(MODEL_A, 1);
        cluster.runSeconds(10);

        RobotStatus status = findLastStatus();
        assertThat(status.getCondition()).isEqualTo(RobotStatus.Condition.CONDITION_STORAGE_FAILED);
        assertThat(status.getCause()).contains("cannot write to the data directory");
        assertThat(status.getConfirmedStamp()).isNotEqualTo(cluster.directive.getStamp());
        assertThat(status.getKnownGoodModelId()).isEqualTo(ModelDigests.toModelId(MODEL_B.getDigest()));
        assertThat(status.getRunningModelId()).isEqualTo(ModelDigests.toModelId(MODEL_A.getDigest()));
    }

    @Test
    void downloadWithoutProgressOrErrorIsStalled() {
        robot.fetchTime = manifest -> Duration.ofHours(1);
        publishCandidate();
        cluster.runSeconds(50);
        assertThat(robot.agent.getStatus().getCondition()).isEqualTo(RobotStatus.Condition.CONDITION_DOWNLOADING);

        cluster.runSeconds(20);

        assertThat(findLastStatus().getCondition()).isEqualTo(RobotStatus.Condition.CONDITION_DOWNLOAD_STALLED);
    }

    @Test
    void longCauseIsCutBetweenCharacters() {
        Diagnosis diagnosis = new Diagnosis(RobotStatus.Condition.CONDITION_NORMAL, "€".repeat(200));

        assertThat(diagnosis.applyTo(RobotStatus.newBuilder()).getCause()).isEqualTo("€".repeat(85));
    }

    private RobotStatus findLastStatus() {
        return cluster.frames.stream()
                .filter(ReportFrame::hasStatus)
                .reduce((first, second) -> second)
                .orElseThrow()
                .getStatus();
    }
}
