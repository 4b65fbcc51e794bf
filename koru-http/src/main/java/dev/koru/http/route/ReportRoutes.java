package dev.koru.http.route;

import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.report.ReportApi;

/** Connects the {@link ReportEndpoints} to the {@link ReportApi}. */
final class ReportRoutes {
    private ReportRoutes() {}

    static void bindEndpoints(EndpointRouter router, ReportApi reports, UploadHandlers uploads) {
        router.bind(ReportEndpoints.QUERY_REPORTS, call -> reports.queryReports(call.request()));
        router.bind(ReportEndpoints.SUM_REPORTS, call -> reports.sumReports(call.request()));

        router.bind(ReportEndpoints.POST_INCIDENTS, call -> reports.postIncidents(call.context(), call.request()));
        router.bind(
                ReportEndpoints.PREVIEW_INCIDENTS, call -> reports.previewIncidents(call.context(), call.request()));
        router.bind(ReportEndpoints.SPLIT_PARTITIONS, call -> reports.splitPartitions(call.context(), call.request()));
        router.bind(ReportEndpoints.GET_TOTALS, call -> reports.getTotals(call.request()));
        router.bind(ReportEndpoints.IMPORT_HISTORY, uploads::importHistory);
    }
}
