package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.consensus.LogPosition;
import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CohortDay;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.segment.ReportFilter;
import dev.koru.ingest.segment.SegmentReader;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.StoredReport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Opens bytes that commit 1197fe1 wrote for {@link TestFleet}. Robot 0 has the reports 1 to 2000 in the segment, 2011 to
 * 2020 in the snapshot and 2016 to 2025 in the log, and 31 summaries. Robot 11 has 10 reports in the snapshot. The log
 * also has a malformed batch, a history import for cohort 7, and a configuration with a plan of that release's gate.
 */
class FirstReleaseDataTest {
    private final TestPartition partition = new TestPartition();

    @BeforeEach
    void openSnapshotAndLog() throws IOException {
        partition
                .stateMachine
                .readSnapshot(new LogPosition(1, 1, 1), openResource("snapshot"))
                .run();
        for (ByteArrayInputStream entries = openResource("entries"); entries.available() > 0; ) {
            partition.applyEntry(PartitionEntry.parseDelimitedFrom(entries).toBuilder());
        }
        partition.restartFromSnapshot();
    }

    @Test
    void keepsEveryReport() throws IOException {
        List<StoredReport> reports = partition.readReports();
        new SegmentReader(openResource("segment").readAllBytes(), ReportFilter.ALL, 0).forEachRemaining(reports::add);

        assertThat(partition.getCounts().getReportCount()).isEqualTo(2025);
        assertThat(partition.catalog.findSegment(0)).isPresent();
        assertThat(reports)
                .hasSize(2025)
                .allMatch(report -> report.getPickAttemptCount()
                        == TestFleet.createReport(report.getSequence()).pickAttemptCount());
    }

    @Test
    void keepsDeduplicationState() {
        assertThat(partition
                        .applyReports(TestFleet.createReportFrame(0, 1, 2030))
                        .acceptedCount())
                .isEqualTo(15);
        assertThat(partition
                        .applySummaries(
                                1, TestFleet.createSummaryFrame(0, 31, 1), TestFleet.createSummaryFrame(0, 32, 1))
                        .acceptedCount())
                .isEqualTo(1);
    }

    @Test
    void keepsHistory() {
        FleetHistory history =
                partition.stateMachine.getQueries().captureHistory().get();

        assertThat(history.getCohortCount()).isEqualTo(TestFleet.COHORT_COUNT);
        assertThat(history.getDays(7))
                .extracting(CohortDay::getPickAttemptCount)
                .containsExactly(4000L);
        // 100 imported takeovers, one in the snapshot and one in the log.
        assertThat(history.getDays(0).stream()
                        .mapToLong(day -> day.getEventCounts(BuiltInMetrics.TAKEOVER))
                        .sum())
                .isEqualTo(102);
    }

    private static ByteArrayInputStream openResource(String name) throws IOException {
        try (InputStream input = FirstReleaseDataTest.class.getResourceAsStream("level-1/" + name)) {
            return new ByteArrayInputStream(input.readAllBytes());
        }
    }
}
