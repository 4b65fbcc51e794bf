package dev.koru.http.route;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.client.ApiRequest;
import dev.koru.api.client.HttpsTransport;
import dev.koru.api.client.RequestBody;
import dev.koru.api.endpoint.ApiHeaders;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.endpoint.ItemList;
import dev.koru.api.json.Json;
import dev.koru.http.ControllerCalls;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Binds endpoints to handlers. Every request passes through the same authorization, limits and encoding. */
final class EndpointRouter {
    /** Further slow requests are refused, so that threads remain for short ones. */
    private static final int MAX_SLOW_REQUEST_COUNT = 8;

    private final RoutesConfig routes;
    private final Authorizer authorizer;
    private final Supplier<HttpsTransport> leaderTransport;
    private final MeterRegistry registry;
    private final RunningRequests runningRequests;
    private final Semaphore slowRequestPermits = new Semaphore(MAX_SLOW_REQUEST_COUNT);
    private final ExportThrottle exportThrottle = new ExportThrottle();
    private final List<Endpoint<?, ?>> endpoints = new ArrayList<>();

    /** Executes a call on a request thread. */
    @FunctionalInterface
    interface Handler<Q, R> {
        CompletableFuture<R> handle(ApiCall<Q> call) throws IOException;
    }

    EndpointRouter(
            RoutesConfig routes,
            Authorizer authorizer,
            Supplier<HttpsTransport> leaderTransport,
            MeterRegistry registry,
            RunningRequests runningRequests) {
        this.routes = routes;
        this.authorizer = authorizer;
        this.leaderTransport = leaderTransport;
        this.registry = registry;
        this.runningRequests = runningRequests;
        // A dashboard fails over to other controllers. Any origin is safe, because no request carries a cookie.
        routes.before(
                "/v1/*",
                context -> context.header("Access-Control-Allow-Origin", "*")
                        .header("Access-Control-Expose-Headers", ApiHeaders.PROVISIONAL_REFUSAL));
        routes.options(
                "/v1/*",
                context -> context.header(
                                "Access-Control-Allow-Headers",
                                "Authorization, Content-Type, " + ApiHeaders.IDEMPOTENCY_KEY)
                        .header("Access-Control-Max-Age", "7200"));
    }

    <Q, R> void bind(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
        endpoints.add(endpoint);
        String method = endpoint.kind().getMethod();
        routes.addHttpHandler(HandlerType.findOrCreate(method), endpoint.path(), context -> {
            Timer.Sample sample = Timer.start(registry);
            String outcome = Json.formatEnum(ErrorCode.INTERNAL);
            Optional<String> slowRequestKey = Optional.ofNullable(context.header(ApiHeaders.IDEMPOTENCY_KEY))
                    .filter(key -> endpoint.kind().isSlow());
            slowRequestKey.ifPresent(runningRequests::addRequest);
            try {
                writeResponse(
                        context.contentType(endpoint.getResponseContentType()),
                        serveRequest(context, endpoint, handler));
                outcome = "success";
            } catch (ApiException e) {
                outcome = Json.formatEnum(e.code());
                throw e;
            } finally {
                slowRequestKey.ifPresent(runningRequests::removeRequest);
                sample.stop(registry.timer(
                        "koru.api.requests", "method", method, "path", endpoint.path(), "outcome", outcome));
            }
        });
    }

    <Q, T> void bindList(Endpoint<Q, ItemList<T>> endpoint, Handler<Q, List<T>> handler) {
        bind(endpoint, call -> handler.handle(call).thenApply(ItemList::new));
    }

    List<Endpoint<?, ?>> listEndpoints() {
        return List.copyOf(endpoints);
    }

    private <Q, R> Object serveRequest(Context context, Endpoint<Q, R> endpoint, Handler<Q, R> handler)
            throws IOException {
        InputStream body = RequestDecoder.openBody(context, endpoint.kind());
        TokenInfo caller = null;
        ApiCall<Q> call = null;
        boolean hasReadUpload = false;
        try {
            if (endpoint.role() != null) {
                caller = authorizer.authenticateCaller(context, endpoint::admitsRole);
                Authorizer.requireRole(caller, endpoint);
            }
            call = RequestDecoder.decodeCall(context, endpoint, caller, body);
            if (caller != null && endpoint.kind().isUpload()) {
                // A body can be read only once, so a follower must learn that it has to forward before it reads.
                ControllerCalls.awaitResult(authorizer.confirmCaller(caller));
                hasReadUpload = true;
            }
            return executeCall(endpoint, handler, call);
        } catch (ApiException e) {
            if (e.leaderUrl() != null && !hasReadUpload && context.header(ApiHeaders.NO_FORWARD) == null) {
                if (call == null) {
                    // A follower that does not know the token leaves authentication to the leader.
                    call = RequestDecoder.decodeCall(context, endpoint, null, body);
                }
                return forwardCall(context, endpoint, call, e.leaderUrl());
            }
            if (caller != null && endpoint.kind() != Endpoint.Kind.REVERT) {
                // A client that is still uploading would see a connection reset instead of this error.
                body.transferTo(OutputStream.nullOutputStream());
            }
            throw e;
        }
    }

    private <Q, R> Object executeCall(Endpoint<Q, R> endpoint, Handler<Q, R> handler, ApiCall<Q> call)
            throws IOException {
        if (endpoint.kind() == Endpoint.Kind.EXPORT) {
            return exportThrottle.encodePage(
                    () -> ControllerCalls.awaitResult(handler.handle(call), getTimeout(endpoint)));
        }
        int permitCount = endpoint.kind().isSlow() ? 1 : 0;
        if (!slowRequestPermits.tryAcquire(permitCount)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, MAX_SLOW_REQUEST_COUNT + " uploads, plans or queries are already running");
        }
        try {
            return ControllerCalls.awaitResult(handler.handle(call), getTimeout(endpoint));
        } finally {
            slowRequestPermits.release(permitCount);
        }
    }

    private <Q, R> byte[] forwardCall(Context context, Endpoint<Q, R> endpoint, ApiCall<Q> call, URI leaderUrl) {
        Endpoint<Q, R> target = endpoint.hasNameParameter() ? endpoint.forName(call.name()) : endpoint;
        return leaderTransport
                .get()
                .send(
                        leaderUrl,
                        ApiRequest.encode(
                                target.withRawResponse(),
                                call.request(),
                                endpoint.kind().isUpload()
                                        ? new RequestBody(context.req().getContentLengthLong(), call::body)
                                        : null,
                                Authorizer.findSecret(context),
                                call.idempotencyKey()),
                        getTimeout(endpoint));
    }

    private static Duration getTimeout(Endpoint<?, ?> endpoint) {
        return endpoint.kind().isSlow() ? ControllerCalls.SLOW_TIMEOUT : ControllerCalls.DEFAULT_TIMEOUT;
    }

    private static void writeResponse(Context context, Object response) throws IOException {
        if (response instanceof byte[] content) {
            context.result(content);
        } else if (response instanceof ExportThrottle.ChunkedOutput page) {
            page.writeTo(context.outputStream());
        } else {
            // Streamed, because a list of all robots can exceed 100 MB.
            Json.MAPPER
                    .writer()
                    .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                    .writeValue(context.outputStream(), response);
        }
    }
}
