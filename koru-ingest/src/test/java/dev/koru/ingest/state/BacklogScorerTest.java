package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.CohortCounts;
import dev.koru.count.MetricSums;
import dev.koru.count.RobotGauge;
import dev.koru.ingest.ReportRow;
import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.MetricSummaryWriter;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.wire.MetricDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Raw reports whose summaries are lost or arrive later. */
class BacklogScorerTest {
    private static final int CANARY = TestFleet.findCanaryRobot();
    private static final int PARCELS_ID = TestFleet.CYCLE_TIME.getId() + 1;
    private static final int GRASP_ID = PARCELS_ID + 1;

    private final TestPartition partition = new TestPartition();

    @BeforeEach
    void defineMetrics() {
        PartitionConfiguration.Builder configuration =
                partition.stateMachine.getQueries().getConfiguration().toBuilder();
        configuration
                .addMetricsBuilder()
                .setId(PARCELS_ID)
                .setName("parcels")
                .setKind(MetricDefinition.Kind.KIND_COMPLETIONS);
        configuration.addMetricsBuilder().setId(GRASP_ID).setName("grasp").setKind(MetricDefinition.Kind.KIND_FAILURES);
        for (int metricId : List.of(TestFleet.COLLISION.getId(), BuiltInMetrics.TAKEOVER)) {
            configuration
                    .addCriticalMetricsBuilder()
                    .setModelId(TestFleet.CANDIDATE_ID)
                    .setMetricId(metricId)
                    .setCount(1);
        }
        partition.applyEntry(PartitionEntry.newBuilder()
                .setConfiguration(Compression.compress(configuration.build().toByteString())));
    }

    @Test
    void countsCriticalEventOfTimelyReportWhoseSummaryIsLost() {
        partition.applySummaries(1, createSummary(1, List.of(createReport(0, 0))));

        partition.applyReports(createBlock(2, List.of(createReport(0, 1)), 0));

        assertThat(countEvents(TestFleet.COLLISION.getId())).isEqualTo(1);
    }

    /** A summary has three reports and a block has two, so they also overlap in part. */
    @RepeatedTest(30)
    void countsEachCriticalEventOnceInAnyOrderOfTheLanes(RepetitionInfo repetition) throws IOException {
        Random random = new Random(repetition.getCurrentRepetition());
        List<HealthReport> reports = new ArrayList<>(Collections.nCopies(40, createReport(0, 0)));
        reports.addAll(Collections.nCopies(10, createReport(1, 0)));
        reports.addAll(Collections.nCopies(10, createReport(0, 1)));
        Collections.shuffle(reports, random);
        int summaryIndex = 0;
        int blockIndex = 0;
        while (blockIndex < reports.size()) {
            if (summaryIndex == reports.size() || blockIndex - summaryIndex < random.nextInt(-4, 5)) {
                partition.applyReports(createBlock(1 + blockIndex, reports.subList(blockIndex, blockIndex + 2), 0));
                blockIndex += 2;
            } else {
                if (random.nextInt(4) > 0) {
                    partition.applySummaries(
                            1, createSummary(1 + summaryIndex, reports.subList(summaryIndex, summaryIndex + 3)));
                }
                summaryIndex += 3;
            }
            if (random.nextInt(10) == 0) {
                partition.restartFromSnapshot();
            }
        }

        assertThat(countEvents(BuiltInMetrics.TAKEOVER)).isEqualTo(10);
        assertThat(countEvents(TestFleet.COLLISION.getId())).isEqualTo(10);
    }

    /** The last count exceeds the ranges that a boot's summaries may create. */
    @ParameterizedTest
    @ValueSource(ints = {300, RobotState.MAX_RANGE_COUNT + 10})
    void countsEachCriticalEventOnceAfterManyLostSummaries(int lostSummaryCount) throws IOException {
        List<HealthReport> collision = List.of(createReport(0, 1));
        partition.applySummaries(
                1,
                IntStream.rangeClosed(0, lostSummaryCount)
                        .mapToObj(index -> createSummary(1 + 2 * index, collision))
                        .toArray(SummaryRow.Builder[]::new));
        partition.restartFromSnapshot();

        int reportCount = 2 * lostSummaryCount + 1;
        for (int sequence = 1; sequence <= reportCount; sequence += 100) {
            partition.applyReports(createBlock(
                    sequence, Collections.nCopies(Math.min(100, reportCount + 1 - sequence), collision.get(0)), 0));
        }

        assertThat(countEvents(TestFleet.COLLISION.getId())).isEqualTo(reportCount);
    }

    /** From level 5, the reports wait until their summaries have expired. */
    @ParameterizedTest
    @CsvSource({"4, 0", "5, 15000"})
    void forgetsLostSummariesWhoseReportsAreStored(int featureLevel, int elapsedMillis) throws IOException {
        TestPartition replica = TestPartition.createAtLevel(featureLevel);
        int snapshotBytes = 0;
        for (int sequence = 1; sequence < 6000; sequence += 2) {
            replica.applySummaries(1, createSummary(sequence, List.of(createReport(0, 0))));
            replica.applyReports(createBlock(sequence, Collections.nCopies(2, createReport(0, 0)), 0));
            if (sequence == 1) {
                snapshotBytes = replica.writeSnapshot().length;
            }
        }
        replica.clockMillis += elapsedMillis;

        replica.readReports();
        assertThat(replica.writeSnapshot().length).isLessThan(snapshotBytes + 2000);
    }

