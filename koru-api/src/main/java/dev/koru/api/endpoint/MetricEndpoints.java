package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.ADMIN;
import static dev.koru.api.access.Role.VIEWER;
import static dev.koru.api.endpoint.Endpoint.Kind.ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.SLOW_READ;

import dev.koru.api.metric.DeletedMetric;
import dev.koru.api.metric.MetricList;
import dev.koru.api.metric.MetricSpec;

/** The endpoints of metric definitions. A definition can loosen the gate, so only an admin may change one. */
public final class MetricEndpoints {
    public static final Endpoint<NoParameters, MetricList> LIST_METRICS = Endpoint.of(
            SLOW_READ,
            "/metrics",
            VIEWER,
            NoParameters.class,
            MetricList.class,
            "List metric definitions and undefined names");
    public static final Endpoint<MetricSpec, MetricSpec> DEFINE_METRIC =
            Endpoint.of(ACTION, "/metrics", ADMIN, MetricSpec.class, MetricSpec.class, "Define a metric");
    public static final Endpoint<NoParameters, DeletedMetric> DELETE_METRIC = Endpoint.of(
            ACTION,
            "/metrics/{name}/delete",
            ADMIN,
            NoParameters.class,
            DeletedMetric.class,
            "Delete a metric definition");

    private MetricEndpoints() {}
}
