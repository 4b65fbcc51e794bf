package dev.koru.api.access;

import dev.koru.api.fleet.Selector;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** An API token without its secret. Its name is the actor of its mutations. */
public record TokenInfo(
        String name,
        Role role,
        Instant createdAt,
        String createdBy,
        @Nullable Instant expiresAt,
        boolean revoked,
        @Nullable Selector selector) {
    public boolean isValidAt(Instant time) {
        return !revoked && (expiresAt == null || time.isBefore(expiresAt));
    }
}
