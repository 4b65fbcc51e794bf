package dev.koru.api.cluster;

import org.jspecify.annotations.Nullable;

/**
 * Authorizes a repair that works without a majority, where a controller cannot know whether the token was revoked.
 *
 * @param authoritySignature the Base64 signature of the request's path by the key of the node authority
 */
public record RepairRequest(@Nullable String authoritySignature) {}
