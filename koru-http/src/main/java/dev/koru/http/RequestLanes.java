package dev.koru.http;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.ErrorResponse;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.json.Json;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.pathmap.PathSpec;
import org.eclipse.jetty.http.pathmap.UriTemplatePathSpec;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.EagerContentHandler;
import org.eclipse.jetty.server.handler.QoSHandler;
import org.eclipse.jetty.util.Callback;

/**
 * Decides when a request gets a thread. Each lane has its own share of the pool, so no number of slow or stalled
 * requests in one lane delays another. A request waits without a thread, first for its body and then for its lane.
 */
final class RequestLanes {
    /** A body of up to this size, or of any size for a revert, has arrived completely before its request gets a thread. */
    private static final int BUFFERED_BODY_BYTES = 16 * 1024;

    private static final int MAX_WAITING_REQUEST_COUNT = 1024;
    private static final Duration MAX_WAIT = Duration.ofSeconds(3);

    private enum Lane {
        REVERTS(24),
        OTHER_MUTATIONS(32),
        READS(32),
        EXPORTS(8),
        /** Health checks, metrics, the dashboard's files and certificate renewals. */
        ANONYMOUS(16);

        private final int threadCount;

        Lane(int threadCount) {
            this.threadCount = threadCount;
        }
    }

    private final Map<PathSpec, Lane> lanesByPath = new LinkedHashMap<>();

    RequestLanes(List<Endpoint<?, ?>> endpoints) {
        for (Endpoint<?, ?> endpoint : endpoints) {
            PathSpec path = new UriTemplatePathSpec(endpoint.path());
            if (endpoint.role() == null) {
                lanesByPath.put(path, Lane.ANONYMOUS);
            } else if (endpoint.kind() == Endpoint.Kind.REVERT) {
                lanesByPath.put(path, Lane.REVERTS);
            } else if (endpoint.kind() == Endpoint.Kind.EXPORT) {
                lanesByPath.put(path, Lane.EXPORTS);
            }
        }
    }

    static int countThreads() {
        return Stream.of(Lane.values()).mapToInt(lane -> lane.threadCount).sum();
    }

    /** Returns a chain of handlers that ends with {@code evictor}. */
    Handler.Singleton wrapHandler(ConnectionEvictor evictor) {
        Handler.Singleton chain = evictor;
        for (Lane lane : Lane.values()) {
            chain = createLimiter(lane, chain);
        }
        chain = createBodyLoader(BUFFERED_BODY_BYTES, request -> !isLargeRevert(request), chain);
        chain = createBodyLoader(Endpoint.Kind.REVERT.getMaxBodyBytes(), this::isLargeRevert, chain);
        return new Handler.Wrapper(chain) {
            @Override
            public boolean handle(Request request, Response response, Callback callback) throws Exception {
                if (isLargeRevert(request)) {
                    evictor.trackLargeBody(request);
                }
                return super.handle(request, response, callback);
            }
        };
    }

    /** A chunked body can have any size. */
    private boolean isLargeRevert(Request request) {
        return (request.getLength() > BUFFERED_BODY_BYTES
                        || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING))
                && selectLane(request) == Lane.REVERTS;
    }

    /** Loads one byte more than {@code maxBytes}, so that a reader detects a longer body without blocking. */
    @SuppressWarnings("unchecked") // Jetty's include method has generic variable arguments.
    private static Handler.Singleton createBodyLoader(long maxBytes, Predicate<Request> condition, Handler next) {
        EagerContentHandler loader = new EagerContentHandler(
                next, new EagerContentHandler.RetainedContentLoaderFactory(maxBytes + 1, 0, false));
        loader.include(condition);
        return loader;
    }

    @SuppressWarnings("unchecked") // Jetty's include method has generic variable arguments.
    private QoSHandler createLimiter(Lane lane, Handler next) {
        QoSHandler limiter = new QoSHandler(next) {
            @Override
            protected void reject(Request request, Response response, Callback callback, int status) {
                ApiException failure = new ApiException(
                        ErrorCode.UNAVAILABLE, "the server has too many concurrent requests of this kind");
                response.setStatus(failure.code().httpStatus());
                response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
                response.write(true, ByteBuffer.wrap(Json.encode(ErrorResponse.of(failure))), callback);
            }

            @Override
            protected void expireSuspended(Request request, Response response, Callback callback) {
                reject(request, response, callback, getRejectStatusCode());
            }
        };
        limiter.setMaxRequestCount(lane.threadCount);
        limiter.setMaxSuspendedRequestCount(MAX_WAITING_REQUEST_COUNT);
        limiter.setMaxSuspend(MAX_WAIT);
        limiter.include((Request request) -> selectLane(request) == lane);
        return limiter;
    }

    private Lane selectLane(Request request) {
        String path = request.getHttpURI().getCanonicalPath();
        if (!path.startsWith("/v1/")) {
            return Lane.ANONYMOUS;
        }

        return lanesByPath.entrySet().stream()
                .filter(entry -> entry.getKey().matches(path))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(request.getMethod().equals("POST") ? Lane.OTHER_MUTATIONS : Lane.READS);
    }
}
