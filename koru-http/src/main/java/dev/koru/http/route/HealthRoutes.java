package dev.koru.http.route;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpStatus;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The routes that every node serves, without a token. */
public final class HealthRoutes {
    private HealthRoutes() {}

    public static void register(
            RoutesConfig routes,
            Function<Context, String> metrics,
            BooleanSupplier readiness,
            BooleanSupplier catchUp) {
        // Without a handler of its own, HEAD gets 200 whatever the check says.
        for (HandlerType method : List.of(HandlerType.GET, HandlerType.HEAD)) {
            routes.addHttpHandler(method, "/healthz", context -> context.result("ok\n"));
            routes.addHttpHandler(method, "/readyz", context -> sendCheck(context, readiness.getAsBoolean(), "ready"));
            routes.addHttpHandler(
                    method, "/startupz", context -> sendCheck(context, catchUp.getAsBoolean(), "caught up"));
        }
        routes.get(
                "/metrics",
                context -> context.contentType("text/plain; version=0.0.4; charset=utf-8")
                        .result(metrics.apply(context)));
    }

    private static void sendCheck(Context context, boolean passed, String condition) {
        context.status(passed ? HttpStatus.OK : HttpStatus.SERVICE_UNAVAILABLE)
                .result((passed ? "" : "not ") + condition + "\n");
    }
}
