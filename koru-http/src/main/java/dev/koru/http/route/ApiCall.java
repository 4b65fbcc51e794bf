package dev.koru.http.route;

import static java.util.Objects.requireNonNull;

import dev.koru.api.MutationContext;
import dev.koru.api.access.Grant;
import dev.koru.api.access.TokenInfo;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * An authorized, decoded request.
 *
 * @param caller absent on an endpoint that needs no token
 * @param name the path parameter; empty if the endpoint has none
 * @param body the unread content of an upload
 */
record ApiCall<Q>(@Nullable TokenInfo caller, String idempotencyKey, String name, Q request, InputStream body) {
    TokenInfo requireCaller() {
        return requireNonNull(caller, "the endpoint does not authenticate its caller");
    }

    MutationContext context() {
        TokenInfo token = requireCaller();
        return new MutationContext(
                token.name(),
                idempotencyKey,
                token.grants().isEmpty() ? null : new Grant(token.role(), token.components()));
    }
}
