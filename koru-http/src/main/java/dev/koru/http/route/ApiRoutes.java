package dev.koru.http.route;

import dev.koru.api.ControllerApi;
import dev.koru.api.client.HttpsTransport;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.json.Json;
import dev.koru.http.openapi.OpenApiDocument;
import dev.koru.http.webhook.WebhookDispatcher;
import io.javalin.config.RoutesConfig;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Supplier;

/** Connects the endpoints of every resource to the {@link ControllerApi}. */
public final class ApiRoutes {
    private ApiRoutes() {}

    /** Registers the API and returns its endpoints. A follower forwards requests through {@code leaderTransport}. */
    public static List<Endpoint<?, ?>> register(
            RoutesConfig routes,
            ControllerApi controller,
            Authorizer authorizer,
            WebhookDispatcher webhooks,
            Supplier<HttpsTransport> leaderTransport,
            MeterRegistry registry) {
        RunningRequests runningRequests = new RunningRequests();
        EndpointRouter router = new EndpointRouter(routes, authorizer, leaderTransport, registry, runningRequests);
        router.bind(
                ClusterEndpoints.GET_REQUEST_STATE,
                call -> runningRequests.fetchState(call.request().idempotencyKey(), controller.cluster()));
        UploadHandlers uploads = new UploadHandlers(controller);
        FleetRoutes.bindEndpoints(router, controller.fleet(), uploads);
        ModelRoutes.bindEndpoints(router, controller, uploads);
        RolloutRoutes.bindEndpoints(router, controller.rollouts());
        ReportRoutes.bindEndpoints(router, controller.reports(), uploads);
        MetricRoutes.bindEndpoints(router, controller.metrics());
        RobotRoutes.bindEndpoints(router, controller.robots(), controller.holds(), controller.pins());
        ClusterRoutes.bindEndpoints(router, controller.cluster());
        AccessRoutes.bindEndpoints(router, authorizer, controller.enrollment());
        PolicyRoutes.bindEndpoints(router, controller.policy());
        TrustRoutes.bindEndpoints(router, controller.trust());
        WebhookRoutes.bindEndpoints(router, controller.webhooks(), webhooks);
        routes.get(
                "/openapi.json",
                context -> context.contentType("application/json")
                        .result(Json.encode(OpenApiDocument.generate(router.listEndpoints()))));
        return router.listEndpoints();
    }
}
