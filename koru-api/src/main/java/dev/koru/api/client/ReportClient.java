package dev.koru.api.client;

import dev.koru.api.csv.HistoryCsv;
import dev.koru.api.endpoint.NoParameters;
import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.report.HistorySummary;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.TotalsQuery;
import java.util.List;

/** Shorthands for frequent calls of {@link ReportEndpoints}. */
public record ReportClient(KoruClient client) {
    public HistorySummary importHistory(List<HistoryRow> rows) {
        return client.upload(
                ReportEndpoints.IMPORT_HISTORY, new NoParameters(), RequestBody.ofBytes(HistoryCsv.format(rows)));
    }

    public ReportTotals getTotals(TotalsQuery query) {
        return client.call(ReportEndpoints.GET_TOTALS, query);
    }
}
