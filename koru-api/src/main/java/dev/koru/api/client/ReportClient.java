package dev.koru.api.client;

import dev.koru.api.csv.HistoryCsv;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.endpoint.NoParameters;
import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.report.HistorySummary;
import dev.koru.api.report.HourlySum;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.StoredReport;
import dev.koru.api.report.TotalsQuery;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Shorthands for frequent calls of {@link ReportEndpoints}. */
public record ReportClient(KoruClient client) {
    public HistorySummary importHistory(List<HistoryRow> rows) {
        return client.upload(
                ReportEndpoints.IMPORT_HISTORY, new NoParameters(), RequestBody.ofBytes(HistoryCsv.format(rows)));
    }

    public ReportTotals getTotals(TotalsQuery query) {
        return client.call(ReportEndpoints.GET_TOTALS, query);
    }

    /** Returns the matching reports, fetching each page when the stream reaches it. */
    public Stream<List<StoredReport>> streamReportPages(ReportQuery query) {
        return streamPages(ReportEndpoints.QUERY_REPORTS, query, page -> Optional.ofNullable(page.nextCursor()))
                .map(ReportPage::reports);
    }

    /** Returns partial sums of the matching reports. A group can recur. */
    public Stream<HourlySum> streamHourlySums(ReportQuery query) {
        return streamPages(ReportEndpoints.SUM_REPORTS, query, page -> Optional.ofNullable(page.nextCursor()))
                .flatMap(page -> page.sums().stream());
    }

    private <P> Stream<P> streamPages(
            Endpoint<ReportQuery, P> endpoint, ReportQuery query, Function<P, Optional<String>> nextCursor) {
        return Stream.iterate(
                        Optional.of(client.call(endpoint, query)),
                        Optional::isPresent,
                        page -> page.flatMap(nextCursor).map(cursor -> client.call(endpoint, query.withCursor(cursor))))
                .map(Optional::orElseThrow);
    }
}
