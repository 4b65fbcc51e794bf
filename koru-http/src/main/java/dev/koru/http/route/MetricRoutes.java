package dev.koru.http.route;

import dev.koru.api.endpoint.MetricEndpoints;
import dev.koru.api.metric.MetricApi;

/** Connects the {@link MetricEndpoints} to the {@link MetricApi}. */
final class MetricRoutes {
    private MetricRoutes() {}

    static void bindEndpoints(EndpointRouter router, MetricApi metrics) {
        router.bind(MetricEndpoints.LIST_METRICS, call -> metrics.listMetrics());
        router.bind(MetricEndpoints.DEFINE_METRIC, call -> metrics.defineMetric(call.context(), call.request()));
        router.bind(MetricEndpoints.DELETE_METRIC, call -> metrics.deleteMetric(call.context(), call.name()));
    }
}
