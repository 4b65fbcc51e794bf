package dev.koru.http.oidc;

import com.nimbusds.jose.jwk.JWKSet;
import dev.koru.api.client.OpenIdClient;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cached signing keys of one provider. Only its own thread contacts the provider, and no method blocks. Thread-safe. */
final class ProviderKeys implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ProviderKeys.class);

    /** Bounds the load that tokens with unknown key ids can put on the provider. */
    private static final Duration MIN_FETCH_INTERVAL = Duration.ofSeconds(1);

    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);
    private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(5);

    /** Bounds the use of a withdrawn key by someone who also cuts the provider off. */
    private static final Duration MAX_KEY_AGE = Duration.ofHours(24);

    /** Where the keys come from. */
    record Source(URI issuer, @Nullable String caCertificatePem) {}

    private record FetchedKeys(JWKSet keys, long fetchNanos) {}

    private final Source source;
    private final ScheduledExecutorService executor;
    private @Nullable OpenIdClient client;
    private volatile Optional<FetchedKeys> fetchedKeys = Optional.empty();
    private volatile Optional<String> lastFailure = Optional.empty();

    // Guarded by this.
    private @Nullable CompletableFuture<Void> queuedFetch;
    private long lastStartNanos = System.nanoTime() - REFRESH_INTERVAL.toNanos();

    ProviderKeys(Source source) {
        this.source = source;
        executor = Executors.newSingleThreadScheduledExecutor(task -> JwtAuthenticator.createThread(task, "oidc-keys"));
    }

    JWKSet getKeys() {
        return fetchedKeys
                .filter(fetched -> System.nanoTime() - fetched.fetchNanos < MAX_KEY_AGE.toNanos())
                .map(FetchedKeys::keys)
                .orElseGet(JWKSet::new);
    }

    /** Returns empty unless the last fetch has failed. */
    Optional<String> getLastFailure() {
        return lastFailure;
    }

    synchronized void refreshIfDue() {
        if (System.nanoTime() - lastStartNanos
                >= (lastFailure.isPresent() ? RETRY_INTERVAL : REFRESH_INTERVAL).toNanos()) {
            requestFetch();
        }
    }

    /** Returns the end of a fetch that begins after this call, and so has every key that the provider has published. */
    synchronized CompletableFuture<Void> requestFetch() {
        if (queuedFetch != null) {
            return queuedFetch;
        }
        CompletableFuture<Void> fetch = new CompletableFuture<>();
        queuedFetch = fetch;
        try {
            executor.schedule(
                    () -> runFetch(fetch),
                    lastStartNanos + MIN_FETCH_INTERVAL.toNanos() - System.nanoTime(),
                    TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException closed) {
            fetch.completeExceptionally(closed);
        }
        return fetch;
    }

    private void runFetch(CompletableFuture<Void> fetch) {
        synchronized (this) {
            queuedFetch = null;
            lastStartNanos = System.nanoTime();
        }
        try {
            if (client == null) {
                client = new OpenIdClient(source.issuer, source.caCertificatePem);
            }
            JWKSet keys = JWKSet.parse(
                    client.fetchDocument(client.discoverEndpoint("jwks_uri")).toString());
            fetchedKeys = Optional.of(new FetchedKeys(keys.toPublicJWKSet(), System.nanoTime()));
            lastFailure = Optional.empty();
        } catch (IOException | ParseException | RuntimeException e) {
            if (lastFailure.isEmpty()) {
                LOG.warn("Cannot fetch the signing keys of {}: {}", source.issuer, e.getMessage());
            }
            lastFailure = Optional.of(String.valueOf(e.getMessage()));
        }
        fetch.complete(null);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
