package dev.koru.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SimulatedRobot;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolRecoveryTest {
    private final FakeCluster cluster = new FakeCluster(5);
    private final SimulatedRobot robot = new SimulatedRobot(cluster, "robot");
    private final Disk disk = robot.machine.getDisk().getRoot();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void destroyedRecordsBecomeAGapAndNamedMetricsSurvive(boolean fromFirstRelease) throws IOException {
        spoolReports(true);
        if (fromFirstRelease) {
            disk.delete(SpoolFile.INDEX_FILE_NAME);
        }
        try (DiskFile file = disk.openFile(SpoolFile.FILE_NAME)) {
            file.write(file.getSize() / 2, ByteBuffer.allocate(200));
        }

        deliverReports();

        assertThat(countDeliveredReports()).isEqualTo(100);
        assertThat(cluster.listBlocks())
                .filteredOn(ReportBlock::getGap)
                .singleElement()
                .matches(gap -> gap.getReportCount() <= 5);
        assertThat(cluster.listBlocks())
                .filteredOn(block -> !block.getGap())
                .first()
                .satisfies(block -> assertThat(
                                MetricNames.parseNames(block.getMetricNames()).names())
                        .containsExactly("cycle_seconds"));
    }

    @ParameterizedTest
    @CsvSource({"20, false", "500, false", "500, true", "1000000, false", "1000000, true"})
    void destroyedEndBecomesAnExactGap(int byteCount, boolean truncated) throws IOException {
        spoolReports(true);
        try (DiskFile file = disk.openFile(SpoolFile.FILE_NAME)) {
            long sizeBytes = file.getSize();
            file.truncate(Math.max(0, sizeBytes - byteCount));
            if (!truncated) {
                file.write(file.getSize(), ByteBuffer.allocate((int) (sizeBytes - file.getSize())));
            }
        }

        deliverReports();

        assertThat(countDeliveredReports()).isEqualTo(100);
        assertThat(cluster.listBlocks())
                .filteredOn(ReportBlock::getGap)
                .singleElement()
                .matches(gap -> gap.getFirstSequence() + gap.getReportCount() == 101);
    }

    @Test
    void destroyedIndexLosesNothing() throws IOException {
        spoolReports(true);
        disk.replaceFile(SpoolFile.INDEX_FILE_NAME, new byte[100]);

        deliverReports();

        assertThat(countDeliveredReports()).isEqualTo(100);
        assertThat(cluster.listBlocks()).noneMatch(ReportBlock::getGap);
    }

    @ParameterizedTest
    @CsvSource({"original, false, 100", "copy, false, 0", "copy, true, 100"})
    void copiedSpoolIsSentOnlyIfTheClusterCanRecognizeIt(String robotId, boolean hadContact, int expectedCount)
            throws IOException {
        SpoolOwner.claimSpool(disk, "original");
        spoolReports(hadContact);

        SpoolOwner.claimSpool(disk, robotId);
        deliverReports();

        assertThat(countDeliveredReports()).isEqualTo(expectedCount);
        assertThat(disk.exists("spool.foreign")).isEqualTo(expectedCount == 0);
    }

    private int countDeliveredReports() {
        return cluster.listBlocks().stream()
                .mapToInt(ReportBlock::getReportCount)
                .sum();
    }

    private void spoolReports(boolean afterContact) {
        robot.start();
        if (afterContact) {
            cluster.runSeconds(1);
        }
        robot.disconnect();
        robot.submitReports(
                SimulatedRobot.NORMAL_REPORT.withReadings(List.of(MetricReading.ofValue("cycle_seconds", 4))), 100);
        cluster.runSeconds(1);
        robot.machine.losePower();
    }

    private void deliverReports() {
        cluster.simulation.getNetwork().resetConnections("robot");
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(1);
        cluster.frames.clear();
        robot.start();
        cluster.runSeconds(20);
    }
}
