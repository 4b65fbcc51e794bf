package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.report.ColumnReader;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.ReportColumn;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.report.SummaryColumn;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.ReportBatch;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.SummaryBatch;
import dev.koru.protocol.wire.SummaryId;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.Port;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayReportTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final GatewayFixture.Robot robot = fixture.connectRobot("canary");

    @Test
    void acknowledgesAFrameWhenTheNextArrives() {
        robot.sendEverySecond(1, 1);
        assertThat(robot.getAcknowledgements()).isEmpty();

        robot.sendFrame(GatewayFixture.Robot.createFrame(2));
        fixture.runForMillis(10);
        Acknowledgement acknowledgement = robot.getAcknowledgements().get(0);
        assertThat(acknowledgement.getSummarySequence()).isEqualTo(1);
        assertThat(acknowledgement.getDelayMillis()).isBetween(800, 1000);
    }

    @Test
    void forwardsEachIncidentWithoutWaitingForTheNextFlush() {
        for (int sequence = 1; sequence <= 10; sequence++) {
            fixture.runForMillis(207);
            fixture.ingestRequests.clear();
            ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(sequence);
            frame.getSummariesBuilder(0).setTakeoverCount(sequence % 2);
            robot.sendFrame(frame);
            fixture.runForMillis(10);

            assertThat(fixture.ingestRequests)
                    .filteredOn(request -> request.getSummaryBatch().getUrgent())
                    .hasSize(sequence % 2);
        }
    }

    @Test
    void acknowledgesASummaryOfAFormerSiteOnceThatSitesPartitionHasIt() throws IOException {
        fixture.addPartition();
        fixture.stoppedPartitionId = 1;
        ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(2);
        frame.addSummariesBuilder(0).setSequence(1).setSiteId(1);
        robot.sendFrame(frame);
        robot.sendEverySecond(3, 4);
        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getSummarySequence)
                .containsOnly(0L);

        fixture.stoppedPartitionId = -1;
        robot.sendEverySecond(5, 8);

        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getSummarySequence)
                .endsWith(7L);
        assertThat(listSummarySequences(0)).contains(2L).doesNotContain(1L);
        assertThat(listSummarySequences(1)).containsOnly(1L);
    }

    @Test
    void crashOutlastsAnOutageInWhichOtherSummariesExpire() throws IOException {
        fixture.stoppedPartitionId = 0;
        robot.sendEverySecond(1, 4);
        ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(5);
        frame.getSummariesBuilder(0).setCrashed(true);
        robot.sendFrame(frame);
        robot.sendEverySecond(6, 30);
        fixture.ingestRequests.clear();

        fixture.stoppedPartitionId = -1;
        robot.sendEverySecond(31, 33);

        assertThat(listSummarySequences(0)).contains(5L, 30L).doesNotContain(6L);
    }

    @Test
    void statusOfAClosedConnectionOutlastsAnOutageAsLongAsItsLaterSummaries() throws IOException {
        fixture.stoppedPartitionId = 0;
        robot.sendEverySecond(1, 4);
        robot.sendFrame(GatewayFixture.Robot.createFrame(5)
                .setStatus(RobotStatus.newBuilder().setSequence(9)));
        robot.sendEverySecond(6, 30);
        robot.connection.close();
        fixture.runForMillis(2000);
        fixture.ingestRequests.clear();

        fixture.stoppedPartitionId = -1;
        fixture.runForMillis(3000);

        assertThat(listSummarySequences(0)).contains(5L, 30L).doesNotContain(6L);
    }

    @Test
    void sendsNoUrgentBatchForAnEventThatWentStraightToTheControllers() {
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setSettings(ClusterSettings.newBuilder().setFeatureLevel(FeatureLevels.SEVENTH)));
        fixture.runForMillis(100);
        ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(1);
        frame.getSummariesBuilder(0)
                .setTakeoverCount(1)
                .setFirstReportSequence(1)
                .setReportCount(1)
                .getActivationCountsBuilder()
                .setFirstReportSequence(1)
                .setReportCount(1)
                .addCountersBuilder()
                .setMetricId(BuiltInMetrics.TAKEOVER)
                .setRawCount(1)
                .setDebouncedCount(1);

        robot.sendFrame(frame);
        robot.waitForHeartbeat();

        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getSummarySequence)
                .contains(1L);
        assertThat(fixture.ingestRequests)
                .noneMatch(request -> request.getSummaryBatch().getUrgent());
    }

    @Test
    void limitsTheRateOfUrgentBatches() {
        for (int sequence = 1; sequence <= 16; sequence++) {
            ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(sequence);
            frame.getSummariesBuilder(0).setTakeoverCount(1);
            robot.sendFrame(frame);
            fixture.runForMillis(1);
        }
        fixture.runForMillis(20);

        assertThat(fixture.ingestRequests)
                .filteredOn(request -> request.getSummaryBatch().getUrgent())
                .hasSizeBetween(2, 5);
    }

    @Test
    void returnsTheCreditOfABacklogWithoutWaitingForAFrame() {
        for (int sequence = 1; sequence <= 16; sequence++) {
            robot.sendFrame(GatewayFixture.Robot.createFrame(sequence));
        }
        fixture.runForMillis(500);

        assertThat(robot.getAcknowledgements())
                .flatMap(Acknowledgement::getRangesList)
                .hasSize(16);
    }

    @Test
    void acknowledgesBothLanesInOneMessage() {
        robot.sendEverySecond(1, 5);
        robot.waitForHeartbeat();

        assertThat(robot.getAcknowledgements())
                .hasSize(5)
                .allMatch(acknowledgement -> acknowledgement.getSummarySequence()
                        == acknowledgement.getRanges(0).getFirstSequence());
    }

    @Test
    void keepsSummariesFlowingWhileTheBulkLaneIsStopped() {
        fixture.bulkLaneStopped = true;
        robot.sendEverySecond(1, 30);
        fixture.runForMillis(1500);
        assertThat(robot.getAcknowledgements())
                .flatMap(Acknowledgement::getRangesList)
                .isEmpty();
        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getSummarySequence)
                .endsWith(30L);

        fixture.bulkLaneStopped = false;
        robot.sendEverySecond(31, 31);
        robot.sendFrame(ReportFrame.newBuilder());
        fixture.runForMillis(10);
        assertThat(robot.getAcknowledgements())
                .flatMap(Acknowledgement::getRangesList)
                .hasSize(31)
                .doesNotHaveDuplicates();
    }

    @Test
    void resendsBatchesWithTheirAgeAfterAPartitionOutage() {
        fixture.simulation.getNetwork().block("server", "gateway", Port.INGEST);
        robot.sendEverySecond(1, 5);
        fixture.simulation.getNetwork().heal();
        fixture.runForMillis(2000);

        assertThat(robot.getAcknowledgements())
                .flatMap(Acknowledgement::getRangesList)
                .hasSize(5);
        assertThat(fixture.ingestRequests)
                .anyMatch(request -> request.getReportBatch().getAgeMillis() > 4900);
    }

    @Test
    void acknowledgesEachFrameAgainAfterSummariesExpired() {
        fixture.simulation.getNetwork().block("server", "gateway", Port.INGEST);
        robot.sendEverySecond(1, 30);
        fixture.simulation.getNetwork().heal();
        robot.sendEverySecond(31, 35);
        robot.messages.clear();
        robot.sendEverySecond(36, 38);

        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getSummarySequence)
                .containsExactly(35L, 36L, 37L);
    }

    @Test
    void sendsCurrentReportsWhileBacklogWaits() {
        fixture.bulkLaneStopped = true;
        for (int sequence = 1; sequence <= 40; sequence++) {
            ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(sequence);
            frame.getBlocksBuilder(0).setAgeMillis(sequence < 40 ? 60_000 : 0);
            robot.sendFrame(frame);
            fixture.runForMillis(200);
        }

        assertThat(fixture.ingestRequests)
                .filteredOn(IngestRequest::hasReportBatch)
                .flatMap(GatewayReportTest::listFirstSequences)
                .contains(1L, 40L)
                .doesNotContain(33L, 39L);
    }

    private static List<Long> listFirstSequences(IngestRequest request) throws IOException {
        ColumnReader<ReportColumn> columns = new ColumnReader<>(ReportColumn.class);
        columns.unpackColumns(
                ReportBatch.parseFrom(request.getReportBatch().getBody()).getColumns());
        return IntStream.range(0, columns.getRowCount())
                .mapToObj(row -> columns.getLong(row, ReportColumn.FIRST_SEQUENCE))
                .toList();
    }

    @Test
    void discardsAFrameThatWaitedInTheSocketDuringAPause() {
        fixture.gatewayMachine.pause();
        robot.sendEverySecond(1, 5);
        fixture.gatewayMachine.resume();
        fixture.runForMillis(2000);

        assertThat(fixture.ingestRequests).noneMatch(IngestRequest::hasReportBatch);
        assertThat(robot.connection.isOpen()).isFalse();
    }

    @Test
    void keepsTheSessionButResetsItsHealthyTimeAfterAShortPause() {
        robot.sendEverySecond(1, 10);
        assertThat(robot.getAcknowledgements()).last().matches(last -> last.getHealthySeconds() >= 9);
        fixture.gatewayMachine.pause();
        robot.sendEverySecond(11, 12);
        fixture.gatewayMachine.resume();
        robot.sendEverySecond(13, 14);

        assertThat(robot.connection.isOpen()).isTrue();
        assertThat(robot.getAcknowledgements()).last().matches(last -> last.getHealthySeconds() <= 2);
    }

    @Test
    void rejectsARobotThatExceedsItsCredit() {
        fixture.bulkLaneStopped = true;
        robot.sendEverySecond(1, 70);

        assertThat(robot.getRejections()).singleElement().asString().contains("unacknowledged blocks");
    }

    @Test
    void rejectsAFloodingRobotAndServesTheOthers() {
        GatewayFixture.Robot control = fixture.connectRobot("control");
        for (int count = 0; count < 10_000; count++) {
            robot.sendFrame(ReportFrame.newBuilder());
        }
        control.sendEverySecond(1, 2);
        control.sendFrame(ReportFrame.newBuilder());
        fixture.runForMillis(10);

        assertThat(robot.getRejections()).containsExactly("more than 50 messages per second");
        assertThat(control.getAcknowledgements())
                .flatMap(Acknowledgement::getRangesList)
                .hasSize(2);
    }

    @Test
    void forwardsNothingOfAFrameWithAFalseReportCount() {
        ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(1);
        frame.getBlocksBuilder(0).setReportCount(4000);
        robot.sendFrame(frame);
        fixture.runForMillis(500);

        assertThat(robot.getRejections()).containsExactly("report_count is 4000, but the block has 1 reports");
        assertThat(fixture.ingestRequests).noneMatch(IngestRequest::hasReportBatch);
    }

    @Test
    void rejectsAGapThatHasReports() {
        ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(1);
        frame.getBlocksBuilder(0).setGap(true);
        robot.sendFrame(frame);
        fixture.runForMillis(500);

        assertThat(robot.getRejections()).hasSize(1);
        assertThat(fixture.ingestRequests).noneMatch(IngestRequest::hasReportBatch);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, RobotLimits.MAX_EVENT_COUNT + 1})
    void rejectsACountOutOfRange(int takeoverCount) {
        ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(1);
        frame.getSummariesBuilder(0).setTakeoverCount(takeoverCount);
        robot.sendFrame(frame);
        fixture.runForMillis(10);

        assertThat(robot.getRejections())
                .containsExactly("takeover_count is " + takeoverCount + ", expected 0 to 100000");
    }

    @Test
    void rejectsUnknownAndRevokedRobots() {
        fixture.publishUpdate(
                ViewUpdate.newBuilder().setRevocations(Revocations.newBuilder().addRobotNames("canary")));

        assertThat(fixture.connectRobot("other").getRejections())
                .containsExactly("robot other is not in the inventory");
        assertThat(robot.connection.isOpen()).isFalse();
        assertThat(fixture.connectRobot("canary").getRejections()).containsExactly("robot canary is revoked");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blockWithoutASiteNameIsNotAttributedToTheSiteThatTookItsId(boolean robotReimported) throws IOException {
        publishSites("lost", "kept");
        int spooledSiteId =
                fixture.connectRobot("canary").getLastUpdate().getDirective().getStableSiteId();
        publishSites("other", robotReimported ? "lost" : "kept");
        ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(1);
        frame.getBlocksBuilder(0).setSiteId(spooledSiteId);

        fixture.connectRobot("control").sendFrame(frame);
        fixture.runForMillis(500);

        ReportBatch batch = ReportBatch.parseFrom(fixture.ingestRequests.stream()
                .filter(IngestRequest::hasReportBatch)
                .findFirst()
                .orElseThrow()
                .getReportBatch()
                .getBody());
        ColumnReader<ReportColumn> columns = new ColumnReader<>(ReportColumn.class);
        columns.unpackColumns(batch.getColumns());
        assertThat(columns.getLong(0, ReportColumn.SITE_ID))
                .isEqualTo(robotReimported ? ReportBatchWriter.FIRST_NAMED_SITE_ID : ReportBatchWriter.REMOVED_SITE_ID);
        assertThat(batch.getSiteNamesList())
                .map(ByteString::toStringUtf8)
                .isEqualTo(robotReimported ? List.of("lost") : List.of());
    }

    @Test
    void closesAnIdleConnection() {
        fixture.runForMillis(7000);
        assertThat(robot.connection.isOpen()).isTrue();
        fixture.runForMillis(2000);
        assertThat(robot.connection.isOpen()).isFalse();
    }

    private void publishSites(String canarySite, String controlSite) {
        FleetTable.Builder table = FleetTable.newBuilder()
                .addAllRobotNames(List.of("canary", "control"))
                .addAllRobotCohortIds(List.of(0, 1));
        for (String name : List.of(canarySite, controlSite)) {
            table.addCohorts(FleetTable.Cohort.newBuilder().setSiteId(table.getSitesCount()))
                    .addSites(FleetTable.Site.newBuilder().setName(name));
        }
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setFleet(StableIds.assignStableIds(table.build(), FleetTable.getDefaultInstance())));
        fixture.runForMillis(50);
    }

    @Test
    void forwardsARepeatedSignalUnderItsOriginalSequence() throws IOException {
        ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(1);
        frame.getSummariesBuilder(0)
                .setCrashed(true)
                .setOrigin(SummaryId.newBuilder().setBootId(4).setSequence(70));
        robot.sendFrame(frame);
        fixture.runForMillis(1000);
        robot.sendEverySecond(2, 2);
        robot.waitForHeartbeat();

        assertThat(listSummarySequences(0)).filteredOn(sequence -> sequence > 0).containsExactly(70L, 2L);
        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getSummarySequence)
                .endsWith(2L);
    }

    /** Rollout 77 is the present attempt of the candidate, and rollout 76 has ended. */
    @ParameterizedTest
    @CsvSource({"76, false, false", "76, true, false", "77, false, true", "77, true, true", "0, false, true"})
    void acknowledgesButOmitsTheCrashOfAnEndedAttempt(long rolloutId, boolean repeated, boolean expectedForwarded)
            throws IOException {
        ReportFrame.Builder frame = createCrashFrame(rolloutId);
        if (repeated) {
            frame.getSummariesBuilder(0)
                    .setOrigin(SummaryId.newBuilder().setBootId(4).setSequence(1));
        }
        robot.sendFrame(frame);
        fixture.runForMillis(1000);
        robot.sendEverySecond(2, 2);
        robot.waitForHeartbeat();

        assertThat(listSummarySequences(0).contains(1L)).isEqualTo(expectedForwarded);
        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getSummarySequence)
                .endsWith(2L);
    }

    @Test
    void gatewayThatIsBehindTheRobotForwardsTheCrashOfAnUnknownAttempt() throws IOException {
        fixture.new Robot("canary", GatewayFixture.createStamp(100)).sendFrame(createCrashFrame(78));
        fixture.runForMillis(1000);

        assertThat(listSummarySequences(0)).contains(1L);
    }

    private static ReportFrame.Builder createCrashFrame(long rolloutId) {
        ReportFrame.Builder frame = GatewayFixture.Robot.createFrame(1);
        frame.getSummariesBuilder(0)
                .setCrashed(true)
                .setModelId(ModelDigests.toModelId(GatewayFixture.CANDIDATE))
                .setRolloutId(rolloutId);
        return frame;
    }

    private List<Long> listSummarySequences(int partitionId) throws IOException {
        List<Long> sequences = new ArrayList<>();
        for (IngestRequest request : fixture.ingestRequests) {
            if (request.hasSummaryBatch() && request.getPartitionId() == partitionId) {
                ColumnReader<SummaryColumn> columns = new ColumnReader<>(SummaryColumn.class);
                columns.unpackColumns(
                        SummaryBatch.parseFrom(request.getSummaryBatch().getBody())
                                .getColumns());
                IntStream.range(0, columns.getRowCount())
                        .forEach(row -> sequences.add(columns.getLong(row, SummaryColumn.SEQUENCE)));
            }
        }
        return sequences;
    }
}
