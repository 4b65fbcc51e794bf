package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.api.ErrorCode;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.TotalsQuery;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.StoredReportPage;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportServiceTest {
    private static final ReportQuery ALL_REPORTS = new ReportQuery(null, null, null, null, false, null, 0);

    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void totalsCoverEveryPageOfRobots() {
        cluster.getEdge().setQueryHandler(request -> {
            int robotId = request.getTotalsQuery().getStartRobotId();
            PartitionTotals.Builder page = PartitionTotals.newBuilder()
                    .addRobots(PartitionTotals.Robot.newBuilder()
                            .setRobotName("robot-" + robotId)
                            .setCounts(
                                    ReportCounts.newBuilder().setReportCount(10).setLateReportCount(robotId)));
            return IngestResponse.newBuilder().setTotals(robotId < 2 ? page.setNextRobotId(robotId + 1) : page);
        });

        ReportTotals totals = cluster.call(api -> api.reports().getTotals(new TotalsQuery(null, true)));

        assertThat(totals)
                .extracting(ReportTotals::reportCount, ReportTotals::lateReportCount)
                .containsExactly(30L, 3L);
        assertThat(totals.robots()).hasSize(3);
    }

    @Test
    void cursorCarriesThePageTokenOfThePartition() {
        ByteString token = ByteString.copyFromUtf8("token");
        cluster.getEdge()
                .setQueryHandler(request -> IngestResponse.newBuilder()
                        .setReportPage(StoredReportPage.newBuilder()
                                .setNextPageToken(
                                        request.getReportQuery().getPageToken().equals(token)
                                                ? ByteString.EMPTY
                                                : token)
                                .build()
                                .toByteString()));

        String cursor = queryReports(ALL_REPORTS).nextCursor();

        assertThat(cursor).isNotNull();
        assertThat(queryReports(ALL_REPORTS.withCursor(cursor)).nextCursor()).isNull();
        assertFails(ErrorCode.INVALID, "cursor", () -> queryReports(ALL_REPORTS.withCursor("7-")));
        assertFails(ErrorCode.INVALID, "cursor", () -> queryReports(ALL_REPORTS.withCursor("text")));
    }

    @Test
    void lostSegmentsAreNeverSkippedSilently() {
        cluster.getEdge()
                .setQueryHandler(request -> IngestResponse.newBuilder()
                        .setReportPage(StoredReportPage.newBuilder()
                                .setLostSegmentCount(2)
                                .build()
                                .toByteString()));

        assertFails(ErrorCode.CONFLICT, "2 report segments", () -> queryReports(ALL_REPORTS));
    }

    @Test
    void historyOfUnknownCohortIsRefused() {
        HistoryRow row =
                new HistoryRow("site-0", "rev-0", "weld", Instant.EPOCH, 3600, 3600, new EventCounts(1, 0, 0, 0, 0));

        assertFails(
                ErrorCode.INVALID,
                "history row 1: cohort 'site-0/rev-0/weld'",
                () -> cluster.mutate((api, context) -> api.reports().importHistory(context, List.of(row))));
    }

    @ParameterizedTest
    @CsvSource({"2072-01-01T00:00:00Z, row 3: start_time 2072", "2021-01-01T00:00:00Z, later than 2 of the 3 rows"})
    void oneMisdatedRowDoesNotDisplaceTheHistory(Instant misdatedTime, String expectedMessage) {
        List<HistoryRow> rows = Stream.of(Instant.EPOCH, Instant.EPOCH.plusSeconds(3600), misdatedTime)
                .map(time ->
                        new HistoryRow("site-0", "rev-0", "pick", time, 3600, 3600, new EventCounts(1, 0, 0, 0, 0)))
                .toList();

        assertFails(
                ErrorCode.INVALID,
                expectedMessage,
                () -> cluster.mutate((api, context) -> api.reports().importHistory(context, rows)));
    }

    private ReportPage queryReports(ReportQuery query) {
        return cluster.call(api -> api.reports().queryReports(query));
    }
}
