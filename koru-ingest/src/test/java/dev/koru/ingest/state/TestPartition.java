package dev.koru.ingest.state;

import dev.koru.consensus.LogPosition;
import dev.koru.consensus.SnapshotWriter;
import dev.koru.count.FleetCounts;
import dev.koru.ingest.ReportRow;
import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.ingest.proto.SegmentRows;
import dev.koru.ingest.proto.UnwrittenSegment;
import dev.koru.ingest.segment.BlockingWorker;
import dev.koru.ingest.segment.ReportFilter;
import dev.koru.ingest.segment.SegmentCatalog;
import dev.koru.ingest.segment.SegmentEncoder;
import dev.koru.ingest.segment.SegmentId;
import dev.koru.ingest.segment.SegmentReader;
import dev.koru.ingest.segment.SegmentSink;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.TotalsQuery;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A state machine for {@link TestFleet}, with its segments in memory. */
final class TestPartition implements SegmentSink {
    final PartitionStateMachine stateMachine = new PartitionStateMachine(this, new PartitionStateMachine.Listener() {});
    SegmentCatalog catalog = SegmentCatalog.EMPTY;
    long clockMillis;
    long wallClockErrorMillis;
    long term = 1;
    int featureLevel = FeatureLevels.MAX_SUPPORTED;
    List<Integer> componentCanaryIds = List.of();
    List<UnwrittenSegment> unwrittenSegments = List.of();

    /** For the next configuration. */
    List<String> components = List.of();

    private final List<SegmentRows> segments = new ArrayList<>();

    TestPartition() {
        configure(1, "pick");
    }

    static TestPartition createAtLevel(int featureLevel) {
        TestPartition partition = new TestPartition(0);
        partition.featureLevel = featureLevel;
        partition.configure(1, "pick");
        return partition;
    }

    /** Creates the child of a split, which has no state yet. */
    TestPartition(long clockMillis) {
        this.clockMillis = clockMillis;
    }

    void configure(long generation, String task) {
        configure(generation, task, TestFleet.createFleet());
    }

    /** A {@code cohortId} of -1 moves the robot to another partition, or retires it. */
    void moveRobot(int robotId, int cohortId) {
        configure(
                1,
                "pick",
                TestFleet.createFleet().toBuilder()
                        .setRobotCohortIds(robotId, cohortId)
                        .build());
    }

    void configure(long generation, String task, FleetTable fleet) {
        PartitionConfiguration.Builder configuration = PartitionConfiguration.newBuilder()
                .setStamp(Stamp.newBuilder().setGeneration(generation))
                .setRetentionDays(30)
                .addAllComponents(components)
                .addAllComponentCanaryCohortIds(componentCanaryIds)
                .addMetrics(TestFleet.COLLISION)
                .addMetrics(TestFleet.CYCLE_TIME);
        PartitionInventory.Builder inventory = configuration
                .getInventoryBuilder()
                .addAllRobotNames(fleet.getRobotNamesList())
                .addAllRobotCohortIds(fleet.getRobotCohortIdsList());
        IntStream.range(0, TestFleet.ROBOT_COUNT).forEach(inventory::addRobotIds);
        fleet.getSitesList().forEach(site -> inventory.addSiteNames(site.getName()));
        for (int cohortId = 0; cohortId < TestFleet.COHORT_COUNT; cohortId++) {
            inventory.addCohortsBuilder().setId(cohortId).setAttributes(fleet.getCohorts(cohortId));
            configuration.addKnownGoodModelIds(TestFleet.KNOWN_GOOD_ID);
        }
        inventory
                .getCohortsBuilder(TestFleet.COHORT_COUNT - 1)
                .getAttributesBuilder()
                .setTask(task);
        applyEntry(PartitionEntry.newBuilder()
                .setConfiguration(Compression.compress(configuration.build().toByteString())));
    }

    ApplyResult applyEntry(PartitionEntry.Builder entry) {
        PartitionEntry stamped = PartitionEntry.newBuilder()
                .setFeatureLevel(featureLevel)
                .setSealThresholdBytes(4096)
                .setClockMillis(clockMillis)
                .setEpochMillis(1_000_000 + clockMillis + wallClockErrorMillis)
                .mergeFrom(entry.build())
                .build();
        return stateMachine.apply(
                new LogPosition(1, term, stateMachine.getPosition().index() + 1), stamped.toByteString());
    }

    ApplyResult applyReports(ReportRow.Builder... frames) {
        return applyEntry(PartitionEntry.newBuilder().setReportBatch(TestFleet.createReportBatch(frames)));
    }

    ApplyResult applySummaries(long gatewayBootId, SummaryRow.Builder... frames) {
        return applyEntry(
                PartitionEntry.newBuilder().setSummaryBatch(TestFleet.createSummaryBatch(gatewayBootId, frames)));
    }

    RobotQueries getRobots() {
        return stateMachine.getQueries().getRobots();
    }

    ReportCounts getCounts() {
        return getRobots().getTotals(TotalsQuery.getDefaultInstance()).getCounts();
    }

    long countScoredEvents() {
        return TestFleet.countEvents(readGateCounts());
    }

    FleetCounts readGateCounts() {
        FleetCounts counts = new FleetCounts();
        counts.applyUpdate(0, stateMachine.getQueries().createCountUpdate(0), clockMillis);
        return counts;
    }

    List<StoredReport> readReports() throws IOException {
        return readReports(ReportFilter.ALL);
    }

    List<StoredReport> readReports(ReportFilter filter) throws IOException {
        applyEntry(PartitionEntry.newBuilder().setSealThresholdBytes(1));
        List<StoredReport> reports = new ArrayList<>();
        for (SegmentRows rows : segments) {
            new SegmentReader(SegmentEncoder.encodeSegment(rows), filter, 0).forEachRemaining(reports::add);
        }
        return reports;
    }

    List<SegmentRows> getSealedSegments() {
        return segments;
    }

    byte[] writeSnapshot() throws IOException {
        return writeSnapshot(stateMachine.captureSnapshot());
    }

    static byte[] writeSnapshot(SnapshotWriter writer) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        writer.writeTo(output);
        return output.toByteArray();
    }

    void restartFromSnapshot() throws IOException {
        stateMachine
                .readSnapshot(stateMachine.getPosition(), new ByteArrayInputStream(writeSnapshot()))
                .run();
    }

    @Override
    public void addSegment(SegmentId id, SegmentRows rows) {
        segments.add(rows);
    }

    @Override
    public void setCatalog(SegmentCatalog catalog) {
        this.catalog = catalog;
    }

    @Override
    public BlockingWorker.Task<List<UnwrittenSegment>> capturePendingWrites() {
        return () -> unwrittenSegments;
    }
}
