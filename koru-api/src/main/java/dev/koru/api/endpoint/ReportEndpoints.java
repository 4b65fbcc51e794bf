package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.ADMIN;
import static dev.koru.api.access.Role.OPERATOR;
import static dev.koru.api.access.Role.VIEWER;
import static dev.koru.api.endpoint.Endpoint.Kind.CSV_UPLOAD;
import static dev.koru.api.endpoint.Endpoint.Kind.EXPORT;
import static dev.koru.api.endpoint.Endpoint.Kind.SLOW_ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.SLOW_READ;

import dev.koru.api.report.HistorySummary;
import dev.koru.api.report.HourlySumPage;
import dev.koru.api.report.IncidentBatch;
import dev.koru.api.report.IncidentSummary;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.SplitRequest;
import dev.koru.api.report.TotalsQuery;

/** The endpoints of reports and history. */
public final class ReportEndpoints {
    public static final Endpoint<ReportQuery, ReportPage> QUERY_REPORTS =
            Endpoint.of(EXPORT, "/reports", VIEWER, ReportQuery.class, ReportPage.class, "Get a page of reports");
    public static final Endpoint<TotalsQuery, ReportTotals> GET_TOTALS = Endpoint.of(
            SLOW_READ, "/reports/totals", VIEWER, TotalsQuery.class, ReportTotals.class, "Get report totals");
    public static final Endpoint<NoParameters, HistorySummary> IMPORT_HISTORY = Endpoint.of(
            CSV_UPLOAD, "/history", OPERATOR, NoParameters.class, HistorySummary.class, "Import baseline history");

    public static final Endpoint<ReportQuery, HourlySumPage> SUM_REPORTS = Endpoint.of(
            EXPORT,
            "/reports/hourly",
            VIEWER,
            ReportQuery.class,
            HourlySumPage.class,
            "Get a page of report sums by cohort and hour");
    public static final Endpoint<IncidentBatch, IncidentSummary> POST_INCIDENTS = Endpoint.of(
            SLOW_ACTION,
            "/incidents",
            OPERATOR,
            IncidentBatch.class,
            IncidentSummary.class,
            "Post incidents that robots do not report");
    public static final Endpoint<IncidentBatch, IncidentSummary> PREVIEW_INCIDENTS = Endpoint.of(
            SLOW_ACTION,
            "/incidents/preview",
            OPERATOR,
            IncidentBatch.class,
            IncidentSummary.class,
            "Check incidents without counting them");

    public static final Endpoint<SplitRequest, SplitRequest> SPLIT_PARTITIONS = Endpoint.of(
            SLOW_ACTION,
            "/partitions/split",
            ADMIN,
            SplitRequest.class,
            SplitRequest.class,
            "Double the number of ingest partitions");

    private ReportEndpoints() {}
}
