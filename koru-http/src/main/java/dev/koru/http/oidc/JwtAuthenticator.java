package dev.koru.http.oidc;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jwt.JWTClaimsSet;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.api.access.AccessApi;
import dev.koru.api.access.Grant;
import dev.koru.api.access.IdentityProvider;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenInfo;
import dev.koru.http.ControllerCalls;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authenticates bearer JWTs. Every controller fetches each provider's keys in advance, so a rollback needs neither the
 * provider nor a leader. Only a JWT with an unknown key waits for a provider. Thread-safe.
 */
public final class JwtAuthenticator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JwtAuthenticator.class);
    private static final Pattern JWT_FORMAT = Pattern.compile("eyJ[\\w-]*\\.[\\w-]*\\.[\\w-]*");
    private static final Duration KEY_TIMEOUT = Duration.ofSeconds(3);

    /** Fewer than the threads of any request lane, so that a hung provider delays no other request. */
    private static final int MAX_WAITING_REQUEST_COUNT = 6;

    /** Of a caller's roles, the first in this list describes the caller. */
    private static final List<Role> ROLE_PRECEDENCE =
            List.of(Role.ADMIN, Role.OPERATOR, Role.VIEWER, Role.APPROVER, Role.AUDITOR, Role.ENROLLER, Role.BACKUP);

    private final AccessApi access;
    private final Map<ProviderKeys.Source, ProviderKeys> keysBySource = new ConcurrentHashMap<>();
    private final Semaphore waitPermits = new Semaphore(MAX_WAITING_REQUEST_COUNT);
    private final ScheduledExecutorService refresher =
            Executors.newSingleThreadScheduledExecutor(task -> createThread(task, "oidc-providers"));

    public JwtAuthenticator(AccessApi access) {
        this.access = access;
    }

    public static boolean isJwt(String bearerToken) {
        return JWT_FORMAT.matcher(bearerToken).matches();
    }

    static Thread createThread(Runnable task, String name) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }

    public void start() {
        refresher.scheduleWithFixedDelay(this::refreshKeys, 0, 1, TimeUnit.SECONDS);
    }

    /**
     * Returns the caller, or throws {@link ApiException}. Its role and components combine those of its grants that
     * {@code isAdmitted} accepts, so an approver of one component and operator of another is no operator of both.
     */
    public TokenInfo authenticateCaller(String encodedJwt, Predicate<Role> isAdmitted) {
        JwtVerifier verifier = new JwtVerifier(encodedJwt);
        IdentityProvider provider = getProvider(verifier.getUnverifiedIssuer());
        JWTClaimsSet claims = verifier.verifyClaims(provider, loadKeys(provider, verifier));
        ClaimMapper mapper = new ClaimMapper(provider, claims.getClaims());
        String actor = mapper.getActor();
        List<Grant> grants = mapper.listGrants();
        if (grants.isEmpty()) {
            throw JwtVerifier.createRefusal("of '" + actor + "' matches no rule of its provider, so it has no role");
        }
        List<Grant> admitted =
                grants.stream().filter(grant -> isAdmitted.test(grant.role())).toList();
        Grant combined = combineGrants(admitted.isEmpty() ? grants : admitted);
        return new TokenInfo(
                actor,
                combined.role(),
                Objects.requireNonNullElse(claims.getIssueTime(), claims.getExpirationTime())
                        .toInstant(),
                provider.name(),
                claims.getExpirationTime().toInstant(),
                false,
                null,
                combined.components(),
                grants);
    }

    private static Grant combineGrants(List<Grant> grants) {
        Role role = grants.stream()
                .map(Grant::role)
                .min(Comparator.comparingInt(ROLE_PRECEDENCE::indexOf))
                .orElseThrow();
        List<Grant> scoped = grants.stream()
                .filter(grant -> role.supportsComponents() && grant.role().supportsComponents())
                .toList();
        return new Grant(
                role,
                scoped.stream().anyMatch(grant -> grant.components().isEmpty())
                        ? List.of()
                        : scoped.stream()
                                .flatMap(grant -> grant.components().stream())
                                .distinct()
                                .toList());
    }

    /** Only the leader can deny that a provider exists, because another replica may not have applied it yet. */
    private IdentityProvider getProvider(String issuer) {
        return findProvider(access.listAppliedProviders(), issuer)
                .or(() -> findProvider(access.listProviders(), issuer))
                .orElseThrow(() -> JwtVerifier.createRefusal("has the issuer " + Validation.quote(issuer)
                        + ", which is no identity provider of this cluster"));
    }

    private static Optional<IdentityProvider> findProvider(
            CompletableFuture<List<IdentityProvider>> providers, String issuer) {
        return ControllerCalls.awaitResult(providers).stream()
                .filter(provider -> provider.issuer().toString().equals(issuer))
                .findFirst();
    }

    /** Returns the cached keys if they have that of the JWT, and otherwise the provider's current ones. */
    private JWKSet loadKeys(IdentityProvider provider, JwtVerifier verifier) {
        ProviderKeys cache = keysBySource.computeIfAbsent(toSource(provider), ProviderKeys::new);
        JWKSet cached = cache.getKeys();
        if (verifier.hasKeyIn(cached)) {
            return cached;
        }
        boolean isFetched =
                tryAwaitFetch(cache.requestFetch()) && cache.getLastFailure().isEmpty();
        JWKSet keys = cache.getKeys();
        if (!isFetched && !verifier.hasKeyIn(keys)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the JWT's signing key is not cached, and the keys of provider '%s' are unavailable: %s. API tokens still work"
                            .formatted(provider.name(), cache.getLastFailure().orElse("it has not answered yet")));
        }
        return keys;
    }

    private boolean tryAwaitFetch(CompletableFuture<Void> fetch) {
        if (!waitPermits.tryAcquire()) {
            return false;
        }
        try {
            return fetch.handle((result, failure) -> failure == null)
                    .completeOnTimeout(false, KEY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } finally {
            waitPermits.release();
        }
    }

    private void refreshKeys() {
        try {
            List<ProviderKeys.Source> sources = ControllerCalls.awaitResult(access.listAppliedProviders()).stream()
                    .map(JwtAuthenticator::toSource)
                    .toList();
            keysBySource.forEach((source, keys) -> {
                if (!sources.contains(source) && keysBySource.remove(source, keys)) {
                    keys.close();
                }
            });
            sources.forEach(source ->
                    keysBySource.computeIfAbsent(source, ProviderKeys::new).refreshIfDue());
        } catch (RuntimeException e) {
            // An exception would cancel the schedule.
            LOG.debug("Cannot list the identity providers", e);
        }
    }

    private static ProviderKeys.Source toSource(IdentityProvider provider) {
        return new ProviderKeys.Source(provider.issuer(), provider.caCertificatePem());
    }

    @Override
    public void close() {
        refresher.shutdownNow();
        keysBySource.values().forEach(ProviderKeys::close);
    }
}
