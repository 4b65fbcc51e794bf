package dev.koru.api.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.ErrorResponse;
import dev.koru.api.endpoint.ApiHeaders;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request to one node. Blocking and thread-safe.
 *
 * <p>It uses {@link HttpsURLConnection} because its explicit connect step separates failures that had no effect from
 * failures with an unknown outcome.
 */
public final class HttpsTransport {
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;

    private final SSLSocketFactory tls;
    private final EnvironmentProxySelector proxies;
    private final Map<Destination, DestinationSocketFactory> socketFactories = new ConcurrentHashMap<>();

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
        return send(new Destination(server, null), request, readTimeout, () -> true);
    }

    /** Connects, and then sends the request only if {@code sendPermission} returns true. */
    <R> R send(Destination destination, ApiRequest<R> request, Duration readTimeout, BooleanSupplier sendPermission) {
        HttpsURLConnection connection;
        try {
            connection = connectWithEitherCertificate(destination, request, readTimeout);
        } catch (IOException e) {
            String route = proxies.findProxy(destination.server())
                    .map(proxy -> " through the proxy " + proxy)
                    .orElse("");
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "cannot connect to " + destination + route + ": " + describeConnectFailure(e));
        }
        if (!sendPermission.getAsBoolean()) {
            connection.disconnect();
            throw new ApiException(ErrorCode.UNAVAILABLE, "the request to " + destination + " was cancelled");
        }
        try {
            writeBody(connection, request.body());
            return readResponse(connection, request.endpoint());
        } catch (IOException e) {
            connection.disconnect();
            ErrorCode code = request.endpoint().kind().isRead() ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN;
            throw new ApiException(code, "no valid response from " + destination + ": " + e.getMessage());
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
    private HttpsURLConnection connectWithEitherCertificate(
            Destination destination, ApiRequest<?> request, Duration readTimeout) throws IOException {
        DestinationSocketFactory factory =
                socketFactories.computeIfAbsent(destination, key -> new DestinationSocketFactory(tls, key));
        try {
            return connect(destination.server(), factory, request, readTimeout);
        } catch (SSLHandshakeException failure) {
            if (!(failure.getCause() instanceof CertificateException)) {
                throw failure;
            }
            try {
                factory.setRequestsNodeCertificate(true);
                return connect(destination.server(), factory, request, readTimeout);
            } catch (IOException secondFailure) {
                factory.setRequestsNodeCertificate(false);
                failure.addSuppressed(secondFailure);
                throw failure;
            }
        }
    }

    private HttpsURLConnection connect(
            URI server, SSLSocketFactory socketFactory, ApiRequest<?> request, Duration readTimeout)
            throws IOException {
        HttpsURLConnection connection = (HttpsURLConnection) server.resolve(request.target())
                .toURL()
                .openConnection(proxies.select(server).get(0));
        connection.setAuthenticator(proxies.getAuthenticator());
        connection.setSSLSocketFactory(socketFactory);
        connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
        connection.setReadTimeout(Math.toIntExact(readTimeout.toMillis()));
        connection.setInstanceFollowRedirects(false);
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
        connection.connect();
        return connection;
    }

    private static void writeBody(HttpsURLConnection connection, @Nullable RequestBody body) throws IOException {
        if (body != null) {
            try (InputStream input = body.source().open();
                    OutputStream output = connection.getOutputStream()) {
                input.transferTo(output);
            }
        }
    }

    @SuppressWarnings("unchecked") // R is byte[] exactly if the endpoint's response class is byte[].
    private static <R> R readResponse(HttpsURLConnection connection, Endpoint<?, R> endpoint) throws IOException {
        if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
            throw readError(connection);
        }
        try (InputStream input = connection.getInputStream()) {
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
            connection.disconnect();
            return ApiException.unauthenticated();
        }
        boolean isErrorStatus = connection.getResponseCode() >= HttpURLConnection.HTTP_BAD_REQUEST;
        try (InputStream input = isErrorStatus ? connection.getErrorStream() : connection.getInputStream()) {
            if (input == null || !String.valueOf(connection.getContentType()).startsWith("application/json")) {
                throw new IOException("HTTP status " + connection.getResponseCode());
            }
            return Json.MAPPER.readValue(input, ErrorResponse.class).toException();
        }
    }
}
