package dev.koru.api.report;

import dev.koru.api.MutationContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Report operations. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface ReportApi {
    /** Sums the stored raw reports. Fails if a partition is unavailable, and never returns a partial sum. */
    CompletableFuture<ReportTotals> getTotals(TotalsQuery query);

    CompletableFuture<ReportPage> queryReports(ReportQuery query);

    /** Like {@link #queryReports}, but a page covers a whole segment, whatever the limit. */
    CompletableFuture<HourlySumPage> sumReports(ReportQuery query);

    /** Counts each incident whose idempotency key is new. After a failure, repeat the whole call. */
    CompletableFuture<IncidentSummary> postIncidents(MutationContext context, IncidentBatch batch);

    /** Makes the checks of {@link #postIncidents} and returns what it would count, without any effect. */
    CompletableFuture<IncidentSummary> previewIncidents(MutationContext context, IncidentBatch batch);

    /** Completes once every partition serves its sites. */
    CompletableFuture<SplitRequest> splitPartitions(MutationContext context, SplitRequest request);

    /** Replaces the imported history of the cohorts that {@code rows} name, atomically for each cohort. */
    CompletableFuture<HistorySummary> importHistory(MutationContext context, List<HistoryRow> rows);
}
