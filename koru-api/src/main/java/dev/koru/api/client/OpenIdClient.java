package dev.koru.api.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.Validation;
import dev.koru.api.json.Json;
import dev.koru.runtime.ProxySettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends HTTPS requests to one OpenID Connect provider, through the environment's proxy. It follows no redirects. Thread-safe. */
public final class OpenIdClient {
    /** Covers a whole exchange, so that a response that arrives slowly ends too. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static final int MAX_RESPONSE_BYTES = 1 << 20;

    private final URI issuer;
    private final EnvironmentProxySelector proxies = new EnvironmentProxySelector(ProxySettings.readEnvironment());
    private final HttpClient client;

    /** Without {@code caCertificatePem}, the client trusts the authorities of the JDK. */
    public OpenIdClient(URI issuer, @Nullable String caCertificatePem) {
        this.issuer = issuer;
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(TIMEOUT)
                .proxy(proxies);
        if (caCertificatePem != null) {
            builder.sslContext(parseTrust(caCertificatePem).createTlsContext());
        }
        client = builder.build();
    }

    /** Throws {@link dev.koru.api.ApiException} if {@code caCertificatePem} has no certificate. */
    public static ServerTrust parseTrust(String caCertificatePem) {
        return ServerTrust.parse(caCertificatePem.getBytes(UTF_8), "ca_certificate_pem");
    }

    /** Returns the URL in the field {@code name} of the provider's discovery document, such as {@code jwks_uri}. */
    public URI discoverEndpoint(String name) throws IOException {
        URI url = URI.create(issuer.toString().replaceAll("/$", "") + "/.well-known/openid-configuration");
        JsonNode configuration = fetchDocument(url);
        String statedIssuer = configuration.path("issuer").asText();
        if (!statedIssuer.equals(issuer.toString())) {
            throw new IOException(url + " names the issuer " + Validation.quote(statedIssuer) + ", expected " + issuer);
        }
        String endpoint = configuration.path(name).asText();
        if (!endpoint.startsWith("https://")) {
            throw new IOException(url + " has no https URL in " + name);
        }
        return URI.create(endpoint);
    }

    public JsonNode fetchDocument(URI url) throws IOException {
        JsonNode document = sendRequest(url, HttpRequest.newBuilder(url));
        if (document.has("error")) {
            throw new IOException(url + " answered " + describeError(document));
        }
        return document;
    }

    /** Returns the response, which has the field {@code error} if the provider has refused the request. */
    public JsonNode postForm(URI url, Map<String, String> fields) throws IOException {
        String form = fields.entrySet().stream()
                .map(field -> field.getKey() + "=" + URLEncoder.encode(field.getValue(), UTF_8))
                .collect(Collectors.joining("&"));
        return sendRequest(
                url,
                HttpRequest.newBuilder(url)
                        .header("Content-Type", "application/x-www-form-urlencoded")
                        .POST(HttpRequest.BodyPublishers.ofString(form)));
    }

    public static String describeError(JsonNode response) {
        return response.path("error").asText()
                + (response.has("error_description")
                        ? " (" + response.get("error_description").asText() + ")"
                        : "");
    }

    private JsonNode sendRequest(URI url, HttpRequest.Builder request) throws IOException {
        proxies.findAuthorization(url).ifPresent(value -> request.header("Proxy-Authorization", value));
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        CompletableFuture<HttpResponse<Void>> exchange = client.sendAsync(
                request.header("Accept", "application/json").build(),
                HttpResponse.BodyHandlers.ofByteArrayConsumer(chunk ->
                        chunk.filter(bytes -> body.size() <= MAX_RESPONSE_BYTES).ifPresent(body::writeBytes)));
        try {
            int status = exchange.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).statusCode();
            return parseResponse(url, status, body.toByteArray());
        } catch (TimeoutException e) {
            throw new IOException(url + " did not answer within " + TIMEOUT.toSeconds() + " s", e);
        } catch (ExecutionException e) {
            throw new IOException("cannot reach " + url + ": " + e.getCause(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the request to " + url + " was interrupted");
        } finally {
            exchange.cancel(true);
        }
    }

    private static JsonNode parseResponse(URI url, int status, byte[] body) throws IOException {
        if (body.length > MAX_RESPONSE_BYTES) {
            throw new IOException("the response of " + url + " exceeds " + MAX_RESPONSE_BYTES + " bytes");
        }
        try {
            JsonNode response = Json.MAPPER.readTree(body);
            if (status != 200 && !response.has("error")) {
                throw new IOException(url + " answered with status " + status);
            }
            return response;
        } catch (JsonProcessingException e) {
            throw new IOException(url + " answered with status " + status + " and no JSON", e);
        }
    }
}
