package dev.koru.api.client;

import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.koru.api.ApiException;
import dev.koru.api.CountingInputStream;
import dev.koru.api.ErrorCode;
import dev.koru.api.ErrorResponse;
import dev.koru.api.cluster.RequestStateQuery;
import dev.koru.api.endpoint.ApiHeaders;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.json.Json;
import dev.koru.runtime.ProxySettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Duration;
import java.time.Instant;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request to one node. Blocking and thread-safe.
 *
 * <p>It uses {@link HttpsURLConnection} because its explicit connect step separates failures that had no effect from
 * failures with an unknown outcome. A {@link CallWatchdog} ends a call to a server that has stopped responding.
 */
public final class HttpsTransport {
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;

    private final SSLSocketFactory tls;
    private final EnvironmentProxySelector proxies;
    /** The factories that no call uses, the most recently used one first. */
    private final Map<Destination, Deque<DestinationSocketFactory>> idleFactories = new ConcurrentHashMap<>();

    @FunctionalInterface
    private interface ConnectionSource {
        HttpsURLConnection prepare() throws IOException;

        default HttpsURLConnection connect() throws IOException {
            HttpsURLConnection connection = prepare();
            connection.connect();
            return connection;
        }
    }

    public HttpsTransport(ServerTrust trust, ProxySettings proxySettings) {
        tls = trust.createTlsContext().getSocketFactory();
        proxies = new EnvironmentProxySelector(proxySettings);
    }

