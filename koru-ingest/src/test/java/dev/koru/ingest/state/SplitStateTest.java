package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.ingest.ReportRow;
import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.HandoffChunk;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.PartitionSplit;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.TotalsQuery;
import dev.koru.protocol.wire.WorstRobots;
import dev.koru.protocol.wire.WorstRobotsQuery;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Robot 0 is at site 0 and stays with the parent. Robot 10 is at site 1 and moves. */
class SplitStateTest {
    private static final PartitionSplit SPLIT =
            PartitionSplit.newBuilder().setChildId(1).build();

    private final TestPartition parent = new TestPartition();
    private final TestPartition child = new TestPartition(0);
    private ByteString handoff;

    @BeforeEach
    void splitParent() throws IOException {
        parent.applyEntry(PartitionEntry.newBuilder()
                .setHistoryImport(Compression.compress(ByteString.copyFrom(TestFleet.HISTORY.toBytes()))));
        parent.applyReports(TestFleet.createReportFrame(0, 1, 5), TestFleet.createReportFrame(10, 1, 5));
        parent.applySummaries(1, createSummary(0, 1), createSummary(10, 1));
        parent.applyEntry(PartitionEntry.newBuilder().setSplit(SPLIT));
        parent.restartFromSnapshot();
        handoff = parent.stateMachine
                .getQueries()
                .getSplits()
                .findHandoff()
                .orElseThrow()
                .content()
                .call();
    }

    @Test
    void eachReportCountsOnceInOnePartition() throws IOException {
        sendChunk(1, 0, handoff.size());
        ReportRow.Builder[] resent = {TestFleet.createReportFrame(0, 1, 7), TestFleet.createReportFrame(10, 1, 8)};

        assertThat(parent.applyReports(resent).refusedRobotIds()).containsExactly(10);
        assertThat(child.applyReports(resent).refusedRobotIds()).containsExactly(0);
        sendChunk(2, 0, handoff.size());

        assertThat(parent.readReports()).hasSize(12).hasSize((int)
                parent.getCounts().getReportCount());
        assertThat(child.readReports()).extracting(StoredReport::getSequence).containsExactly(6L, 7L, 8L);
        assertThat(child.getCounts().getReportCount()).isEqualTo(3);
    }

    @Test
    void childContinuesCountsHistoryAndStatuses() {
        sendChunk(1, 0, handoff.size());

        assertThat(child.getRobots().countObservedModels().getCountsList())
                .extracting(ObservedModels.Count::getCohortId)
                .containsExactly(2);
        assertThat(parent.applySummaries(1, createSummary(10, 2)).refusedRobotIds())
                .containsExactly(10);
        child.applySummaries(1, createSummary(10, 1), createSummary(10, 2));

        assertThat(parent.countScoredEvents()).isEqualTo(1);
        assertThat(child.countScoredEvents()).isEqualTo(2);
        assertThat(child.stateMachine.getQueries().captureHistory().get().getCohortCount())
                .isEqualTo(TestFleet.COHORT_COUNT / 2);
    }

    @Test
    void childJoinsOnlyTheChunksOfOneParentLeader() throws IOException {
        sendChunk(1, 0, 100);
        sendChunk(2, 0, 100);
        child.restartFromSnapshot();

        assertThat(sendChunk(1, 100, handoff.size()).errorMessage()).contains("offset 100");
        assertThat(sendChunk(2, 100, handoff.size()).errorMessage()).isEmpty();
        assertThat(child.countScoredEvents()).isEqualTo(1);
    }

    @Test
    void warmUpReachesTheChildsReports() throws IOException {
        ReportCounts counts = HandoffWarmUp.runSplit()
                .getRobots()
                .getTotals(TotalsQuery.getDefaultInstance())
                .getCounts();

        assertThat(counts.getReportCount()).isEqualTo(4000);
    }

