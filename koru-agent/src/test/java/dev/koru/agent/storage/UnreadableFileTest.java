package dev.koru.agent.storage;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.SimulatedRobot;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.runtime.NodeAddress;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A robot with a promoted model and 20 spooled reports is powered on with a damaged data directory. */
class UnreadableFileTest extends SingleRobotFixture {
    private static final int REPORT_COUNT = 20;

    private final SimulatedDisk disk = robot.machine.getDisk();

    @ParameterizedTest
    @ValueSource(strings = {"state", "state-copy", "spool", "spool-index", "addresses"})
    void assignsTheKnownGoodModelAndRevertsWithAnyOneFileUnreadable(String fileName) throws IOException {
        robot.gatewaySourceFactory = (eventLoop, storage) -> {
            storage.saveAddresses(
                    storage.loadAddresses().toBuilder().setListId(1).build());
            return () -> List.of(new NodeAddress("", "gateway0", 0));
        };
        startRobot();
        promoteCandidate();
        spoolReports();
        assertThat(disk.getRoot().exists(fileName)).isTrue();
        disk.breakFiles(fileName::equals);

        robot.start();
        robot.waitForModel(MODEL_B, 1);
        reconnectRobot();
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        robot.waitForModel(MODEL_A, 1);

        assertThat(countReports(fileName.equals("spool"))).isEqualTo(REPORT_COUNT);
    }

    @Test
    void transientReadErrorLosesNoReport() {
        spoolReports();
        disk.breakFiles(SpoolFile.FILE_NAME::equals);
        robot.start();
        disk.setErrorProbability(1);
        robot.submitReports(SimulatedRobot.NORMAL_REPORT, 30);
        robot.assertCondition(RobotStatus.Condition.CONDITION_STORAGE_FAILED);
        disk.setErrorProbability(0);
        disk.breakFiles(path -> false);
        cluster.runSeconds(10);
        robot.cyclePower();
        reconnectRobot();

        assertThat(countReports(false)).isEqualTo(REPORT_COUNT + 30);
        assertThat(countReports(true)).isZero();
    }

    @Test
    void diskThatFailsEntirelyKeepsItsStateForTheNextStart() {
        promoteCandidate();
        spoolReports();
        disk.setErrorProbability(1);

        List<Throwable> haltCauses = new ArrayList<>();
        robot.machine.setHaltHandler(haltCauses::add);
        robot.switchedDigests.clear();

        robot.start();
        reconnectRobot();
        assertThat(robot.agent.findGateway()).isPresent();
        assertThat(robot.agent.getStatus().getCause()).contains("cannot read the state file");
        robot.assertSwitches();
        assertThat(haltCauses).isEmpty();
        assertThat(cluster.frames.stream().filter(ReportFrame::hasStatus).map(ReportFrame::getStatus))
                .last()
                .returns(RobotStatus.Condition.CONDITION_STORAGE_FAILED, RobotStatus::getCondition)
                .returns(false, RobotStatus::hasConfirmedStamp);

        disk.setErrorProbability(0);
        cluster.runSeconds(6);
        assertThat(haltCauses).singleElement().asString().contains("must restart");
        robot.disconnect();
        robot.start();
        robot.waitForModel(MODEL_B, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"state", "state,state-copy", "state,spool"})
    void missingStateDoesNotReinstallARecalledModel(String fileNames) throws IOException {
        promoteCandidate();
        cluster.publishState(createStableState(MODEL_B, MODEL_A));
        cluster.runSeconds(1);
        spoolReports();
        for (String fileName : List.of(fileNames.split(","))) {
            disk.getRoot().delete(fileName);
        }
        robot.switchedDigests.clear();

        robot.start();
        cluster.runSeconds(30);
        robot.assertSwitches();
        reconnectRobot();

        robot.assertSwitches(MODEL_B);
    }

    private void spoolReports() {
        robot.disconnect();
        robot.submitReports(SimulatedRobot.NORMAL_REPORT, REPORT_COUNT);
        cluster.runSeconds(1);
        robot.machine.losePower();
        cluster.simulation.getNetwork().resetConnections("robot");
    }

    private void reconnectRobot() {
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(30);
    }

    /** Retransmissions count once. */
    private long countReports(boolean inGaps) {
        return cluster.listBlocks().stream()
                .filter(block -> block.getGap() == inGaps)
                .flatMap(block -> IntStream.range(0, block.getReportCount())
                        .mapToObj(index -> List.of(block.getBootId(), block.getFirstSequence() + index)))
                .distinct()
                .count();
    }
}
