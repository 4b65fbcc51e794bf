package dev.koru.ingest;

import dev.koru.count.FleetCounts;
import dev.koru.count.history.FleetHistory;
import dev.koru.count.history.HistoryRow;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.report.SummaryBatchWriter;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Summary;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A fleet of 100 robots at 10 sites in partition 0, and the messages that it sends. */
public final class TestFleet {
    public static final int ROBOT_COUNT = 100;
    public static final int COHORT_COUNT = 20;
    public static final int COHORT_SIZE = 5;
    public static final long BOOT_ID = -7;
    public static final int CANARY_COHORT_ID = 7;
    public static final String KNOWN_GOOD_DIGEST = "a".repeat(64);
    public static final String CANDIDATE_DIGEST = "b".repeat(64);
    public static final long KNOWN_GOOD_ID = ModelDigests.toModelId(KNOWN_GOOD_DIGEST);
    public static final long CANDIDATE_ID = ModelDigests.toModelId(CANDIDATE_DIGEST);
    public static final FleetHistory HISTORY = FleetHistory.fromRows(IntStream.range(0, COHORT_COUNT)
            .mapToObj(id -> new HistoryRow(id, 0, 400_000, 100, 100, 100, 100, 0, 20))
            .toList());

    public static final MetricDefinition COLLISION = MetricDefinition.newBuilder()
            .setId(BuiltInMetrics.FIRST_CUSTOM_ID)
            .setName("collision_count")
            .build();
    public static final MetricDefinition CYCLE_TIME = MetricDefinition.newBuilder()
            .setId(BuiltInMetrics.FIRST_CUSTOM_ID + 1)
            .setName("cycle_time")
            .setKind(MetricDefinition.Kind.KIND_VALUES)
            .build();

    private TestFleet() {}

    public static FleetTable createFleet() {
        FleetTable.Builder fleet = FleetTable.newBuilder();
        IntStream.range(0, COHORT_COUNT / 2)
                .forEach(id -> fleet.addSitesBuilder().setName("site-" + id));
        IntStream.range(0, COHORT_COUNT)
                .forEach(id -> fleet.addCohortsBuilder()
                        .setSiteId(id / 2)
                        .setHardwareRevision("r" + id % 2)
                        .setTask("pick"));
        IntStream.range(0, ROBOT_COUNT)
                .forEach(id -> fleet.addRobotNames("robot-" + id).addRobotCohortIds(id / COHORT_SIZE));
        return fleet.build();
    }

    public static boolean isCanaryCohort(int cohortId) {
        return cohortId == CANARY_COHORT_ID;
    }

    public static int findCanaryRobot() {
        return CANARY_COHORT_ID * COHORT_SIZE;
    }

    public static long getModelId(int cohortId) {
        return isCanaryCohort(cohortId) ? CANDIDATE_ID : KNOWN_GOOD_ID;
    }

    /** The content of a report is a function of its sequence number, so a test can verify any stored copy. */
    public static HealthReport createReport(long sequence) {
        return new HealthReport(1000, true, 0, 0, (int) (sequence % 3), 0, (int) (sequence % 251));
    }

    public static ReportRow.Builder createReportFrame(int robotId, long firstSequence, int reportCount) {
        return ReportRow.newBuilder()
                .setRobotId(robotId)
                .setBootId(BOOT_ID)
                .setBlock(ReportBlock.newBuilder()
                        .setBootId(BOOT_ID)
                        .setFirstSequence(firstSequence)
                        .setReportCount(reportCount)
                        .setSiteId(robotId % ROBOT_COUNT / COHORT_SIZE / 2)
                        .setModelId(KNOWN_GOOD_ID)
                        .setReports(ReportCodec.encode(LongStream.range(firstSequence, firstSequence + reportCount)
                                .mapToObj(TestFleet::createReport)
                                .toList())));
    }

    public static ReportRow.Builder createReadingFrame(int robotId, long sequence, List<MetricReading> readings) {
        HealthReport report = createReport(sequence).withReadings(readings);
        MetricNames names = MetricNames.EMPTY.withNamesOf(report);
        ReportRow.Builder frame = createReportFrame(robotId, sequence, 1);
        frame.getBlockBuilder().setMetricNames(names.encoded()).setReports(ReportCodec.encode(List.of(report), names));
        return frame;
    }

    public static SummaryRow.Builder createSummaryFrame(int robotId, long sequence, int takeoverCount) {
        return SummaryRow.newBuilder()
                .setRobotId(robotId)
                .setBootId(BOOT_ID)
                .addSummaries(Summary.newBuilder()
                        .setSequence(sequence)
                        .setModelId(getModelId(robotId / COHORT_SIZE))
                        .setIntervalMillis(1000)
                        .setWorkingMillis(1000)
                        .setTakeoverCount(takeoverCount));
    }

    public static Batch.Builder createReportBatch(ReportRow.Builder... frames) {
        ReportBatchWriter batch = new ReportBatchWriter();
        for (ReportRow.Builder row : frames) {
            batch.addBlock(
                    row.getRobotId(),
                    row.getBootId(),
                    row.getWaitMillis(),
                    row.getBlock(),
                    BlockTotals.sumBlock(row.getBlock()));
        }
        return Batch.newBuilder().setGeneration(1).setBody(batch.finishBatch());
    }

    public static Batch.Builder createSummaryBatch(long gatewayBootId, SummaryRow.Builder... frames) {
        SummaryBatchWriter batch = new SummaryBatchWriter(gatewayBootId);
        for (SummaryRow.Builder row : frames) {
            ReportFrame.Builder frame = ReportFrame.newBuilder().addAllSummaries(row.getSummariesList());
            if (row.hasStatus()) {
                frame.setStatus(row.getStatus()).setStatusDelayMillis(row.getStatusDelayMillis());
            }
            if (row.getDisconnected()) {
                batch.addDisconnection(row.getRobotId(), row.getBootId(), row.getWaitMillis(), row.getGatewayFault());
            } else {
                batch.addFrame(row.getRobotId(), row.getBootId(), row.getWaitMillis(), frame.build());
            }
        }
        return Batch.newBuilder().setGeneration(1).setBody(batch.finishBatch());
    }

    /** Returns the number of raw events of all cohorts and metrics. */
    public static long countEvents(FleetCounts counts) {
        return IntStream.range(0, COHORT_COUNT)
                .mapToObj(counts::getCohort)
                .flatMapToLong(
                        cohort -> IntStream.rangeClosed(0, COLLISION.getId()).mapToLong(cohort::getRawCount))
                .sum();
    }
}
