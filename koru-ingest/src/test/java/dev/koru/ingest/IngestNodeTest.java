package dev.koru.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.HistoryQuery;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.TotalsQuery;
import dev.koru.testkit.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IngestNodeTest {
    private IngestCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new IngestCluster(1);
    }

    @Test
    void keepsAcknowledgedReportsThroughPowerLossOfAllReplicas() throws IOException {
        int reportCount = cluster.fillSegments(1);
        for (String name : cluster.getAssignedNodes()) {
            cluster.getMachine(name).losePower();
            cluster.startNode(name);
        }
        assertThat(cluster.getNode("a").isReady()).isFalse();

        cluster.verifyStoredReports(reportCount);
        cluster.fillSegments(1);
        cluster.verifyStoredReports(reportCount);
        assertThat(cluster.getNode("a").isReady()).isTrue();
    }

    @Test
    void flagsReportsThatWaitedForAPausedLeader() {
        cluster.getAssignedNodes().forEach(name -> cluster.getMachine(name).pause());
        long sendMillis = cluster.simulation.getTimeMillis();
        CompletableFuture<IngestResponse> response = cluster.client.send(() -> IngestRequest.newBuilder()
                .setReportBatch(TestFleet.createReportBatch(TestFleet.createReportFrame(0, 1, 1))
                        .setGeneration(cluster.controller.view.getStamp().getGeneration())
                        .setAgeMillis((int) (cluster.simulation.getTimeMillis() - sendMillis))));
        cluster.simulation.runFor(Duration.ofSeconds(16));
        cluster.getAssignedNodes().forEach(name -> cluster.getMachine(name).resume());
        cluster.simulation.awaitResult(response, IngestCluster.TIMEOUT);

        assertThat(cluster.verifyStoredReports(1)).allMatch(report -> report.getLate());
    }

    @ParameterizedTest
    @CsvSource({"0, 9000, false", "1500, 9000, true", "1500, 7000, false"})
    void countsAShortTimeInTransitTowardTheLateFlag(int transitMillis, int ageMillis, boolean expectedLate) {
        sendSummary(TestFleet.createSummaryFrame(0, 1, 0));
        cluster.simulation.getNetwork().partition(List.of("client"), cluster.getAssignedNodes());
        long sendMillis = cluster.simulation.getTimeMillis();
        CompletableFuture<IngestResponse> response = cluster.client.send(() -> IngestRequest.newBuilder()
                .setReportBatch(TestFleet.createReportBatch(TestFleet.createReportFrame(0, 1, 1))
                        .setGeneration(cluster.controller.view.getStamp().getGeneration())
                        .setAgeMillis(ageMillis + (int) (cluster.simulation.getTimeMillis() - sendMillis))));
        cluster.simulation.runFor(Duration.ofMillis(transitMillis));
        cluster.simulation.getNetwork().heal();
        cluster.simulation.awaitResult(response, IngestCluster.TIMEOUT);

        assertThat(cluster.verifyStoredReports(1)).allMatch(report -> report.getLate() == expectedLate);
    }

    /** The batch waits in the socket of a connection that the client has closed, and arrives before its repetition. */
    @Test
    void flagsReportsThatWaitedInTheNetwork() {
        sendSummary(TestFleet.createSummaryFrame(0, 1, 0));
        cluster.simulation.getNetwork().partition(List.of("client"), cluster.getAssignedNodes());
        long sendMillis = cluster.simulation.getTimeMillis();
        CompletableFuture<IngestResponse> response = cluster.client.send(() -> IngestRequest.newBuilder()
                .setReportBatch(TestFleet.createReportBatch(TestFleet.createReportFrame(0, 1, 1))
                        .setGeneration(cluster.controller.view.getStamp().getGeneration())
                        .setAgeMillis((int) (cluster.simulation.getTimeMillis() - sendMillis))));
        cluster.simulation.runFor(Duration.ofSeconds(16));
        cluster.simulation.getNetwork().heal();
        cluster.simulation.awaitResult(response, IngestCluster.TIMEOUT);

        assertThat(cluster.verifyStoredReports(1)).allMatch(report -> report.getLate());
    }

    @Test
    void publishesCountsWithTheAcknowledgement() {
        IntStream.range(0, TestFleet.ROBOT_COUNT)
                .forEach(robotId -> sendSummary(TestFleet.createSummaryFrame(robotId, 1, 0)));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(TestFleet.countEvents(cluster.controller.counts)).isZero();

        IngestResponse response = sendSummary(
                TestFleet.createSummaryFrame(TestFleet.findCanaryRobot(), 2, 1).setWaitMillis(30));
        cluster.simulation.runFor(Duration.ofMillis(25));

        assertThat(response.getGateReachable()).isTrue();
        assertThat(TestFleet.countEvents(cluster.controller.counts)).isPositive();
        assertThat(cluster.controller.lastUpdate.getDataAgeMillis()).isBetween(30, 100);
        assertThat(cluster.registry.timer("koru.ingest.summary.freshness").max(TimeUnit.MILLISECONDS))
                .isBetween(30.0, 100.0);
    }

    @Test
    void sendsAllCountsToARestartedControllerAndThenOnlyChanges() throws IOException {
        sendSummary(TestFleet.createSummaryFrame(0, 1, 2));
        sendSummary(TestFleet.createSummaryFrame(50, 1, 3));
        cluster.simulation.runFor(Duration.ofSeconds(1));

        cluster.controller.restart();
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(TestFleet.countEvents(cluster.controller.counts)).isEqualTo(5);
        assertThat(CountUpdate.parseFrom(cluster.controller.lastUpdate.getCounts())
                        .getCohortsList())
                .isEmpty();
    }

    @Test
    void reportsRobotsOfSilentGatewayAsOfflineAndDataAsStale() {
        sendSummary(TestFleet.createSummaryFrame(7, 1, 0)
                .setStatus(RobotStatus.newBuilder().setRunningModelId(5)));
        ObservedModels.Count.Builder expected =
                ObservedModels.Count.newBuilder().setCohortId(1).setModelId(5);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(cluster.controller.observedModels.getCountsList())
                .containsExactly(expected.clone().setConnectedRobotCount(1).build());

        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(cluster.controller.observedModels.getCountsList())
                .containsExactly(expected.setOfflineRobotCount(1).build());
        assertThat(cluster.controller.lastUpdate.getDataAgeMillis()).isGreaterThan(6000);
    }

    @Test
    void continuesTheLogClockAcrossAnElection() {
        sendSummary(TestFleet.createSummaryFrame(7, 1, 0));
        cluster.getMachine(cluster.getStatus().getLeaderName()).losePower();
        cluster.simulation.runFor(Duration.ofSeconds(8));

        assertThat(cluster.controller.lastUpdate.getDataAgeMillis()).isBetween(7650, 8100);
    }

    /** The clock stands still while b and c are down. Replica a, which is cut off, extrapolates it meanwhile. */
    @Test
    void continuesTheLogClockOfALeaderThatHasRestarted() throws IOException {
        cluster.waitForStatus(status -> status.getLeaderName().equals("a"));
        SimulatedNetwork network = cluster.simulation.getNetwork();
        network.partition(List.of("a"), List.of("b", "c", "controller"));
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.getMachine("b").kill();
        cluster.getMachine("c").kill();
        cluster.simulation.runFor(Duration.ofSeconds(30));
        cluster.startNode("b");
        cluster.startNode("c");
        network.heal();
        network.partition(List.of("a"), List.of("controller"));
        cluster.waitForFullReplication();
        assertThat(cluster.getStatus().getLeaderName()).isNotEqualTo("a");
        long sendMillis = cluster.simulation.getTimeMillis();
        sendSummary(TestFleet.createSummaryFrame(7, 1, 0));

        network.heal();
        cluster.waitForStatus(status -> status.getLeaderName().equals("a"));
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat((long) cluster.controller.lastUpdate.getDataAgeMillis())
                .isCloseTo(cluster.simulation.getTimeMillis() - sendMillis, within(1000L));
    }

    @Test
    void movesLeadershipAwayFromNodeThatCannotReachTheControllers() {
        cluster.waitForStatus(status -> status.getLeaderName().equals("a"));
        cluster.simulation.getNetwork().partition(List.of("a"), List.of("controller"));
        cluster.waitForStatus(status -> status.getLeaderName().equals("b"));
        assertThat(sendSummary(TestFleet.createSummaryFrame(0, 1, 0)).getGateReachable())
                .isTrue();

        cluster.simulation.getNetwork().partition(IngestCluster.NODE_NAMES, List.of("controller"));
        cluster.simulation.runFor(Duration.ofSeconds(4));
        assertThat(sendSummary(TestFleet.createSummaryFrame(0, 2, 0)).getGateReachable())
                .isFalse();
    }

    @Test
    void stopsOnlyTheBulkLaneWhileDiskSpaceIsLowOnAMajority() {
        cluster.getDisk("b").setFreeBytes(IngestCluster.OPTIONS.reservedDiskBytes() - 1);
        cluster.getDisk("c").setFreeBytes(IngestCluster.OPTIONS.reservedDiskBytes() - 1);
        cluster.waitForStatus(status -> status.getBulkLaneStopReason().contains(": free disk space"));

        CompletableFuture<IngestResponse> bulk = cluster.createClient()
                .send(() -> IngestRequest.newBuilder()
                        .setReportBatch(TestFleet.createReportBatch(TestFleet.createReportFrame(0, 1, 5))));
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(sendSummary(TestFleet.createSummaryFrame(0, 1, 0)).getStatus())
                .isEqualTo(IngestResponse.Status.STATUS_OK);
        assertThat(bulk).isNotDone();

        cluster.getDisk("c").setFreeBytes(1L << 30);
        cluster.simulation.awaitResult(bulk, IngestCluster.TIMEOUT);
        cluster.verifyStoredReports(5);
    }

    @Test
    void drainsSummaryBacklogThatExceedsThePendingLimitOfTheLog() {
        Batch batch = TestFleet.createSummaryBatch(
                        1,
                        IntStream.range(0, 5000)
                                .mapToObj(index -> TestFleet.createSummaryFrame(0, index, 0))
                                .toArray(SummaryRow.Builder[]::new))
                .build();
        long batchCount = 3 * IngestCluster.OPTIONS.logOptions().maxPendingBytes() / 2 / batch.getSerializedSize();
        IngestCluster.NODE_NAMES.forEach(name -> cluster.getMachine(name).setWorkerDelay(Duration.ofMillis(100)));
        List<Integer> acknowledged = new ArrayList<>();

        IntStream.range(0, (int) batchCount)
                .forEach(index -> cluster.client
                        .send(() -> IngestRequest.newBuilder().setSummaryBatch(batch))
                        .thenRun(() -> acknowledged.add(index)));
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(acknowledged).hasSize((int) batchCount).isSorted();
    }

    @Test
    void groupOfAnEarlierGenerationDoesNotAnswerForALaterOne() {
        CompletableFuture<IngestResponse> later =
                cluster.createClient().send(() -> IngestRequest.newBuilder().setMinGeneration(2));
        CompletableFuture<IngestResponse> current =
                cluster.createClient().send(() -> IngestRequest.newBuilder().setMinGeneration(1));
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(later).isNotDone();
        assertThat(current).isCompleted();
    }

    @Test
    void importsAndExportsHistory() {
        cluster.sendRequest(
                IngestRequest.newBuilder().setHistoryImport(ByteString.copyFrom(TestFleet.HISTORY.toBytes())));
        cluster.getMachine(cluster.getStatus().getLeaderName()).kill();

        IngestResponse response =
                cluster.sendRequest(IngestRequest.newBuilder().setHistoryQuery(HistoryQuery.getDefaultInstance()));
        assertThat(FleetHistory.fromBytes(response.getHistory().toByteArray()).getCohortCount())
                .isEqualTo(TestFleet.COHORT_COUNT);
    }

    @Test
    void namesTheCauseOfInvalidRequests() {
        ByteString malformed = ByteString.copyFrom(new byte[] {-1});
        assertInvalid(IngestRequest.newBuilder().setHistoryImport(malformed), "history_import");
        assertInvalid(
                IngestRequest.newBuilder().setReportBatch(Batch.newBuilder().setBody(malformed)), "batch is malformed");
        assertInvalid(
                IngestRequest.newBuilder()
                        .setTotalsQuery(TotalsQuery.newBuilder().setRobotLimit(-1)),
                "robot_limit");
        assertInvalid(IngestRequest.newBuilder().setReportQuery(ReportQuery.newBuilder()), "limit is 0");
        assertInvalid(
                IngestRequest.newBuilder()
                        .setReportQuery(ReportQuery.newBuilder().setLimit(1).setPageToken(malformed)),
                "page_token");
        cluster.verifyStoredReports(0);
    }

    @Test
    void learnsRobotThatMovedAwayBeforeItsFirstReport() {
        FleetTable.Builder fleet = cluster.controller.view.getFleetBuilder();
        fleet.addSitesBuilder().setName("foreign").setPartitionId(1);
        fleet.addCohortsBuilder().setSiteId(fleet.getSitesCount() - 1);
        fleet.addRobotNames("moved").addRobotCohortIds(TestFleet.COHORT_COUNT);
        cluster.controller.publishView();
        ReportRow.Builder backlog = TestFleet.createReportFrame(TestFleet.ROBOT_COUNT, 1, 4);

        assertThat(cluster.storeReports(backlog).getRefusedRobotIdsList()).containsExactly(TestFleet.ROBOT_COUNT);
        cluster.simulation.runFor(Duration.ofMillis(500));
        assertThat(cluster.storeReports(backlog).getRefusedRobotIdsList()).isEmpty();
        assertThat(cluster.verifyStoredReports(4))
                .extracting(StoredReport::getRobotName)
                .containsOnly("moved");
    }

    @Test
    void reportsTheGateAsReachableAfterAFailedProposalOfAMovedRobot() {
        cluster.waitForStatus(status -> status.getLeaderName().equals("a"));
        FleetTable.Builder fleet = cluster.controller.view.getFleetBuilder();
        fleet.addSitesBuilder().setName("foreign").setPartitionId(1);
        fleet.addCohortsBuilder().setSiteId(fleet.getSitesCount() - 1);
        fleet.addRobotNames("moved").addRobotCohortIds(TestFleet.COHORT_COUNT);
        cluster.controller.publishView();
        cluster.storeReports(TestFleet.createReportFrame(TestFleet.ROBOT_COUNT, 1, 4));

        cluster.simulation.getNetwork().partition(List.of("a"), List.of("b", "c"));
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.simulation.getNetwork().heal();
        cluster.waitForStatus(status -> status.getLeaderName().equals("a"));
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(sendSummary(TestFleet.createSummaryFrame(0, 1, 0)).getGateReachable())
                .isTrue();
    }

    @Test
    void deduplicatesByNameAfterRestoreReassignsIds() {
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 10));
        cluster.controller.view.getFleetBuilder().setRobotNames(0, "robot-1").setRobotNames(1, "robot-0");
        cluster.controller.view.getStampBuilder().setGeneration(2);
        cluster.controller.publishView();

        IngestResponse stale = cluster.sendRequest(IngestRequest.newBuilder()
                .setReportBatch(TestFleet.createReportBatch(TestFleet.createReportFrame(0, 11, 1))));
        cluster.storeReports(TestFleet.createReportFrame(1, 1, 12), TestFleet.createReportFrame(0, 1, 3));

        assertThat(stale.getRefusedRobotIdsList()).containsExactly(0);
        assertThat(cluster.verifyStoredReports(15))
                .filteredOn(report -> report.getRobotName().equals("robot-0"))
                .hasSize(12);
    }

    private void assertInvalid(IngestRequest.Builder request, String expectedMessage) {
        IngestResponse response = cluster.sendRequest(request);
        assertThat(response.getStatus()).isEqualTo(IngestResponse.Status.STATUS_INVALID);
        assertThat(response.getErrorMessage()).contains(expectedMessage);
    }

    private IngestResponse sendSummary(SummaryRow.Builder frame) {
        return cluster.sendRequest(IngestRequest.newBuilder().setSummaryBatch(TestFleet.createSummaryBatch(1, frame)));
    }
}
