package dev.koru.api;

import dev.koru.api.access.Grant;
import org.jspecify.annotations.Nullable;

/**
 * The origin of a mutation.
 *
 * @param actor name of the authenticated token, or of an identity provider's caller
 * @param idempotencyKey a mutation that repeats the actor and key of a saved one succeeds without a second effect
 * @param grant what an identity provider's caller may do in this request; absent for a token, whose record has that
 */
public record MutationContext(
        String actor, String idempotencyKey, @Nullable Grant grant) {
    /** Creates the context of a token. */
    public MutationContext(String actor, String idempotencyKey) {
        this(actor, idempotencyKey, null);
    }
}
