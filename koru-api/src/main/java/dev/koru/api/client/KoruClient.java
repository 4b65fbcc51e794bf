package dev.koru.api.client;

import dev.koru.api.Validation;
import dev.koru.api.endpoint.AccessEndpoints;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.endpoint.NoParameters;
import dev.koru.runtime.ProxySettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A blocking, thread-safe client of the HTTP API. Every call throws {@link ApiException} on failure.
 *
 * <p>{@link #call} reaches every {@link Endpoint}; each resource also has a client with shorthands. A call is retried on
 * other controllers under one idempotency key, so it takes effect at most once.
 */
public final class KoruClient {
    private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(10);

    private final FailoverTransport transport;
    private final Supplier<@Nullable String> token;
    private final @Nullable String idempotencyKey;
    private final Duration retryTimeout;

    private KoruClient(
            FailoverTransport transport,
            Supplier<@Nullable String> token,
            @Nullable String idempotencyKey,
            Duration retryTimeout) {
        this.transport = transport;
        this.token = token;
        this.idempotencyKey = idempotencyKey;
        this.retryTimeout = retryTimeout;
    }

    public static KoruClient connect(List<URI> endpoints, X509Certificate caCertificate, @Nullable String token) {
        return connect(endpoints, ServerTrust.of(caCertificate), token);
    }

    /** Creates a client that uses the environment's proxy. No connection is opened before the first call. */
    public static KoruClient connect(List<URI> endpoints, ServerTrust trust, @Nullable String token) {
        Validation.require(
                token == null || token.matches("\\p{Graph}+"),
                "the token must be one word of printable ASCII characters");
        return new KoruClient(
                new FailoverTransport(
                        new HttpsTransport(trust, ProxySettings.readEnvironment()),
                        endpoints,
                        Optional.empty(),
                        Duration.ZERO),
                () -> token,
                null,
                DEFAULT_RETRY_TIMEOUT);
    }

    public static KoruClient connect(ClientProfile profile) throws IOException {
        return connect(
                profile.endpoints(),
                ServerTrust.read(Path.of(profile.caCertificateFile())),
                ClientProfile.readToken(Path.of(profile.tokenFile())));
    }

    /** Returns a client that sends {@code key} with every call, instead of a random key per call. */
    public KoruClient withIdempotencyKey(String key) {
        Validation.requireIdempotencyKey(key);
        return new KoruClient(transport, token, key, retryTimeout);
    }

    /** Returns a client that asks {@code supplier} for the token of each call, so that a long command can renew it. */
    public KoruClient withTokenSupplier(Supplier<@Nullable String> supplier) {
        return new KoruClient(transport, supplier, idempotencyKey, retryTimeout);
    }

    public KoruClient withLearnedEndpoints(LearnedEndpoints endpoints) {
        return new KoruClient(transport.withLearnedEndpoints(endpoints), token, idempotencyKey, retryTimeout);
    }

    /** Returns a client that waits {@code delay} longer for a server before it tries the next one or gives up. */
    public KoruClient withExtraDelay(Duration delay) {
        return new KoruClient(transport.withExtraDelay(delay), token, idempotencyKey, retryTimeout);
    }

    /** Returns a client that begins no further round of attempts after {@code timeout}. */
    public KoruClient withRetryTimeout(Duration timeout) {
        return new KoruClient(transport, token, idempotencyKey, timeout);
    }

    public <R> R call(Endpoint<NoParameters, R> endpoint) {
        return send(endpoint, new NoParameters(), null);
    }

    public <Q, R> R call(Endpoint<Q, R> endpoint, Q parameters) {
        return send(endpoint, parameters, null);
    }

    public <Q, R> R upload(Endpoint<Q, R> endpoint, Q parameters, RequestBody content) {
        return send(endpoint, parameters, content);
    }

    private <Q, R> R send(Endpoint<Q, R> endpoint, Q parameters, @Nullable RequestBody content) {
        String key = idempotencyKey == null ? UUID.randomUUID().toString() : idempotencyKey;
        ApiRequest<R> request = ApiRequest.encode(endpoint, parameters, content, token.get(), key);
        if (endpoint.kind() == Endpoint.Kind.REPAIR) {
            // There may be no leader, so any responsive controller will do.
            call(ClusterEndpoints.GET_CLUSTER);
        } else if (endpoint.kind().isSlow()) {
            // A slow request has a long timeout, and may have a large body: find a responsive leader first.
            call(AccessEndpoints.GET_IDENTITY);
        }
        return transport.send(request, retryTimeout);
    }

    public ClusterClient cluster() {
        return new ClusterClient(this);
    }

    public FleetClient fleet() {
        return new FleetClient(this);
    }

    public ReportClient reports() {
        return new ReportClient(this);
    }

    public ModelClient models() {
        return new ModelClient(this);
    }

    public RolloutClient rollouts() {
        return new RolloutClient(this);
    }

    public AccessClient access() {
        return new AccessClient(this);
    }
}
