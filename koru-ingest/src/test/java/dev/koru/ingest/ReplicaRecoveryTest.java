package dev.koru.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.koru.count.proto.CountUpdate;
import dev.koru.ingest.segment.DiskObjectStore;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.Disk;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class ReplicaRecoveryTest {
    private static final List<String> INITIAL_NODES = List.of("a", "b", "c");

    private IngestCluster cluster;
    private int reportCount;

    @BeforeEach
    void fillCluster() throws IOException {
        cluster = new IngestCluster(5);
        reportCount = cluster.fillSegments(1);
    }

    @Test
    void clientReachesTheNextLeaderWithinOneElectionOfAKill() {
        cluster.waitForFullReplication();
        cluster.getMachine(cluster.getStatus().getLeaderName()).kill();

        CompletableFuture<IngestResponse> response = cluster.client.send(IngestRequest::newBuilder);
        cluster.simulation.runFor(Duration.ofMillis(250));

        assertThat(response).isCompleted();
    }

    @Test
    void keepsReportsWhenEveryDiskIsReplacedInTurn() throws IOException {
        for (String name : INITIAL_NODES) {
            cluster.waitForFullReplication();
            destroyNode(name);
            cluster.startNode(name);
        }
        cluster.verifyStoredReports(reportCount);
    }

    @Test
    void newDiskVotesOnlyAfterItHasCopiedTheSegments() throws IOException {
        cluster.waitForFullReplication();
        destroyNode("c");
        cluster.getDisk("c").setFreeBytes(IngestCluster.OPTIONS.reservedDiskBytes() - 1);
        cluster.startNode("c");
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getNode("c").isReady()).isFalse();
        assertThat(cluster.getStatus().getReplicas(2).getState()).isEqualTo(ReplicaStatus.State.STATE_JOINING);

        cluster.getDisk("c").setFreeBytes(1L << 30);
        for (String name : List.of("a", "b")) {
            cluster.waitForStatus(
                    status -> INITIAL_NODES.stream().map(cluster::getNode).allMatch(IngestNode::isReady));
            destroyNode(name);
            cluster.startNode(name);
        }

        cluster.verifyStoredReports(reportCount);
    }

    @Test
    void startsAndReportsAnArchiveDirectoryThatCannotBeOpened() throws IOException {
        cluster.getMachine("a").kill();
        cluster.startNode(
                "a",
                IngestCluster.OPTIONS.withArchive(new DiskObjectStore(
                        () -> {
                            throw new IOException("stale file handle");
                        },
                        "a")));

        cluster.waitForStatus(status -> status.getFullyReplicated()
                && status.getReplicas(0).getArchiveProblem().contains("stale file handle"));
    }

    @Test
    void keepsReportsWhenRemovedNodesAreDestroyedAfterFullReplication() {
        cluster.assignNodes(List.of("f", "e", "d"));
        cluster.waitForFullReplication();
        INITIAL_NODES.forEach(this::destroyNode);

        cluster.verifyStoredReports(reportCount);
        cluster.waitForStatus(status -> status.getLeaderName().equals("f"));
        assertThat(cluster.getStatus().getReplicasList())
                .hasSize(3)
                .allMatch(replica -> replica.getStoredReportCount() == reportCount && replica.getStoredBytes() > 0);
    }

    @Test
    void deletesReplicaOnlyAfterItsSegmentsAreCopied() throws IOException {
        cluster.getDisk("d").setFreeBytes(IngestCluster.OPTIONS.reservedDiskBytes() - 1);
        cluster.assignNodes(List.of("b", "c", "d"));
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getStatus().getFullyReplicated()).isFalse();
        assertThat(IngestNode.listStoredPartitions(cluster.getDisk("a").getRoot()))
                .containsExactly(0);

        cluster.getDisk("d").setFreeBytes(1L << 30);
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getDisk("a").getUsedBytes()).isZero();

        cluster.assignNodes(List.of("a"));
        cluster.waitForFullReplication();
        cluster.verifyStoredReports(reportCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void isNotFullyReplicatedWhileOnlyRestartedNodesHaveTheSegments(int secondsPerStep) throws IOException {
        List<String> newNodes = List.of("d", "e", "f");
        cluster.waitForFullReplication();
        newNodes.forEach(name -> cluster.getDisk(name).setFreeBytes(IngestCluster.OPTIONS.reservedDiskBytes() - 1));
        cluster.assignNodes(newNodes);
        cluster.simulation.runFor(Duration.ofSeconds(30));
        for (String name : INITIAL_NODES) {
            restartWithSlowListing(name, Duration.ofSeconds(secondsPerStep));
        }

        for (int poll = 0; poll < 300; poll++) {
            cluster.simulation.runFor(Duration.ofMillis(100));
            assertThat(cluster.getStatus().getFullyReplicated()).isFalse();
        }
        assertThat(cluster.exportReports(ReportQuery.newBuilder()).getLostSegmentCount())
                .isZero();
        newNodes.forEach(name -> cluster.getDisk(name).setFreeBytes(1L << 30));
        cluster.waitForFullReplication();
        INITIAL_NODES.forEach(this::destroyNode);
        cluster.verifyStoredReports(reportCount);
    }

    @Test
    void exportWaitsForPeersThatAreListingTheirSegments() throws IOException {
        cluster.waitForStatus(
                status -> status.getFullyReplicated() && status.getLeaderName().equals("a"));
        restartWithSlowListing("b", Duration.ofSeconds(2));
        restartWithSlowListing("c", Duration.ofSeconds(2));
        cluster.getDisk("a").corruptFile(path -> path.endsWith("0000000003.segment"));

        cluster.verifyStoredReports(reportCount);
    }

    @Test
    void departedNodesKeepASegmentThatTheyCannotReadDuringTheMove() throws IOException {
        cluster.simulation.runFor(Duration.ofSeconds(3));
        renameOnInitialNodes("0000000003.segment", "unreadable");
        assertThat(cluster.exportReports(ReportQuery.newBuilder()).getLostSegmentCount())
                .isEqualTo(1);
        cluster.assignNodes(List.of("d", "e", "f"));
        cluster.simulation.runFor(Duration.ofSeconds(60));
        assertThat(cluster.getStatus().getFullyReplicated()).isFalse();

        renameOnInitialNodes("unreadable", "0000000003.segment");
        cluster.waitForFullReplication();
        cluster.verifyStoredReports(reportCount);
    }

    @Test
    void departedNodeKeepsItsFilesUntilTheyAreArchived() throws IOException {
        SimulatedDisk archive = new SimulatedDisk(cluster.simulation.getRandom());
        archive.setFreeBytes(0);
        cluster.getMachine("a").kill();
        cluster.startNode("a", IngestCluster.OPTIONS.withArchive(new DiskObjectStore(archive::getRoot, "a")));
        cluster.assignNodes(List.of("b", "c", "d"));
        cluster.waitForFullReplication();
        cluster.simulation.runFor(Duration.ofSeconds(60));
        assertThat(cluster.getDisk("a").getUsedBytes()).isPositive();

        archive.setFreeBytes(1L << 30);
        cluster.simulation.runFor(Duration.ofSeconds(60));
        assertThat(archive.getUsedBytes()).isPositive();
        assertThat(cluster.getDisk("a").getUsedBytes()).isZero();
    }

    @Test
    void departedNodeChecksTheArchiveAgainBeforeItDeletesItsFiles() throws IOException {
        SimulatedDisk archive = new SimulatedDisk(cluster.simulation.getRandom());
        cluster.getMachine("a").kill();
        cluster.startNode("a", IngestCluster.OPTIONS.withArchive(new DiskObjectStore(archive::getRoot, "a")));
        cluster.simulation.runFor(Duration.ofSeconds(60));
        long archivedBytes = archive.getUsedBytes();
        archive.wipe();

        cluster.assignNodes(List.of("b", "c", "d"));
        cluster.simulation.runFor(Duration.ofSeconds(90));

        assertThat(cluster.getDisk("a").getUsedBytes()).isZero();
        assertThat(archive.getUsedBytes()).isPositive().isEqualTo(archivedBytes);
    }

    @Test
    void departedNodeThatIsKilledWhileItDeletesItsFilesLeavesNoSegment() throws IOException {
        cluster.waitForFullReplication();
        cluster.getMachine("a").setWorkerDelay(Duration.ofMillis(50));
        cluster.assignNodes(List.of("b", "c", "d"));
        cluster.simulation.runUntil(
                () -> assertDoesNotThrow(() -> IngestNode.listStoredPartitions(
                                cluster.getDisk("a").getRoot()))
                        .isEmpty(),
                IngestCluster.TIMEOUT);

        cluster.getMachine("a").kill();
        cluster.startNode("a");
        cluster.simulation.runFor(Duration.ofSeconds(90));

        assertThat(cluster.getDisk("a").getUsedBytes()).isZero();
        cluster.verifyStoredReports(reportCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaWithDataSurvivesAnotherAttemptAtItsSplit(boolean restarts) throws IOException {
        cluster.controller.view.getTopologyBuilder().getPartitionsBuilder(0).setFirstGeneration(5);
        cluster.controller.publishView();
        for (String name : restarts ? INITIAL_NODES : List.<String>of()) {
            cluster.getMachine(name).kill();
            cluster.startNode(name);
        }
        cluster.simulation.runFor(Duration.ofSeconds(30));

        cluster.controller.view.getTopologyBuilder().getPartitionsBuilder(0).setFirstGeneration(0);
        cluster.controller.publishView();
        cluster.verifyStoredReports(reportCount);
    }

    @Test
    void emptyReplicaThatALaterAttemptAtItsSplitHasHaltedIsReplaced() throws IOException {
        cluster.controller.view.getTopologyBuilder().addNewPartitionsBuilder().addAllNodeNames(INITIAL_NODES);
        prepareSplit(5);
        cluster.getMachine("b").kill();
        prepareSplit(6);

        // The peers answer node b before it learns of the second attempt.
        cluster.controller.view.getTopologyBuilder().getNewPartitionsBuilder(0).setFirstGeneration(5);
        cluster.startNode("b");
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(IngestNode.readGeneration(cluster.getDisk("b").getRoot(), 1)).isEqualTo(6);

        prepareSplit(7);
        assertThat(IngestNode.readGeneration(cluster.getDisk("b").getRoot(), 1)).isEqualTo(7);
    }

    private void prepareSplit(long generation) {
        cluster.controller.view.getTopologyBuilder().getNewPartitionsBuilder(0).setFirstGeneration(generation);
        cluster.controller.publishView();
        cluster.simulation.runFor(Duration.ofSeconds(10));
    }

    @Test
    void onlyAnOperatorOfTheRestoredGenerationShortensTheRetention() {
        ViewUpdate.Builder view = cluster.controller.view;
        view.getSettingsBuilder().setReportRetentionDays(45).setRetentionGeneration(1);
        cluster.controller.publishView();
        assertThat(cluster.getStatus().getRetentionDays()).isEqualTo(45);

        view.getStampBuilder().setGeneration(2);
        view.getSettingsBuilder().setReportRetentionDays(30);
        for (int viewIndex = 0; viewIndex < 2; viewIndex++) {
            cluster.controller.publishView();
            assertThat(cluster.getStatus().getRetentionDays()).isEqualTo(45);
        }

        view.getSettingsBuilder().setRetentionGeneration(2);
        cluster.controller.publishView();
        assertThat(cluster.getStatus().getRetentionDays()).isEqualTo(30);
    }

    @Test
    void continuesOnAFullDiskWithASegmentThatCannotBeWritten() throws IOException {
        storeSummaries(1, 500);
        cluster.storeReports(TestFleet.createReportFrame(0, 1000, 3));
        INITIAL_NODES.forEach(name -> cluster.getDisk(name).setFreeBytes(0));
        cluster.exportReports(ReportQuery.newBuilder());

        storeSummaries(501, 1000);

        assertThat(cluster.getStatus().getBulkLaneStopReason()).isNotEmpty();
        for (String name : INITIAL_NODES) {
            cluster.getMachine(name).losePower();
            cluster.getDisk(name).setFreeBytes(1L << 30);
            cluster.startNode(name);
        }
        cluster.verifyStoredReports(reportCount + 3);
    }

    @Test
    void repairsCorruptSegmentsThatNoQueryReads() {
        for (String name : INITIAL_NODES) {
            cluster.getDisk(name).corruptFile(path -> path.endsWith("0000000003.segment"));
            cluster.simulation.runFor(Duration.ofMinutes(7));
        }
        cluster.verifyStoredReports(reportCount);
    }

    @Test
    void recoversFromOneSurvivor() throws IOException {
        cluster.waitForFullReplication();

        destroyNode("a");
        destroyNode("b");
        cluster.getMachine("c").kill();

        IngestNode.forceRecovery(cluster.getDisk("c").getRoot(), "c", 0, 1_800_000_000L);
        for (String name : INITIAL_NODES) {
            cluster.startNode(name);
        }
        cluster.waitForFullReplication();
        destroyNode("c");

        cluster.verifyStoredReports(reportCount);
        cluster.sendRequest(IngestRequest.newBuilder()
                .setSummaryBatch(TestFleet.createSummaryBatch(1, TestFleet.createSummaryFrame(0, 1, 1))));
        cluster.simulation.runFor(Duration.ofMillis(50));
        assertThat(TestFleet.countEvents(cluster.controller.counts)).isEqualTo(1);
    }

    @Test
    void replacedReplicaKeepsTheUnsealedReportsThatAForcedRecoveryLacks() throws IOException {
        cluster = new IngestCluster(5);
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 3));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.getMachine("a").kill();
        for (String name : List.of("b", "c")) {
            destroyNode(name);
            cluster.startNode(name);
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.getMachine("c").kill();
        IngestNode.forceRecovery(cluster.getDisk("c").getRoot(), "c", 0, 2);
        cluster.startNode("c");
        cluster.assignNodes(List.of("c", "b", "d"));
        cluster.waitForFullReplication();

        cluster.startNode("a");
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(IngestNode.hasLog(cluster.getDisk("a").getRoot())).isTrue();
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void reportsThatOldReplicasAcceptBeforeTheyLearnOfARecoverySurvive() throws IOException {
        cluster.waitForFullReplication();
        cluster.getMachine("c").kill();
        IngestNode.forceRecovery(cluster.getDisk("c").getRoot(), "c", 0, 2);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.storeReports(TestFleet.createReportFrame(0, 5001, 3));

        cluster.startNode("c");
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.orderRejoin("a", 2);
        cluster.orderRejoin("b", 2);
        cluster.waitForFullReplication();

        assertAll(() -> cluster.verifyStoredReports(reportCount + 3));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void reportThatIsResentAfterARecoveryIsInOneExportWindow() throws IOException {
        cluster.waitForFullReplication();
        cluster.getMachine("c").kill();
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.storeReports(TestFleet.createReportFrame(0, 5001, 1));
        long windowEndMillis = 1
                + cluster.verifyStoredReports(reportCount + 1).stream()
                        .mapToLong(StoredReport::getArrivalEpochMillis)
                        .max()
                        .orElseThrow();

        destroyNode("a");
        destroyNode("b");
        IngestNode.forceRecovery(cluster.getDisk("c").getRoot(), "c", 0, 2);
        cluster.startNode("c");
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.storeReports(TestFleet.createReportFrame(0, 5001, 1));
        List<StoredReport> laterReports = cluster.exportReports(
                        ReportQuery.newBuilder().setFromEpochMillis(windowEndMillis))
                .getReportsList();

        assertAll(() -> assertThat(laterReports).isEmpty());
    }

    @Test
    void restartsEmptyAfterEveryReplicaIsLost() throws IOException {
        for (String name : INITIAL_NODES) {
            destroyNode(name);
            cluster.startNode(name);
        }
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getNode("c").isReady()).isFalse();
        cluster.getMachine("c").kill();

        IngestNode.forceRecovery(cluster.getDisk("c").getRoot(), "c", 0, 2);
        cluster.startNode("c");
        cluster.waitForFullReplication();

        cluster.storeReports(TestFleet.createReportFrame(0, 500, 3));
        cluster.verifyStoredReports(3);
    }

    @Test
    void rejoinedReplicaLeadsWithTheClockOfTheNewGeneration() throws IOException {
        cluster.simulation.runFor(Duration.ofMinutes(3));
        cluster.getMachine("a").pause();
        for (String name : List.of("b", "c")) {
            destroyNode(name);
            cluster.startNode(name);
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.getMachine("c").kill();
        IngestNode.forceRecovery(cluster.getDisk("c").getRoot(), "c", 0, 2);
        cluster.startNode("c");
        cluster.getMachine("a").resume();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        cluster.orderRejoin("b", 2);
        cluster.orderRejoin("a", 2);
        cluster.waitForStatus(
                status -> status.getFullyReplicated() && status.getLeaderName().equals("a"));
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(CountUpdate.parseFrom(cluster.controller.lastUpdate.getCounts())
                        .getTimeMillis())
                .isLessThan(Duration.ofMinutes(2).toMillis());
    }

    @Test
    void ignoresSegmentsThatForcedRecoveryAbandoned() throws IOException {
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.getMachine("c").kill();
        cluster.fillSegments(1001);
        cluster.getMachine("a").kill();
        cluster.getMachine("b").kill();

        IngestNode.forceRecovery(cluster.getDisk("c").getRoot(), "c", 0, 2);
        cluster.startNode("c");
        reportCount += cluster.fillSegments(2001);
        cluster.startNode("a");
        cluster.startNode("b");
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.orderRejoin("a", 2);
        cluster.orderRejoin("b", 2);
        cluster.waitForStatus(
                status -> status.getFullyReplicated() && status.getLeaderName().equals("a"));

        assertThat(cluster.verifyStoredReports(reportCount)).noneMatch(report -> report.getSequence() / 1000 == 1);
    }

    /** Adds a month of empty segment directories, and waits for {@code stepDuration} after the stop and after the start. */
    private void restartWithSlowListing(String name, Duration stepDuration) throws IOException {
        cluster.getMachine(name).kill();
        cluster.simulation.runFor(stepDuration);
        Disk segments = openSegmentRoot(name);
        for (int hour = 0; hour < 720; hour++) {
            segments.openDirectory("0000-h" + hour + "-g1");
        }
        cluster.getMachine(name).setWorkerDelay(Duration.ofMillis(20));
        cluster.startNode(name);
        cluster.simulation.runFor(stepDuration);
    }

    private void renameOnInitialNodes(String sourceName, String targetName) throws IOException {
        for (String name : INITIAL_NODES) {
            Disk segments = openSegmentRoot(name);
            segments.openDirectory(segments.listNames().get(0)).rename(sourceName, targetName);
        }
    }

    private Disk openSegmentRoot(String name) throws IOException {
        return cluster.getDisk(name)
                .getRoot()
                .openDirectory("ingest")
                .openDirectory("segments")
                .openDirectory("partition-0");
    }

    private void storeSummaries(int firstSequence, int lastSequence) {
        IntStream.rangeClosed(firstSequence, lastSequence)
                .forEach(sequence -> cluster.sendRequest(IngestRequest.newBuilder()
                        .setSummaryBatch(TestFleet.createSummaryBatch(
                                1,
                                IntStream.range(0, TestFleet.ROBOT_COUNT)
                                        .mapToObj(robotId -> TestFleet.createSummaryFrame(robotId, sequence, 0))
                                        .toArray(SummaryRow.Builder[]::new)))));
    }

    private void destroyNode(String name) {
        cluster.getMachine(name).losePower();
        cluster.getDisk(name).wipe();
    }
}