    @Test
    void thirdLevelGivesUpTheOldestOfManyLostSummaries() {
        TestPartition replica = TestPartition.createAtLevel(FeatureLevels.THIRD);
        for (int index = 0; index <= 300; index++) {
            replica.applySummaries(1, createSummary(1 + 2 * index, List.of(createReport(0, 0))));
        }

        replica.applyReports(createBlock(2, List.of(createReport(1, 0)), 12_000));
        assertThat(replica.countScoredEvents()).isZero();
        replica.applyReports(createBlock(600, List.of(createReport(1, 0)), 12_000));
        assertThat(replica.countScoredEvents()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"4, 0", "5, 1"})
    void scoresTimelyReportWhoseSummaryNeverArrives(int featureLevel, int expectedCount) {
        TestPartition replica = TestPartition.createAtLevel(featureLevel);
        replica.applyReports(createBlock(1, List.of(createReport(1, 0)), 0));
        replica.clockMillis += 20_000;
        replica.applySummaries(1, createSummary(2, List.of(createReport(0, 0))));

        assertThat(replica.countScoredEvents()).isEqualTo(expectedCount);
    }

    /** A summary has three reports and a block has two. A quarter of the summaries are lost, and some are over 15 s late. */
    @RepeatedTest(30)
    void scoresEachTimelyReportOnceInAnyOrderOfTheLanes(RepetitionInfo repetition) throws IOException {
        Random random = new Random(repetition.getCurrentRepetition());
        List<HealthReport> reports = Collections.nCopies(
                60,
                new HealthReport(1000, true, 1, 0, 0, 0, 0).withReadings(List.of(MetricReading.ofCount("parcels", 1))));
        int maxLagCount = 1 + random.nextInt(40);
        int summaryIndex = 0;
        for (int blockIndex = 0; blockIndex < reports.size(); blockIndex += 2) {
            partition.clockMillis += 2000;
            partition.applyReports(createBlock(1 + blockIndex, reports.subList(0, 2), 0));
            for (; summaryIndex + 3 <= blockIndex + 2 - random.nextInt(maxLagCount); summaryIndex += 3) {
                SummaryRow.Builder summary = createSummary(1 + summaryIndex, reports.subList(0, 3));
                summary.getSummariesBuilder(0).setStuckCount(3);
                if (random.nextInt(4) > 0) {
                    partition.applySummaries(1, summary);
                }
            }
            if (random.nextInt(5) == 0) {
                partition.restartFromSnapshot();
            }
        }
        partition.clockMillis += 15_000;
        partition.applySummaries(1);

        assertThat(countEvents(BuiltInMetrics.STUCK)).isEqualTo(60);
        assertThat(getCohort().getSums().getNumerator(PARCELS_ID)).isEqualTo(60);
    }

    @Test
    void summaryThatFollowsItsReportsKeepsItsMeasuredValues() {
        List<HealthReport> reports =
                List.of(createReport(0, 0).withReadings(List.of(MetricReading.ofValue("cycle_time", 4))));
        partition.applyReports(createBlock(1, reports, 0));
        partition.clockMillis += 14_000;
        partition.applySummaries(1);

        partition.applySummaries(1, createSummary(1, reports));

        assertThat(getCohort().getSums().getNumerator(TestFleet.CYCLE_TIME.getId()))
                .isEqualTo(4);
    }

    @Test
    void robotWhoseLastSummaryIsLostFallsSilentOnce() {
        for (int second = 1; second <= 90; second++) {
            partition.clockMillis += 1000;
            if (second < 40) {
                partition.applySummaries(1, createSummary(second, List.of(createReport(0, 0))));
            } else {
                partition.applySummaries(1);
            }
            if (second <= 40) {
                partition.applyReports(createBlock(second, List.of(createReport(0, 0)), 0));
            }
            if (second >= 53) {
                assertThat(getCohort().getModel(TestFleet.CANDIDATE_ID).getRobotCount(RobotGauge.SILENT))
                        .as("silent robots at second %d", second)
                        .isEqualTo(1);
            }
        }

        assertThat(countEvents(BuiltInMetrics.SILENCE)).isEqualTo(1);
    }

    @Test
    void scoresRemainingReportsOfPartlyScoredSummary() {
        List<HealthReport> reports = List.of(createReport(0, 0), createReport(0, 1));

        partition.applyReports(createBlock(1, reports.subList(0, 1), 12_000));
        partition.applySummaries(1, createSummary(1, reports));
        partition.applyReports(createBlock(2, reports.subList(1, 2), 11_000));

        assertThat(countEvents(TestFleet.COLLISION.getId())).isEqualTo(1);
    }

