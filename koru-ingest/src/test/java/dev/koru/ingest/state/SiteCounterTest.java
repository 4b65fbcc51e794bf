package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.ingest.ReportRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.wire.IncidentPosting;
import dev.koru.protocol.wire.MetricTotal;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.TotalsQuery;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class SiteCounterTest {
    private static final List<MetricReading> READINGS = List.of(MetricReading.ofCount("collision_count", 2));

    @RepeatedTest(10)
    void totalsOfEachSiteEqualItsStoredReports(RepetitionInfo repetition) throws IOException {
        Random random = new Random(repetition.getCurrentRepetition());
        TestPartition partition = new TestPartition();
        for (int sequence = 1; sequence <= 40; sequence++) {
            int robotId = random.nextInt(2);
            int siteId = random.nextInt(3);
            if (random.nextInt(4) == 0) {
                IncidentPosting.Builder posting = IncidentPosting.newBuilder();
                posting.addIncidentsBuilder()
                        .setRobotName("robot-" + robotId)
                        .setMetricName("collision_count")
                        .setSiteId(siteId)
                        .setFormerCohortId(2 * siteId)
                        .setKeyHash(sequence);
                partition.applyEntry(PartitionEntry.newBuilder().setIncidentPosting(posting));
            } else {
                sendReport(partition, robotId, sequence, siteId);
            }
            partition.restartFromSnapshot();
        }

        List<StoredReport> reports = partition.readReports();
        for (String siteName : List.of("site-0", "site-1", "site-2")) {
            verifyTotals(
                    partition,
                    TotalsQuery.newBuilder().setSiteName(siteName),
                    reports.stream()
                            .filter(report -> report.getSiteName().equals(siteName))
                            .toList());
        }
        verifyTotals(partition, TotalsQuery.newBuilder(), reports);
    }

    @Test
    void totalsOfLevel2CountForTheSiteOfTheLastBlock() throws IOException {
        TestPartition partition = TestPartition.createAtLevel(FeatureLevels.SECOND);
        sendReport(partition, 0, 1, 2);
        partition.featureLevel = FeatureLevels.THIRD;
        sendReport(partition, 0, 2, 1);

        verifyTotals(
                partition,
                TotalsQuery.newBuilder().setSiteName("site-2"),
                partition.readReports().subList(0, 1));
    }

    private static void sendReport(TestPartition partition, int robotId, int sequence, int siteId) {
        ReportRow.Builder frame = TestFleet.createReadingFrame(robotId, sequence, READINGS);
        frame.getBlockBuilder().setSiteId(siteId);
        partition.applyReports(frame);
    }

    private static void verifyTotals(TestPartition partition, TotalsQuery.Builder query, List<StoredReport> expected) {
        List<PartitionTotals.Robot> robots = partition
                .getRobots()
                .getTotals(query.setRobotLimit(1000).build())
                .getRobotsList();
        assertThat(robots.stream()
                        .mapToLong(robot -> robot.getCounts().getPickAttemptCount())
                        .sum())
                .isPositive()
                .isEqualTo(expected.stream()
                        .mapToLong(StoredReport::getPickAttemptCount)
                        .sum());
        assertThat(robots.stream()
                        .flatMap(robot -> robot.getMetricsList().stream())
                        .mapToDouble(MetricTotal::getSum)
                        .sum())
                .isEqualTo(expected.stream()
                        .mapToDouble(report -> report.getReadings(0).getValue())
                        .sum());
    }
}
