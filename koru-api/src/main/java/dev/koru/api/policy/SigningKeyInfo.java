package dev.koru.api.policy;

import java.time.Instant;
import java.util.List;

/**
 * A key that may sign models unless it is revoked.
 *
 * @param name identifies the key
 * @param revoked whether the controllers refuse what it signed
 * @param models names of the registered models that it signed
 */
public record SigningKeyInfo(String name, Instant createdAt, String createdBy, boolean revoked, List<String> models) {}
