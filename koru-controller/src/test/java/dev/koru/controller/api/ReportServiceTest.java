package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.koru.api.ErrorCode;
import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.cluster.Settings;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.report.Incident;
import dev.koru.api.report.IncidentBatch;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.TotalsQuery;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.wire.IncidentContext;
import dev.koru.protocol.wire.IncidentReceipt;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.StoredReportPage;
import dev.koru.testkit.Simulation;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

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

    @Test
    void historyOfTheComingHoursIsRefused() {
        Instant startTime = Simulation.START_TIME.plusSeconds(20 * 3600);
        HistoryRow row =
                new HistoryRow("site-0", "rev-0", "pick", startTime, 3600, 3600, new EventCounts(1, 0, 0, 0, 0));

        assertFails(
                ErrorCode.INVALID,
                "is in the future",
                () -> cluster.mutate((api, context) -> api.reports().importHistory(context, List.of(row))));
    }

    @Test
    void noQueryOmitsAPartitionThatTheTopologyLacks() {
        cluster.getEdge().setQueryHandler(request -> IngestResponse.newBuilder().setPartitionCount(2));

        assertFails(ErrorCode.UNAVAILABLE, "cluster split --partitions 2", () -> queryReports(ALL_REPORTS));
        assertFails(
                ErrorCode.UNAVAILABLE,
                "cluster split --partitions 2",
                () -> cluster.call(api -> api.reports().sumReports(ALL_REPORTS)));
        assertFails(
                ErrorCode.UNAVAILABLE,
                "cluster split --partitions 2",
                () -> cluster.call(api -> api.reports().getTotals(new TotalsQuery(null, false))));
    }

    @Test
    void settingTheRetentionRecordsItsGeneration() {
        cluster.mutate((api, context) ->
                api.cluster().changeSettings(context, new Settings(null, null, null, 30, List.of(), null, null)));

        assertThat(cluster.awaitView().settings().getRetentionGeneration()).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"STATUS_OVERLOADED", "STATUS_INVALID"})
    void failureAfterAPostingWasSentIsNoRefusal(IngestResponse.Status status) {
        answerPostings(status);

        assertFails(ErrorCode.OUTCOME_UNKNOWN, "same idempotency keys", this::postIncident);
    }

    @Test
    void postedIncidentsAreAudited() {
        answerPostings(IngestResponse.Status.STATUS_OK);

        postIncident();

        assertThat(cluster.callForList(api -> api.access().listAuditEntries(new AuditQuery(0, null))))
                .extracting(AuditEntry::actor, AuditEntry::action, AuditEntry::detail)
                .contains(tuple("admin", "incidents.post", "1 of takeover"));
    }

    private void answerPostings(IngestResponse.Status status) {
        cluster.getEdge()
                .setQueryHandler(request -> request.hasIncidentPosting()
                        ? IngestResponse.newBuilder().setStatus(status)
                        : IngestResponse.newBuilder()
                                .setIncidentReceipt(IncidentReceipt.newBuilder()
                                        .addContexts(IncidentContext.getDefaultInstance())));
    }

    private void postIncident() {
        String robotId = cluster.awaitView().fleet().getRobotNames(0);
        Incident incident = new Incident(robotId, "takeover", Simulation.START_TIME, "key");
        cluster.mutate((api, context) -> api.reports().postIncidents(context, new IncidentBatch(List.of(incident))));
    }

    private ReportPage queryReports(ReportQuery query) {
        return cluster.call(api -> api.reports().queryReports(query));
    }
}
