package dev.koru.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.protobuf.ByteString;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.RecentMoves;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.StoredReportPage;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class ReportExportTest {
    @Test
    void appliesEachFilter() throws IOException {
        IngestCluster cluster = new IngestCluster(2);
        ReportRow.Builder earlierBootFrame = TestFleet.createReportFrame(1, 1, 2);
        earlierBootFrame.getBlockBuilder().setBootId(5);
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 1), earlierBootFrame);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        ReportRow.Builder candidateFrame = TestFleet.createReportFrame(10, 1, 4);
        candidateFrame.getBlockBuilder().setModelId(TestFleet.CANDIDATE_ID);
        cluster.storeReports(candidateFrame);
        long lastArrivalMillis = cluster.verifyStoredReports(7).stream()
                .mapToLong(StoredReport::getArrivalEpochMillis)
                .max()
                .orElseThrow();

        assertThat(Stream.of(
                                ReportQuery.newBuilder().addRobotNames("robot-0"),
                                ReportQuery.newBuilder().addSiteNames("site-0"),
                                ReportQuery.newBuilder().setLate(true),
                                ReportQuery.newBuilder().setLate(false),
                                ReportQuery.newBuilder().setModelId(TestFleet.CANDIDATE_ID),
                                ReportQuery.newBuilder().setFromEpochMillis(lastArrivalMillis),
                                ReportQuery.newBuilder().setToEpochMillis(lastArrivalMillis),
                                ReportQuery.newBuilder().setFromEpochMillis(lastArrivalMillis + 1))
                        .map(query -> cluster.exportReports(query).getReportsCount()))
                .containsExactly(1, 3, 2, 5, 4, 4, 3, 0);
    }

    @Test
    void sumsByCohortAndReadsOnlyTheSegmentsOfAShortWindow() throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.fillSegments(1);
        long lastArrivalMillis = cluster.exportReports(ReportQuery.newBuilder().addRobotNames("robot-99"))
                .getReports(0)
                .getArrivalEpochMillis();
        cluster.simulation.runFor(Duration.ofMinutes(1));
        List<MetricReading> readings = List.of(MetricReading.ofValue("cycle_time", 4.5));
        cluster.storeReports(
                TestFleet.createReadingFrame(5, 301, readings), TestFleet.createReadingFrame(6, 302, readings));

        StoredReportPage page = cluster.readPage(ReportQuery.newBuilder()
                .setFromEpochMillis(lastArrivalMillis + 1)
                .setSummed(true)
                .setLimit(1));

        assertThat(page.getNextPageToken()).isEmpty();
        assertThat(page.getSumsList())
                .extracting(
                        StoredReportPage.Sum::getHardwareRevision,
                        sum -> sum.getCounts().getTakeoverCount(),
                        sum -> sum.getMetrics(0).getSum())
                .containsExactly(tuple("r1", 3L, 9.0));
    }

    @Test
    void datesAMoveDuringAnOutageToItsImport() throws IOException {
        assertThat(countReportsAroundAnOutage(false)).isEqualTo(Map.of("r0", 2L, "r1", 1L));
    }

    @Test
    void datesEachOfSeveralImportsDuringAnOutage() throws IOException {
        assertThat(countReportsAroundAnOutage(true)).isEqualTo(Map.of("r0", 2L, "r1", 1L));
    }

    /** Cohort 2 is at another site. A view has no moves up to an import that is too large. */
    @ParameterizedTest
    @CsvSource({"1, false, 1", "1, true, 0", "2, false, 0"})
    void keepsTheStayOfARobotThatMovesAwayAndBackDuringAnOutage(
            int cohortId, boolean hasLargeImport, long expectedAwayCount) throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 1));
        cluster.getAssignedNodes().forEach(name -> cluster.getMachine(name).kill());
        for (int nextCohortId : List.of(cohortId, 0)) {
            cluster.simulation.runFor(Duration.ofMinutes(1));
            moveRobot(cluster, 0, nextCohortId, Duration.ZERO);
        }
        if (hasLargeImport) {
            RecentMoves.Builder moves = cluster.controller.view.getRecentMovesBuilder();
            moves.removeImports(0).getImportsBuilder(0).clearRobotIds().clearFormerCohortIds();
        }
        for (String name : cluster.getAssignedNodes()) {
            cluster.startNode(name);
        }

        Map<String, Long> counts = countSpooledReports(cluster);

        assertThat(counts.get("r0")).isEqualTo(3 - expectedAwayCount);
        assertThat(counts.getOrDefault("r1", 0L)).isEqualTo(expectedAwayCount);
    }

    /** Robot 0 moves in the middle of an outage of 2 minutes, and spools one report 30 s before its move and one 30 s after it. */
    private static Map<String, Long> countReportsAroundAnOutage(boolean hasLaterImport) throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 1));
        cluster.getAssignedNodes().forEach(name -> cluster.getMachine(name).kill());
        cluster.simulation.runFor(Duration.ofMinutes(1));
        moveRobot(cluster, 0, Duration.ZERO);
        cluster.simulation.runFor(Duration.ofMinutes(1));
        if (hasLaterImport) {
            moveRobot(cluster, 1, Duration.ZERO);
        }
        for (String name : cluster.getAssignedNodes()) {
            cluster.startNode(name);
        }
        return countSpooledReports(cluster);
    }

    @Test
    void datesAMoveDuringAPauseToItsImport() throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 1));
        List<String> nodeNames = List.copyOf(cluster.getAssignedNodes());
        nodeNames.forEach(name -> cluster.getMachine(name).pause());
        cluster.simulation.runFor(Duration.ofMinutes(1));
        moveRobot(cluster, 0, Duration.ZERO);
        cluster.simulation.runFor(Duration.ofMinutes(1));
        nodeNames.forEach(name -> cluster.getMachine(name).resume());

        assertThat(countSpooledReports(cluster)).isEqualTo(Map.of("r0", 2L, "r1", 1L));
    }

    /** A process that resumes reads the views of its pause one after another. */
    @Test
    void datesAMissedImportThatArrivesAfterTheEntryOfAnEarlierOne() throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 1));
        List<String> nodeNames = List.copyOf(cluster.getAssignedNodes());
        nodeNames.forEach(name -> cluster.getMachine(name).pause());
        cluster.simulation.runFor(Duration.ofSeconds(10));
        moveRobot(cluster, 1, Duration.ZERO);
        cluster.simulation.runFor(Duration.ofSeconds(110));
        nodeNames.forEach(name -> cluster.getMachine(name).resume());
        cluster.simulation.runFor(Duration.ofSeconds(3));

        moveRobot(cluster, 0, Duration.ofMinutes(-1));

        assertThat(countSpooledReports(cluster)).isEqualTo(Map.of("r0", 2L, "r1", 1L));
    }

    /** Stores two reports of robot 0 that are 90 s and 30 s old. */
    private static Map<String, Long> countSpooledReports(IngestCluster cluster) {
        ReportRow.Builder[] spooled = {TestFleet.createReportFrame(0, 2, 1), TestFleet.createReportFrame(0, 3, 1)};
        spooled[0].getBlockBuilder().setAgeMillis(90_000);
        spooled[1].getBlockBuilder().setAgeMillis(30_000);
        cluster.storeReports(spooled);
        return countReportsByRevision(cluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresAnImportTimeAtWhichTheViewWasCurrent(boolean hasEarlierController) throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 1));
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.controller.omitsRecentMoves = hasEarlierController;

        moveRobot(cluster, 0, Duration.ofHours(-1));
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.storeReports(TestFleet.createReportFrame(0, 2, 1));

        assertThat(countReportsByRevision(cluster)).isEqualTo(Map.of("r0", 1L, "r1", 1L));
    }

    @Test
    void newLeaderIgnoresAnImportTimeAtWhichItsViewWasCurrent() throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 1));
        cluster.simulation.runFor(Duration.ofSeconds(5));

        cluster.getMachine(cluster.getStatus().getLeaderName()).kill();
        moveRobot(cluster, 0, Duration.ofHours(-1));
        cluster.simulation.runFor(Duration.ofSeconds(10));
        cluster.storeReports(TestFleet.createReportFrame(0, 2, 1));

        assertThat(countReportsByRevision(cluster)).isEqualTo(Map.of("r0", 1L, "r1", 1L));
    }

    /** The controller's wall clock is an hour behind, and no replica remembers when its view was current. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void ignoresAnImportTimeThatPrecedesARestartOfAllReplicas() throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 1));
        cluster.simulation.runFor(Duration.ofSeconds(5));

        cluster.getAssignedNodes().forEach(name -> cluster.getMachine(name).kill());
        moveRobot(cluster, 0, Duration.ofHours(-1));
        for (String name : cluster.getAssignedNodes()) {
            cluster.startNode(name);
        }
        cluster.simulation.runFor(Duration.ofSeconds(10));
        cluster.storeReports(TestFleet.createReportFrame(0, 2, 1));

        Map<String, Long> counts = countReportsByRevision(cluster);
        assertAll(() -> assertThat(counts).isEqualTo(Map.of("r0", 1L, "r1", 1L)));
    }

    /** Robot 0 moves before the outage's last 64 imports. The view lists those, and the oldest without its moves. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void datesAMoveThatTheViewNoLongerLists() throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 1));
        cluster.getAssignedNodes().forEach(name -> cluster.getMachine(name).kill());
        cluster.simulation.runFor(Duration.ofMinutes(1));
        moveRobot(cluster, 0, Duration.ZERO);
        cluster.simulation.runFor(Duration.ofMinutes(1));
        for (int index = 1; index <= 64; index++) {
            moveRobot(cluster, 1, index % 2, Duration.ZERO);
        }
        RecentMoves.Builder moves = cluster.controller.view.getRecentMovesBuilder();
        moves.removeImports(0).getImportsBuilder(0).clearRobotIds().clearFormerCohortIds();
        for (String name : cluster.getAssignedNodes()) {
            cluster.startNode(name);
        }

        Map<String, Long> counts = countSpooledReports(cluster);

        assertAll(() -> assertThat(counts).isEqualTo(Map.of("r0", 2L, "r1", 1L)));
    }

    @Test
    void moveDuringAnOutageNeverPrecedesThePreviousMove() throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.storeReports(TestFleet.createReportFrame(0, 1, 1));
        cluster.simulation.runFor(Duration.ofMinutes(1));
        moveRobot(cluster, 0, Duration.ZERO);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        cluster.getAssignedNodes().forEach(name -> cluster.getMachine(name).kill());
        moveRobot(cluster, 0, 0, Duration.ofSeconds(-30));
        for (String name : cluster.getAssignedNodes()) {
            cluster.startNode(name);
        }
        cluster.simulation.runFor(Duration.ofSeconds(10));
        cluster.storeReports(TestFleet.createReportFrame(0, 2, 1));

        assertThat(countReportsByRevision(cluster)).isEqualTo(Map.of("r0", 2L));
    }

    private static void moveRobot(IngestCluster cluster, int robotId, Duration controllerClockError) {
        moveRobot(cluster, robotId, 1, controllerClockError);
    }

    private static void moveRobot(IngestCluster cluster, int robotId, int cohortId, Duration controllerClockError) {
        ViewUpdate.Builder view = cluster.controller.view;
        long epochMillis = Simulation.START_TIME
                .plusMillis(cluster.simulation.getTimeMillis())
                .plus(controllerClockError)
                .toEpochMilli();
        view.getRecentMovesBuilder()
                .addImportsBuilder()
                .setStamp(view.getStamp().toBuilder().setIndex(view.getStamp().getIndex() + 1))
                .setEpochMillis(epochMillis)
                .addRobotIds(robotId)
                .addFormerCohortIds(view.getFleet().getRobotCohortIds(robotId));
        view.getFleetBuilder().setRobotCohortIds(robotId, cohortId);
        view.getSettingsBuilder().setMoveEpochMillis(epochMillis);
        cluster.controller.publishView();
    }

    private static Map<String, Long> countReportsByRevision(IngestCluster cluster) {
        StoredReportPage page =
                cluster.readPage(ReportQuery.newBuilder().setSummed(true).setLimit(1));
        assertThat(page.getNextPageToken()).isEmpty();
        return page.getSumsList().stream()
                .collect(Collectors.groupingBy(
                        StoredReportPage.Sum::getHardwareRevision,
                        Collectors.summingLong(sum -> sum.getCounts().getReportCount())));
    }

    @Test
    void continuesOnAnotherLeaderAndOmitsLaterReports() throws IOException {
        IngestCluster cluster = new IngestCluster(3);
        List<StoredReport> expected = cluster.verifyStoredReports(cluster.fillSegments(1));
        StoredReportPage firstPage = cluster.readPage(ReportQuery.newBuilder().setLimit(70));

        cluster.storeReports(TestFleet.createReportFrame(0, 1000, 2000));
        cluster.getMachine(cluster.getStatus().getLeaderName()).kill();
        StoredReportPage remainder =
                cluster.exportReports(ReportQuery.newBuilder().setPageToken(firstPage.getNextPageToken()));

        assertThat(firstPage.toBuilder().mergeFrom(remainder).getReportsList()).isEqualTo(expected);
    }

    @Test
    void deposedLeaderDoesNotEndAnExportEarly() throws IOException {
        IngestCluster cluster = new IngestCluster(5);
        cluster.waitForStatus(status -> status.getLeaderName().equals("a"));
        cluster.getMachine("a").pause();
        cluster.simulation.getNetwork().partition(List.of("a"), List.of("b", "c"));
        cluster.fillSegments(1);
        ReportQuery.Builder query = ReportQuery.newBuilder().setLimit(70);
        query.setPageToken(cluster.readPage(query).getNextPageToken());

        cluster.getMachine("a").resume();
        var response =
                cluster.createClient().send(() -> IngestRequest.newBuilder().setReportQuery(query));

        assertThat(StoredReportPage.parseFrom(cluster.simulation
                                .awaitResult(response, IngestCluster.TIMEOUT)
                                .getReportPage())
                        .getReportsCount())
                .isEqualTo(70);
    }

    @Test
    void countsSegmentThatIsCorruptOnEveryReplica() throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        int reportCount = cluster.fillSegments(1);
        cluster.getAssignedNodes()
                .forEach(name -> cluster.getDisk(name).corruptFile(path -> path.endsWith("0000000003.segment")));

        StoredReportPage export = cluster.exportReports(ReportQuery.newBuilder());

        assertThat(export.getLostSegmentCount()).isEqualTo(1);
        assertThat(export.getReportsCount()).isBetween(reportCount - 1000, reportCount - 1);
    }

    @Test
    void exportIncludesAnEntryThatIsNotCommittedWhenItBegins() throws IOException {
        IngestCluster cluster = new IngestCluster(6);
        cluster.waitForStatus(
                status -> status.getFullyReplicated() && status.getLeaderName().equals("a"));
        cluster.getAssignedNodes().forEach(name -> cluster.getMachine(name).setWorkerDelay(Duration.ofMillis(100)));
        var stored = cluster.client.send(() -> IngestRequest.newBuilder()
                .setReportBatch(TestFleet.createReportBatch(TestFleet.createReportFrame(0, 1, 3))));
        cluster.simulation.runFor(Duration.ofMillis(50));
        assertThat(stored).isNotDone();

        assertThat(cluster.exportReports(ReportQuery.newBuilder()).getReportsCount())
                .isEqualTo(3);
    }

    @Test
    void sumsASegmentWithManyReadings() throws IOException {
        IngestCluster cluster = new IngestCluster(7);
        List<MetricReading> readings = IntStream.range(0, 64)
                .mapToObj(index -> MetricReading.ofCount("counter_" + index, 0))
                .toList();
        HealthReport report = TestFleet.createReport(1).withReadings(readings);
        MetricNames names = MetricNames.EMPTY.withNamesOf(report);
        ReportRow.Builder[] frames = new ReportRow.Builder[TestFleet.ROBOT_COUNT];
        for (int robotId = 0; robotId < frames.length; robotId++) {
            frames[robotId] = TestFleet.createReportFrame(robotId, 1, 1000);
            frames[robotId]
                    .getBlockBuilder()
                    .setMetricNames(names.encoded())
                    .setReports(ReportCodec.encode(Collections.nCopies(1000, report), names));
        }
        cluster.storeReports(frames);

        StoredReportPage.Sum total = cluster.exportReports(
                        ReportQuery.newBuilder().setSummed(true).addSiteNames("site-0"))
                .getSums(0);

        assertThat(countReportsByRevision(cluster)).isEqualTo(Map.of("r0", 50_000L, "r1", 50_000L));
        assertThat(total.getMetricsList())
                .hasSize(64)
                .allMatch(
                        metric -> metric.getReadingCount() == total.getCounts().getReportCount());
    }

    @Test
    void aRebuiltReplicaStoresSumsThatFollowLaterMoves() throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.fillSegments(1);
        cluster.fillSegments(201);
        cluster.waitForFullReplication();
        cluster.getMachine("a").kill();
        cluster.getDisk("a").wipe();
        cluster.startNode("a");
        cluster.simulation.runFor(Duration.ofSeconds(60));
        moveRobot(cluster, 0, Duration.ZERO);
        cluster.simulation.runFor(Duration.ofSeconds(60));
        cluster.fillSegments(401);
        cluster.waitForStatus(
                status -> status.getFullyReplicated() && status.getLeaderName().equals("a"));
        Map<String, Double> expected = ExpectedSums.sumReports(
                cluster.exportReports(ReportQuery.newBuilder().setIncludeCohorts(true))
                        .getReportsList(),
                List.of());
        cluster.simulation.runFor(Duration.ofSeconds(20));

        // Only stored sums still have this segment's reports.
        cluster.getAssignedNodes()
                .forEach(name -> cluster.getDisk(name).corruptFile(path -> path.endsWith("0000000003.segment")));
        StoredReportPage sums = cluster.exportReports(ReportQuery.newBuilder().setSummed(true));

        assertThat(ExpectedSums.flattenSums(sums.getSumsList())).isEqualTo(expected);
    }

    @Test
    void frozenNodesOutsideTheGroupDoNotHideALostSegment() throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.fillSegments(1);
        cluster.getAssignedNodes()
                .forEach(name -> cluster.getDisk(name).corruptFile(path -> path.endsWith("0000000003.segment")));
        List.of("d", "e", "f").forEach(name -> cluster.getMachine(name).pause());
        long startMillis = cluster.simulation.getTimeMillis();

        assertThat(cluster.exportReports(ReportQuery.newBuilder()).getLostSegmentCount())
                .isEqualTo(1);
        assertThat(cluster.simulation.getTimeMillis() - startMillis).isLessThan(8000);
    }

    @Test
    void refusesATokenWithANegativeOffset() throws IOException {
        IngestCluster cluster = new IngestCluster(4);
        cluster.fillSegments(1);
        ByteString token = ByteString.copyFrom(ByteBuffer.allocate(32)
                .putLong(1)
                .putLong(0)
                .putLong(-1)
                .putLong(1)
                .array());

        assertThat(cluster.sendRequest(IngestRequest.newBuilder()
                                .setReportQuery(
                                        ReportQuery.newBuilder().setLimit(1).setPageToken(token)))
                        .getErrorMessage())
                .contains("offset");
    }
}