    @Test
    void onlyTheChildKeepsTheEventsOfItsRobots() {
        sendChunk(1, 0, handoff.size());
        WorstRobotsQuery query = WorstRobotsQuery.newBuilder()
                .setModelId(TestFleet.KNOWN_GOOD_ID)
                .setMetricId(BuiltInMetrics.TAKEOVER)
                .addRobotIds(0)
                .addRobotIds(10)
                .setLimit(2)
                .build();

        assertThat(parent.getRobots().findWorstRobots(query).getRobotsList())
                .extracting(WorstRobots.Robot::getRobotId)
                .containsExactly(0);
        assertThat(child.getRobots().findWorstRobots(query).getRobotsList())
                .extracting(WorstRobots.Robot::getRobotId)
                .containsExactly(10);
    }

    @Test
    void parentKeepsTheCohortsOfItsReports() throws IOException {
        assertThat(sumReports(parent, FleetTable.getDefaultInstance()))
                .containsExactly("site-0/r0/pick", "site-1/r0/pick");
    }

    @Test
    void fleetSuppliesWhatASplitAtLevel2HasDropped() throws IOException {
        TestPartition older = TestPartition.createAtLevel(FeatureLevels.SECOND);
        older.applyReports(TestFleet.createReportFrame(15, 1, 5));
        older.applySummaries(1, createSummary(15, 1));
        older.applyEntry(PartitionEntry.newBuilder().setSplit(SPLIT));
        older.featureLevel = FeatureLevels.THIRD;

        assertThat(sumReports(older, TestFleet.createFleet())).containsExactly("site-1/r1/pick");
        assertThat(older.getRobots()
                        .findWorstRobots(WorstRobotsQuery.newBuilder()
                                .setModelId(TestFleet.KNOWN_GOOD_ID)
                                .setMetricId(BuiltInMetrics.TAKEOVER)
                                .addRobotIds(15)
                                .setLimit(1)
                                .build())
                        .getRobotsList())
                .isEmpty();
    }

    @Test
    void reportsFromBeforeASplitAtLevel2KeepTheirSiteAndCohortAfterAMove() throws IOException {
        TestPartition older = TestPartition.createAtLevel(FeatureLevels.SECOND);
        older.applyReports(TestFleet.createReportFrame(15, 1, 5));
        older.applyEntry(PartitionEntry.newBuilder().setSplit(SPLIT));
        older.featureLevel = FeatureLevels.FIFTH;
        PartitionConfiguration change = older.stateMachine.getQueries().getConfiguration().toBuilder()
                .addAllReleasedRobots(older.getRobots().listReleasedRobots(TestFleet.createFleet()))
                .build();

        older.applyEntry(PartitionEntry.newBuilder().setConfiguration(Compression.compress(change.toByteString())));
        older.restartFromSnapshot();

        FleetTable moved =
                TestFleet.createFleet().toBuilder().setRobotCohortIds(15, 0).build();
        assertThat(older.getRobots().listReleasedRobots(moved)).isEmpty();
        assertThat(sumReports(older, moved)).containsExactly("site-1/r1/pick");
        assertThat(Stream.of("site-0", "site-1")
                        .map(site -> TotalsQuery.newBuilder()
                                .setSiteName(site)
                                .addRobotIds(15)
                                .setRobotLimit(1)
                                .build())
                        .map(query -> older.getRobots()
                                .getTotals(query)
                                .getRobots(0)
                                .getCounts()
                                .getReportCount()))
                .containsExactly(0L, 5L);
    }

    private static List<String> sumReports(TestPartition partition, FleetTable fleet) throws IOException {
        return partition.readReports().stream()
                .map(partition.getRobots().captureCohortResolver(fleet)::addCohort)
                .map(report -> String.join("/", report.getSiteName(), report.getHardwareRevision(), report.getTask()))
                .distinct()
                .toList();
    }

    private ApplyResult sendChunk(long term, int offset, int endOffset) {
        return child.applyEntry(PartitionEntry.newBuilder()
                .setHandoffChunk(HandoffChunk.newBuilder()
                        .setSplit(SPLIT)
                        .setTerm(term)
                        .setOffset(offset)
                        .setContent(handoff.substring(offset, endOffset))
                        .setLast(endOffset == handoff.size())));
    }

    private static SummaryRow.Builder createSummary(int robotId, long sequence) {
        return TestFleet.createSummaryFrame(robotId, sequence, 1)
                .setStatus(RobotStatus.newBuilder().setRunningModelId(TestFleet.KNOWN_GOOD_ID));
    }
}
