package dev.koru.agent.report;

import static dev.koru.agent.SimulatedRobot.NORMAL_REPORT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.agent.FakeGateway;
import dev.koru.agent.SimulatedRobot;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.RobotStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class ReportSpoolTest extends SingleRobotFixture {
    @Test
    void deliversOneOfflineDayInLargeBlocksAfterPowerLoss() {
        cluster.gateways.forEach(gateway -> gateway.machine.kill());
        robot.submitReports(NORMAL_REPORT, 86_400);
        cluster.runSeconds(1);
        robot.cyclePower();
        cluster.gateways.forEach(FakeGateway::start);
        drainSpool();
        assertSequencesDeliveredOnce(86_400);
        assertThat(cluster.listBlocks()).hasSizeLessThan(50).noneMatch(ReportBlock::getGap);
        assertThat(robot.machine.getDisk().getUsedBytes()).isLessThan(300_000);
    }

    @Test
    void fullSpoolReplacesTheOldestReportsWithAGap() {
        robot.spoolCapacityBytes = 10_000;
        robot.disconnect();
        robot.start();
        robot.agent.submitBacklog(Collections.nCopies(20_000, NORMAL_REPORT));
        cluster.simulation.getNetwork().heal();
        drainSpool();
        assertSequencesDeliveredOnce(20_000);
        assertThat(cluster.listBlocks())
                .filteredOn(ReportBlock::getGap)
                .extracting(ReportBlock::getFirstSequence)
                .containsExactly(1L);
    }

    @Test
    void currentReportPassesBacklogThatFillsItsWindow() {
        cluster.acknowledging = false;
        robot.agent.submitBacklog(Collections.nCopies(50_000, NORMAL_REPORT));
        cluster.runSeconds(5);
        robot.submitReports(NORMAL_REPORT, 1);
        cluster.runSeconds(1);
        assertThat(cluster.listBlocks())
                .last()
                .extracting(ReportBlock::getFirstSequence)
                .isEqualTo(50_001L);
        assertThat(cluster.listBlocks().stream()
                        .mapToInt(RobotLimits::getBlockCost)
                        .sum())
                .isLessThanOrEqualTo(RobotLimits.BULK_WINDOW_BYTES);
    }

    @Test
    void robotsThatReconnectTogetherSpreadTheirBacklogsButNotTheirCurrentReports() {
        List<SimulatedRobot> robots = IntStream.range(0, 40)
                .mapToObj(index -> new SimulatedRobot(cluster, "robot" + index))
                .toList();
        cluster.gateways.forEach(gateway -> gateway.machine.kill());
        robots.forEach(SimulatedRobot::start);
        robots.forEach(offline -> offline.agent.submitBacklog(Collections.nCopies(10_000, NORMAL_REPORT)));
        cluster.gateways.forEach(FakeGateway::start);
        cluster.runSeconds(3);

        assertThat(cluster.listBlocks())
                .filteredOn(block -> block.getFirstSequence() + block.getReportCount() == 10_001)
                .hasSize(40);
        assertThat(robots)
                .filteredOn(online -> online.agent.getUnacknowledgedReportCount() == 0)
                .hasSizeBetween(1, 20);
        cluster.runSeconds(14);
        assertThat(robots).allMatch(online -> online.agent.getUnacknowledgedReportCount() == 0);
    }

    @Test
    void timelyReportsOfAnOutageAreNotMergedIntoTheBacklog() {
        cluster.gateways.forEach(gateway -> gateway.machine.kill());
        robot.submitReports(NORMAL_REPORT, 3000);
        cluster.gateways.forEach(FakeGateway::start);
        drainSpool();

        assertSequencesDeliveredOnce(3000);
        assertThat(cluster.listBlocks())
                .filteredOn(block -> block.getAgeMillis() <= RobotLimits.LATE_AGE_MILLIS)
                .isNotEmpty()
                .allMatch(block -> block.getReportCount() <= 10);
    }

    @Test
    void sustainsNineThousandReportsPerSecondOverASlowLink() {
        cluster.simulation.getNetwork().setLatency(Duration.ofMillis(100));
        for (int index = 0; index < 20_000; index++) {
            Collections.nCopies(8, new HealthReport(0, true, 1, 0, 0, 0, 0)).forEach(robot.agent::submitReport);
            robot.submitReports(new HealthReport(1, true, 1, 0, 0, 0, 0), 1);
        }
        assertThat(robot.agent.getUnacknowledgedReportCount()).isLessThan(9000);
        cluster.runSeconds(2);
        assertSequencesDeliveredOnce(180_000);
    }

    @Test
    void acknowledgedReportsLeaveTheDisk() {
        robot.submitReports(NORMAL_REPORT, 5000);
        assertThat(robot.machine.getDisk().getUsedBytes()).isLessThan(20_000);
    }

    @Test
    void spoolThatDidNotFitTheDiskIsSavedAgainOnceItIsAcknowledged() {
        robot.submitReports(NORMAL_REPORT, 3);
        robot.disconnect();
        robot.agent.submitBacklog(Collections.nCopies(100_000, NORMAL_REPORT));
        cluster.runSeconds(1);
        robot.machine.getDisk().setFreeBytes(50_000);
        robot.start();
        robot.submitReports(NORMAL_REPORT, 20);
        robot.assertCondition(RobotStatus.Condition.CONDITION_STORAGE_FAILED);

        cluster.simulation.getNetwork().heal();
        robot.submitReports(NORMAL_REPORT, 60);

        robot.assertCondition(RobotStatus.Condition.CONDITION_NORMAL);
    }

    @Test
    void gapOfAClientKeepsItsNumbersAcrossRestarts() {
        for (int reportCount : List.of(3, 5)) {
            robot.submitReports(NORMAL_REPORT, 2);
            robot.agent.submitNumberedGap(
                    77, 10, reportCount, () -> cluster.simulation.schedule(Duration.ZERO, robot::cyclePower));
            cluster.runSeconds(5);
        }

        assertThat(cluster.listBlocks())
                .filteredOn(ReportBlock::getGap)
                .extracting(ReportBlock::getBootId, ReportBlock::getFirstSequence, ReportBlock::getReportCount)
                .containsOnly(tuple(77L, 11L, 3), tuple(77L, 11L, 5));
    }

    @Test
    void failingDiskConfirmsOnlyWhatTheClusterHasStored() {
        AtomicLong durableSequence = new AtomicLong();
        AtomicLong gapConfirmationCount = new AtomicLong();
        robot.agent.setSaveListener(durableSequence::set);
        robot.machine.getDisk().setErrorProbability(1);
        robot.agent.submitNumberedGap(77, 0, 3, gapConfirmationCount::incrementAndGet);
        robot.submitReports(NORMAL_REPORT, 10);
        cluster.runSeconds(3);
        assertThat(durableSequence).hasValue(10);
        assertThat(gapConfirmationCount).hasValue(1);

        robot.disconnect();
        robot.agent.submitNumberedGap(77, 3, 3, gapConfirmationCount::incrementAndGet);
        robot.submitReports(NORMAL_REPORT, 10);
        assertThat(durableSequence).hasValue(10);
        assertThat(gapConfirmationCount).hasValue(1);

        robot.machine.getDisk().setErrorProbability(0);
        cluster.runSeconds(10);
        assertThat(gapConfirmationCount).hasValue(2);
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void reportsOfTheLastSecondBeforeAPowerLossAreStoredOrInAGap() {
        robot.submitReports(NORMAL_REPORT, 3);
        cluster.runSeconds(3);
        robot.submitReports(new HealthReport(10, true, 0, 0, 0, 0, 0), 5);

        robot.cyclePower();
        drainSpool();

        long lastSequence = cluster.listBlocks().stream()
                .mapToLong(block -> block.getFirstSequence() + block.getReportCount() - 1)
                .max()
                .orElseThrow();
        assertAll(() -> assertThat(lastSequence).isEqualTo(8));
    }

    @Test
    void orderlyStopSavesTheOpenBlock() {
        robot.submitReports(new HealthReport(10, true, 0, 0, 0, 0, 0), 5);
        robot.agent.stop(() -> cluster.simulation.schedule(Duration.ZERO, robot::cyclePower));
        cluster.runSeconds(1);
        assertSequencesDeliveredOnce(5);
    }

    @Test
    void confirmedReportsAndGapsSurvivePowerLoss() {
        cluster.gateways.forEach(gateway -> gateway.machine.kill());
        AtomicLong durableSequence = new AtomicLong();
        robot.agent.setSaveListener(durableSequence::set);
        robot.submitReports(NORMAL_REPORT, 3);
        robot.agent.submitGap(5);
        robot.submitReports(new HealthReport(10, true, 0, 0, 0, 0, 0), 2);

        cluster.simulation.runUntil(() -> durableSequence.get() == 10, Duration.ofSeconds(2));
        robot.cyclePower();
        cluster.gateways.forEach(FakeGateway::start);
        drainSpool();

        assertSequencesDeliveredOnce(10);
        assertThat(cluster.listBlocks())
                .filteredOn(ReportBlock::getGap)
                .extracting(ReportBlock::getReportCount)
                .containsExactly(5);
    }

    private void drainSpool() {
        cluster.simulation.runUntil(() -> robot.agent.getUnacknowledgedReportCount() == 0, Duration.ofSeconds(20));
    }

    private void assertSequencesDeliveredOnce(long reportCount) {
        long[] sequences = cluster.listBlocks().stream()
                .flatMapToLong(block ->
                        LongStream.range(block.getFirstSequence(), block.getFirstSequence() + block.getReportCount()))
                .sorted()
                .toArray();
        assertThat(sequences).isEqualTo(LongStream.rangeClosed(1, reportCount).toArray());
    }
}
