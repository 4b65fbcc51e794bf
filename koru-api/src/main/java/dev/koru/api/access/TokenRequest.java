package dev.koru.api.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A new token. The client generates the secret, so the request can be retried and the log holds only a digest.
 *
 * @param name the actor in the audit log; never reused
 * @param role what the token may do
 * @param secretSha256 see {@link TokenSecrets#computeDigest}
 * @param expiresAt absent for a token that is valid until it is revoked; an enroller token then expires after 30 days
 * @param selector the cohorts that an operator or enroller token may change; absent for all
 * @param components the components that an operator or approver token may change; empty for all
 */
public record TokenRequest(
        String name,
        Role role,
        String secretSha256,
        @Nullable Instant expiresAt,
        @Nullable Selector selector,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> components) {
    private static final Instant MAX_EXPIRY = Instant.parse("9999-01-01T00:00:00Z");

    public TokenRequest {
        Validation.requireName("name", name);
        Validation.require(
                selector == null || role == Role.OPERATOR || role == Role.ENROLLER,
                "selector applies only to the roles operator and enroller");
        Validation.require(
                components.isEmpty() || role.supportsComponents(),
                "components applies only to the roles operator and approver");
        Validation.requireDigest("secret_sha256", secretSha256);
        Validation.require(
                expiresAt == null || (expiresAt.isAfter(Instant.EPOCH) && expiresAt.isBefore(MAX_EXPIRY)),
                "expires_at must be between the years 1970 and 9999, but is " + expiresAt);
    }

    /** Creates a request for all components. */
    public TokenRequest(
            String name, Role role, String secretSha256, @Nullable Instant expiresAt, @Nullable Selector selector) {
        this(name, role, secretSha256, expiresAt, selector, List.of());
    }

    /** Creates a request without a selector. */
    public TokenRequest(String name, Role role, String secretSha256, @Nullable Instant expiresAt) {
        this(name, role, secretSha256, expiresAt, null);
    }
}