    /** The second later boot moves it to the archive. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void scoresEarlierBootThatDeliveredOnlyItsRestartSignal(int laterBootCount) {
        SummaryRow.Builder signal = TestFleet.createSummaryFrame(CANARY, 1, 0);
        signal.getSummariesBuilder(0).clearIntervalMillis().clearWorkingMillis().setUncleanRestart(true);
        partition.applySummaries(1, signal);
        for (int bootId = 10 - laterBootCount; bootId <= 9; bootId++) {
            partition.applySummaries(
                    1, TestFleet.createSummaryFrame(CANARY, 1, 0).setBootId(bootId));
        }

        partition.applyReports(createBlock(1, List.of(createReport(0, 1)), 0).setBootId(9));

        assertThat(countEvents(TestFleet.COLLISION.getId())).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"true, false, 0, 1", "false, true, 0, 1", "false, false, 0, 1", "false, false, 1000, 0"})
    void scoresEarlierBootUnlessASummaryWithoutReportsHadEvidence(
            boolean stopped, boolean crashed, int laterWorkingMillis, int expectedCount) {
        SummaryRow.Builder signal = TestFleet.createSummaryFrame(CANARY, 1, 0);
        signal.getSummariesBuilder(0)
                .clearIntervalMillis()
                .clearWorkingMillis()
                .setStopped(stopped)
                .setCrashed(crashed);
        SummaryRow.Builder later = TestFleet.createSummaryFrame(CANARY, 2, 0);
        later.getSummariesBuilder(0).setWorkingMillis(laterWorkingMillis);
        partition.applySummaries(
                1, signal, later, TestFleet.createSummaryFrame(CANARY, 1, 0).setBootId(9));

        partition.applyReports(createBlock(1, List.of(createReport(0, 1)), 0).setBootId(9));

        assertThat(countEvents(TestFleet.COLLISION.getId())).isEqualTo(expectedCount);
    }

    @Test
    void criticalEventOfAnEarlierBootIsNotDatedBeforeItsLastContact() {
        partition.clockMillis = 7_200_000;
        partition.applySummaries(1, createSummary(1, List.of(createReport(0, 0))));
        partition.clockMillis += 120_000;

        partition.applyReports(
                createBlock(2, List.of(createReport(0, 1)), 3_600_000).setBootId(9));

        assertThat(partition.stateMachine.getQueries().createCountUpdate(0).toString())
                .contains("last_event_millis: 7200000");
    }

    @Test
    void countsNamedCompletionsAndAttemptsWithTheirWorkingTime() {
        List<HealthReport> reports = Collections.nCopies(
                22,
                createReport(0, 0)
                        .withReadings(List.of(
                                MetricReading.ofCount("parcels", 2),
                                MetricReading.ofCount("grasp_attempts", 3),
                                MetricReading.ofCount("cycle_time", 4))));
        partition.applySummaries(1, createSummary(1, reports.subList(0, 1)));

        partition.applyReports(createBlock(2, reports, 20_000));

        MetricSums sums = getCohort().getSums();
        assertThat(sums.getNumerator(PARCELS_ID)).isEqualTo(2 * 23);
        assertThat(sums.getDenominator(PARCELS_ID)).isBetween(22.0, 23.0);
        assertThat(sums.getDenominator(GRASP_ID)).isEqualTo(3 * 23);
        assertThat(sums.getNumerator(TestFleet.CYCLE_TIME.getId()) / sums.getDenominator(TestFleet.CYCLE_TIME.getId()))
                .isEqualTo(4);
    }

    private CohortCounts getCohort() {
        return partition.readGateCounts().getCohort(TestFleet.CANARY_COHORT_ID);
    }

    private long countEvents(int metricId) {
        return getCohort().getModel(TestFleet.CANDIDATE_ID).getTotalCount(metricId);
    }

    private static HealthReport createReport(int takeoverCount, int collisionCount) {
        return new HealthReport(1000, true, 0, 0, takeoverCount, 0, 0)
                .withReadings(List.of(MetricReading.ofCount("collision_count", collisionCount)));
    }

    private static ReportRow.Builder createBlock(int firstSequence, List<HealthReport> reports, int ageMillis) {
        MetricNames names = MetricNames.EMPTY.withNamesOf(reports.get(0));
        ReportRow.Builder row = TestFleet.createReportFrame(CANARY, firstSequence, reports.size());
        row.getBlockBuilder()
                .setModelId(TestFleet.CANDIDATE_ID)
                .setScorable(true)
                .setAgeMillis(ageMillis)
                .setMetricNames(names.encoded())
                .setReports(ReportCodec.encode(reports, names));
        return row;
    }

    private static SummaryRow.Builder createSummary(int firstSequence, List<HealthReport> reports) {
        SummaryRow.Builder row = TestFleet.createSummaryFrame(
                CANARY,
                firstSequence,
                reports.stream().mapToInt(HealthReport::takeoverCount).sum());
        MetricSummaryWriter writer = new MetricSummaryWriter(new Random(1));
        reports.forEach(writer::addReadings);
        writer.drainInto(
                row.getSummariesBuilder(0).setFirstReportSequence(firstSequence).setReportCount(reports.size()));
        return row;
    }
}
