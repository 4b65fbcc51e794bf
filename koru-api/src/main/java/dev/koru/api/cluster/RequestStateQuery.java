package dev.koru.api.cluster;

/**
 * Selects a slow request.
 *
 * @param idempotencyKey the {@code Idempotency-Key} header of that request
 */
public record RequestStateQuery(String idempotencyKey) {}