    /** Returns one destination for each address of {@code server}, or throws {@link ApiException}. */
    List<Destination> resolveDestinations(URI server) {
        if (proxies.findProxy(server).isPresent()) {
            return List.of(new Destination(server, null));
        }
        try {
            return Stream.of(InetAddress.getAllByName(server.getHost()))
                    .map(address -> new Destination(server, address))
                    .toList();
        } catch (UnknownHostException e) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, "cannot resolve the host of " + server + ": " + e.getMessage());
        }
    }

    /** Returns the decoded response, or throws {@link ApiException}. */
    public <R> R send(URI server, ApiRequest<R> request, Duration readTimeout) {
        return send(new Destination(server, null), request, readTimeout, CallWatchdog.SILENCE_TIMEOUT, () -> true);
    }

    /** Connects, and then sends the request only if {@code sendPermission} returns true. */
    <R> R send(
            Destination destination,
            ApiRequest<R> request,
            Duration readTimeout,
            Duration silenceTimeout,
            BooleanSupplier sendPermission) {
        return callWithSockets(destination, sockets -> {
            HttpsURLConnection connection = connectInTime(destination, sockets, request, readTimeout, silenceTimeout);
            if (!sendPermission.getAsBoolean()) {
                sockets.closeSockets();
                throw new ApiException(ErrorCode.UNAVAILABLE, "the request to " + destination + " was cancelled");
            }
            CallWatchdog watchdog = new CallWatchdog(
                            silenceTimeout,
                            () -> probeCall(destination, request, silenceTimeout),
                            sockets::closeSockets)
                    .start();
            try (watchdog) {
                writeBody(connection, sockets, request.body(), watchdog);
                watchdog.recordEndOfRequest();
                return readResponse(connection, request.endpoint(), watchdog);
            } catch (IOException e) {
                sockets.closeSockets();
                throw new ApiException(
                        request.endpoint().kind().isRead() ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
                        "no valid response from " + destination + ": "
                                + watchdog.findAbortReason().orElseGet(e::getMessage));
            }
        });
    }

    /** Lends {@code call} a factory that no other call uses. */
    private <R> R callWithSockets(Destination destination, Function<DestinationSocketFactory, R> call) {
        Deque<DestinationSocketFactory> idle =
                idleFactories.computeIfAbsent(destination, key -> new ConcurrentLinkedDeque<>());
        DestinationSocketFactory sockets =
                requireNonNullElseGet(idle.pollFirst(), () -> new DestinationSocketFactory(tls, destination));
        try {
            return call.apply(sockets);
        } finally {
            if (!sockets.isClosed()) {
                idle.addFirst(sockets);
            }
        }
    }

    /**
     * Returns whether {@code request} may still get a response. Behind a load balancer any node can answer, so for a slow
     * request that the leader serves, the probe asks whether that request is running. Any error status counts as true, because
     * the node may be overloaded or lack a majority.
     */
    private boolean probeCall(Destination destination, ApiRequest<?> request, Duration timeout) {
        Endpoint.Kind kind = request.endpoint().kind();
        boolean queriesState = kind.isSlow() && kind != Endpoint.Kind.REPAIR;
        String target = queriesState
                ? ApiRequest.encode(
                                ClusterEndpoints.GET_REQUEST_STATE,
                                new RequestStateQuery(request.idempotencyKey()),
                                null,
                                null,
                                request.idempotencyKey())
                        .target()
                : "/healthz";
        return callWithSockets(destination, sockets -> {
            try {
                HttpsURLConnection connection = connectWithEitherCertificate(
                        sockets, () -> prepareConnection(destination.server().resolve(target), sockets, timeout));
                if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
                    sockets.closeSockets();
                    return true;
                }
                try (InputStream input = connection.getInputStream()) {
                    return !queriesState
                            || Json.MAPPER.readTree(input).path("running").asBoolean();
                }
            } catch (IOException e) {
                sockets.closeSockets();
                return false;
            }
        });
    }

    private HttpsURLConnection connectInTime(
            Destination destination,
            DestinationSocketFactory sockets,
            ApiRequest<?> request,
            Duration readTimeout,
            Duration silenceTimeout) {
        CallWatchdog watchdog = new CallWatchdog(silenceTimeout, () -> false, sockets::closeSockets).start();
        try (watchdog) {
            return connectWithEitherCertificate(
                    sockets, () -> prepareRequest(destination.server(), sockets, request, readTimeout));
        } catch (IOException e) {
            String route = proxies.findProxy(destination.server())
                    .map(proxy -> " through the proxy " + proxy)
                    .orElse("");
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "cannot connect to " + destination + route + ": "
                            + watchdog.findAbortReason().orElseGet(() -> describeConnectFailure(e)));
        }
    }

    private static String describeConnectFailure(IOException failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateExpiredException || cause instanceof CertificateNotYetValidException) {
                return "the server's certificate (" + cause.getMessage() + ") is not valid at this machine's time, "
                        + Instant.now();
            }
        }
        return failure.getMessage()
                + (failure.getCause() instanceof CertificateException
                        ? "; the CA certificate must be this cluster's node-ca.crt or the issuer of its API certificate, and the URL must name a host that the certificate covers"
                        : "");
    }

    /** A node that presents a company certificate also has one from the cluster's CA, which this client may trust. */
    private static HttpsURLConnection connectWithEitherCertificate(
            DestinationSocketFactory sockets, ConnectionSource source) throws IOException {
        try {
            return source.connect();
        } catch (SSLHandshakeException failure) {
            if (!(failure.getCause() instanceof CertificateException)) {
                throw failure;
            }
            try {
                sockets.setRequestsNodeCertificate(true);
                return source.connect();
            } catch (IOException secondFailure) {
                sockets.setRequestsNodeCertificate(false);
                failure.addSuppressed(secondFailure);
                throw failure;
            }
        }
    }

    private HttpsURLConnection prepareConnection(URI url, SSLSocketFactory socketFactory, Duration readTimeout)
            throws IOException {
        HttpsURLConnection connection = (HttpsURLConnection)
                url.toURL().openConnection(proxies.select(url).get(0));
        connection.setAuthenticator(proxies.getAuthenticator());
        connection.setSSLSocketFactory(socketFactory);
        connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
        connection.setReadTimeout(Math.toIntExact(readTimeout.toMillis()));
        connection.setInstanceFollowRedirects(false);
        return connection;
    }

    private HttpsURLConnection prepareRequest(
            URI server, SSLSocketFactory socketFactory, ApiRequest<?> request, Duration readTimeout)
            throws IOException {
        HttpsURLConnection connection = prepareConnection(server.resolve(request.target()), socketFactory, readTimeout);
        connection.setRequestMethod(request.endpoint().kind().getMethod());
        if (!request.allowsForwarding()) {
            connection.setRequestProperty(ApiHeaders.NO_FORWARD, "true");
        }
        connection.setRequestProperty(ApiHeaders.IDEMPOTENCY_KEY, request.idempotencyKey());
        if (request.token() != null) {
            connection.setRequestProperty("Authorization", "Bearer " + request.token());
        }
        if (request.body() != null) {
            connection.setDoOutput(true);
            if (request.body().sizeBytes() == RequestBody.UNKNOWN_SIZE) {
                connection.setChunkedStreamingMode(0);
            } else {
                connection.setFixedLengthStreamingMode(request.body().sizeBytes());
            }
            connection.setRequestProperty(
                    "Content-Type", request.endpoint().kind().getBodyContentType());
        }
        return connection;
    }

    /** Closing the output ends a chunked body, which the server would take as complete. So a failure leaves it open. */
    private static void writeBody(
            HttpsURLConnection connection,
            DestinationSocketFactory sockets,
            @Nullable RequestBody body,
            CallWatchdog watchdog)
            throws IOException {
        if (body != null) {
            try (InputStream input = trackProgress(body.source().open(), watchdog)) {
                OutputStream output = connection.getOutputStream();
                input.transferTo(output);
                output.close();
            } catch (RuntimeException e) {
                sockets.closeSockets();
                throw e;
            }
        }
    }

    private static InputStream trackProgress(InputStream input, CallWatchdog watchdog) {
        return new CountingInputStream(input, byteCount -> watchdog.recordProgress());
    }

    @SuppressWarnings("unchecked") // R is byte[] exactly if the endpoint's response class is byte[].
    private static <R> R readResponse(HttpsURLConnection connection, Endpoint<?, R> endpoint, CallWatchdog watchdog)
            throws IOException {
        if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
            throw readError(connection);
        }
        try (InputStream input = trackProgress(connection.getInputStream(), watchdog)) {
            if (endpoint.responseClass() == byte[].class) {
                byte[] content = input.readAllBytes();
                if (content.length < connection.getContentLengthLong()) {
                    throw new IOException("the response ended after " + content.length + " bytes");
                }
                return (R) content;
            }
            return Json.MAPPER
                    .readerFor(endpoint.getResponseType())
                    .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .readValue(input);
        }
    }

    private static ApiException readError(HttpsURLConnection connection) throws IOException {
        // HttpURLConnection discards the body of a 401 response to a streamed request.
        if (connection.getResponseCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
            String message = connection.getHeaderField(ApiHeaders.AUTHENTICATION_ERROR);
            connection.disconnect();
            return message == null
                    ? ApiException.unauthenticated()
                    : new ApiException(ErrorCode.UNAUTHENTICATED, message);
        }
        boolean isErrorStatus = connection.getResponseCode() >= HttpURLConnection.HTTP_BAD_REQUEST;
        try (InputStream input = isErrorStatus ? connection.getErrorStream() : connection.getInputStream()) {
            if (input == null || !String.valueOf(connection.getContentType()).startsWith("application/json")) {
                throw new IOException("HTTP status " + connection.getResponseCode());
            }
            ApiException error =
                    Json.MAPPER.readValue(input, ErrorResponse.class).toException();
            return connection.getHeaderField(ApiHeaders.PROVISIONAL_REFUSAL) == null ? error : error.toProvisional();
        }
    }
}
