package dev.koru.api.trust;

import java.time.Instant;

/**
 * A personal key that can suspend rollouts, until it is revoked or its issuer is retired.
 *
 * @param name identifies the key
 * @param issuer the fingerprint of the operator key that has last certified it
 * @param revoked whether the gateways refuse it
 * @param retired whether its issuer is retired
 */
public record EmergencyKeyInfo(
        String name, Instant createdAt, String createdBy, String issuer, boolean revoked, boolean retired) {}
