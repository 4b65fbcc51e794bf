package dev.koru.http;

import dev.koru.api.ControllerApi;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.http.oidc.JwtAuthenticator;
import dev.koru.http.route.ApiRoutes;
import dev.koru.http.route.Authorizer;
import dev.koru.http.route.ErrorResponses;
import dev.koru.http.route.HealthRoutes;
import dev.koru.http.webhook.WebhookDispatcher;
import dev.koru.security.ApiCertificates;
import dev.koru.security.TrustRoots;
import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/**
 * The HTTPS server of a node. Every node serves health, readiness and metrics; a controller also serves the API
 * and the dashboard, and delivers webhooks. Requests run on the server's own threads.
 */
public final class ApiServer implements AutoCloseable {
    /** Threads for accepting, TLS handshakes and parsing, which never block on a client. */
    private static final int IO_THREAD_COUNT = 24;

    /** A JWT with 200 groups exceeds the default of 8 KiB. */
    private static final int MAX_HEADER_BYTES = 16 * 1024;

    private static final int MIN_THREAD_COUNT = 4;
    private static final int STOP_TIMEOUT_SECONDS = 30;

    private final Javalin javalin;
    private final @Nullable WebhookDispatcher webhooks;
    private final @Nullable Authorizer authorizer;

    private ApiServer(Javalin javalin, @Nullable WebhookDispatcher webhooks, @Nullable Authorizer authorizer) {
        this.authorizer = authorizer;
        this.javalin = javalin;
        this.webhooks = webhooks;
    }

    /**
     * Binds the port and starts serving.
     *
     * @param controller absent on a node without the controller role
     * @param port 0 selects a free port
     * @param readiness called on a request thread; must not block
     * @param catchUp likewise, for {@code /startupz}
     */
    public static ApiServer start(
            @Nullable ControllerApi controller,
            String host,
            int port,
            Supplier<ApiCertificates> certificates,
            Supplier<TrustRoots> trustRoots,
            PrometheusMeterRegistry registry,
            BooleanSupplier readiness,
            BooleanSupplier catchUp) {
        Gauge.builder(
                        "koru.api.certificate.expiry.timestamp.seconds",
                        () -> certificates.get().getFirstExpiry().getEpochSecond())
                .description("When the first of the API's certificates expires")
                .register(registry);
        Authorizer authorizer = controller == null
                ? null
                : new Authorizer(controller.access(), new JwtAuthenticator(controller.access()));
        Function<Context, String> metrics = createScraper(controller, authorizer, registry);
        WebhookDispatcher webhooks = controller == null ? null : new WebhookDispatcher(controller, registry);
        Javalin javalin = Javalin.start(config -> {
            ConnectionEvictor evictor = new ConnectionEvictor();
            configureServer(config, new TlsConnectorFactory(host, port, certificates, evictor));
            ErrorResponses.register(config.routes);
            HealthRoutes.register(config.routes, metrics, readiness, catchUp);
            List<Endpoint<?, ?>> endpoints = List.of();
            if (controller != null && authorizer != null && webhooks != null) {
                config.staticFiles.add("/dashboard");

                endpoints = ApiRoutes.register(
                        config.routes, controller, authorizer, webhooks, new LeaderTransports(trustRoots), registry);
            }
            RequestLanes lanes = new RequestLanes(endpoints);
            config.jetty.modifyServer(server -> server.insertHandler(lanes.wrapHandler(evictor)));
        });
        if (webhooks != null) {
            webhooks.start();
        }
        if (authorizer != null) {
            authorizer.jwts().start();
        }
        return new ApiServer(javalin, webhooks, authorizer);
    }

    private static Function<Context, String> createScraper(
            @Nullable ControllerApi controller, @Nullable Authorizer authorizer, PrometheusMeterRegistry registry) {
        if (controller == null || authorizer == null) {
            return context -> registry.scrape();
        }
        RolloutMetrics metrics = new RolloutMetrics(controller, registry);
        return context -> metrics.scrapeMetrics(authorizer.isViewer(context));
    }

    private static void configureServer(JavalinConfig config, TlsConnectorFactory connectorFactory) {
        config.startup.showJavalinBanner = false;
        config.startup.showOldJavalinVersionWarning = false;
        config.startup.startupWatcherEnabled = false;
        QueuedThreadPool threadPool =
                new QueuedThreadPool(RequestLanes.countThreads() + IO_THREAD_COUNT, MIN_THREAD_COUNT);
        threadPool.setName("http");
        config.jetty.threadPool = threadPool;
        config.jetty.modifyHttpConfiguration(http -> http.setRequestHeaderSize(MAX_HEADER_BYTES));
        config.jetty.addConnector(connectorFactory::createConnector);
        config.routes.before(
                context -> context.header("Cache-Control", "no-store")
                        .header("X-Content-Type-Options", "nosniff")
                        .header(
                                "Content-Security-Policy",
                                "default-src 'self'; connect-src https:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"));
    }

    public int getPort() {
        return javalin.port();
    }

    @Override
    public void close() {
        if (webhooks != null) {
            webhooks.close();
        }
        if (authorizer != null) {
            authorizer.jwts().close();
        }
        // Jetty's selector can deadlock when it closes a connection whose response is being sent.
        CompletableFuture.runAsync(javalin::stop, task -> new Thread(task, "http-stop").start())
                .completeOnTimeout(null, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
    }
}
