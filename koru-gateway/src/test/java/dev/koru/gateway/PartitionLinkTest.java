package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.ViewUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionLinkTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final GatewayFixture.Robot robot = fixture.connectRobot("canary");

    @Test
    void sendsFewerBatchesToEachOfManyPartitions() {
        fixture.publishPartitionCount(16);
        fixture.runForMillis(1000);
        fixture.ingestRequests.clear();

        for (int sequence = 1; sequence <= 20; sequence++) {
            robot.sendFrame(GatewayFixture.Robot.createFrame(sequence));
            fixture.runForMillis(100);
        }

        assertThat(fixture.ingestRequests)
                .filteredOn(IngestRequest::hasReportBatch)
                .hasSizeBetween(3, 5);
        assertThat(fixture.ingestRequests)
                .filteredOn(IngestRequest::hasSummaryBatch)
                .hasSizeBetween(16 * 12, 16 * 13);
        fixture.runForMillis(2000);
        assertThat(robot.getAcknowledgements())
                .flatMap(Acknowledgement::getRangesList)
                .hasSize(20);
    }

    @Test
    void sendsHalfAsManyWithTheDoublePeriod() {
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setSettings(ClusterSettings.newBuilder().setFeatureLevel(FeatureLevels.SEVENTH))
                .setFleet(FleetTable.newBuilder()
                        .addSites(FleetTable.Site.getDefaultInstance())
                        .addAllCohorts(Collections.nCopies(2, FleetTable.Cohort.getDefaultInstance()))
                        .addAllRobotNames(IntStream.range(0, RobotLimits.ACKNOWLEDGEMENT_DELAY_ROBOT_COUNT)
                                .mapToObj(index -> "robot-" + index)
                                .toList())
                        .addAllRobotCohortIds(Collections.nCopies(RobotLimits.ACKNOWLEDGEMENT_DELAY_ROBOT_COUNT, 1))));
        fixture.publishPartitionCount(16);
        fixture.runForMillis(1000);
        fixture.ingestRequests.clear();

        fixture.runForMillis(2000);

        assertThat(fixture.ingestRequests)
                .filteredOn(IngestRequest::hasSummaryBatch)
                .hasSizeBetween(16 * 6, 16 * 7);
    }

    /** The backlog is about 10 MB. Three times the storm of 42,000 robots is 4 MB/s, without named metrics. */
    @ParameterizedTest
    @ValueSource(ints = {0, 60_000})
    void drainsABacklogOverARoundTripOf300Millis(int ageMillis) {
        List<String> names =
                IntStream.range(0, 800).mapToObj(index -> "robot-" + index).toList();
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setFleet(FleetTable.newBuilder()
                        .addSites(FleetTable.Site.getDefaultInstance())
                        .addAllCohorts(Collections.nCopies(2, FleetTable.Cohort.getDefaultInstance()))
                        .addAllRobotNames(names)
                        .addAllRobotCohortIds(Collections.nCopies(names.size(), 1))));
        fixture.runForMillis(100);
        List<GatewayFixture.Robot> robots = new ArrayList<>();
        for (String name : names) {
            robots.add(fixture.connectRobot(name));
            if (robots.size() % 100 == 0) {
                // Prevents the idle timeout.
                robots.forEach(sender -> sender.sendFrame(ReportFrame.newBuilder()));
            }
        }
        // Opens the connection of the report lanes.
        robots.get(0).sendFrame(GatewayFixture.Robot.createFrame(1));
        fixture.runForMillis(200);
        fixture.simulation.getNetwork().setLatency("server", Duration.ofMillis(200));
        fixture.runForMillis(500);
        fixture.ingestRequests.clear();
        ByteString reports = ReportCodec.encode(Collections.nCopies(2000, new HealthReport(100, true, 0, 0, 0, 0, 1)));
        ReportFrame.Builder frame = ReportFrame.newBuilder();
        for (int index = 0; index < 2; index++) {
            frame.addBlocksBuilder()
                    .setBootId(5)
                    .setFirstSequence(2 + 2000L * index)
                    .setReportCount(2000)
                    .setAgeMillis(ageMillis)
                    .setReports(reports);
        }

        robots.forEach(sender -> sender.sendFrame(frame));
        fixture.runForMillis(1300);

        assertThat(fixture.ingestRequests.stream()
                        .mapToLong(request -> request.getReportBatch().getBody().size())
                        .sum())
                .isGreaterThan(2L * names.size() * reports.size());
    }

    @Test
    void sendsWaitingReportsAtOnceAfterASplit() {
        for (int splitCount = 1; splitCount <= 4; splitCount++) {
            robot.sendFrame(GatewayFixture.Robot.createFrame(splitCount));
            fixture.runForMillis(5);
            fixture.publishPartitionCount(1 << splitCount);
            fixture.runForMillis(splitCount == 1 ? 100 : 10);

            assertThat(fixture.ingestRequests)
                    .filteredOn(IngestRequest::hasReportBatch)
                    .hasSize(splitCount);
        }
    }
}
