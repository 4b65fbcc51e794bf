package dev.koru.api.access;

import dev.koru.api.fleet.Selector;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An API token without its secret, or the JWT of an identity provider. Its name is the actor of its mutations.
 *
 * @param name the actor in the audit log
 * @param role what the token may do
 * @param expiresAt absent if the token does not expire
 * @param revoked whether an admin has revoked the token
 * @param selector the cohorts that the token may change; all if absent
 * @param components the components that the token may change; all if empty
 * @param grants every role of an identity provider's caller; empty for an API token
 */
public record TokenInfo(
        String name,
        Role role,
        Instant createdAt,
        String createdBy,
        @Nullable Instant expiresAt,
        boolean revoked,
        @Nullable Selector selector,
        List<String> components,
        List<Grant> grants) {
    /** Describes an API token. */
    public TokenInfo(
            String name,
            Role role,
            Instant createdAt,
            String createdBy,
            @Nullable Instant expiresAt,
            boolean revoked,
            @Nullable Selector selector,
            List<String> components) {
        this(name, role, createdAt, createdBy, expiresAt, revoked, selector, components, List.of());
    }

    public boolean isValidAt(Instant time) {
        return !revoked && (expiresAt == null || time.isBefore(expiresAt));
    }
}
