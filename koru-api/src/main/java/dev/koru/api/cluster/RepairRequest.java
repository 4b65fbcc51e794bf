package dev.koru.api.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A repair that works without a leader. Unless a majority of the controllers answers to confirm the token, it must be signed.
 *
 * @param authoritySignature the Base64 signature of the request's path by the key of the node authority
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RepairRequest(@Nullable String authoritySignature) {
    public static final RepairRequest UNSIGNED = new RepairRequest(null);
}
