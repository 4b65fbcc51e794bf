package dev.koru.http.route;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.access.AccessApi;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.json.Json;
import dev.koru.http.ControllerCalls;
import dev.koru.http.oidc.JwtAuthenticator;
import io.javalin.http.Context;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks a request's bearer token against the role that an endpoint requires. */
public record Authorizer(AccessApi access, JwtAuthenticator jwts) {
    private static final String SCHEME = "Bearer ";

    /** Returns the caller, or throws {@link ApiException}. {@code isAdmitted} selects among the roles of a JWT. */
    TokenInfo authenticateCaller(Context context, Predicate<Role> isAdmitted) {
        String secret = findSecret(context);
        if (secret == null) {
            throw ApiException.unauthenticated();
        }
        if (JwtAuthenticator.isJwt(secret)) {
            return jwts.authenticateCaller(secret, isAdmitted);
        }
        return ControllerCalls.awaitResult(access.findToken(TokenSecrets.computeDigest(secret)))
                .filter(found -> found.isValidAt(Instant.now()))
                .orElseThrow(ApiException::unauthenticated);
    }

    /** Describes {@code caller} once a majority has confirmed that this controller leads. */
    CompletableFuture<TokenInfo> confirmCaller(TokenInfo caller) {
        return caller.grants().isEmpty()
                ? access.confirmToken(caller.name())
                : access.listProviders().thenApply(providers -> caller);
    }

    /** Returns whether the request has a valid token that may read the fleet. */
    public boolean isViewer(Context context) {
        try {
            return authenticateCaller(context, role -> role.includes(Role.VIEWER))
                    .role()
                    .includes(Role.VIEWER);
        } catch (ApiException unauthenticated) {
            return false;
        }
    }

    static void requireRole(TokenInfo token, Endpoint<?, ?> endpoint) {
        if ((token.selector() != null || !token.components().isEmpty())
                && endpoint.kind() == Endpoint.Kind.CSV_UPLOAD) {
            // An import takes effect in several steps, so it is refused before the first.
            throw ApiException.forbidden("token '" + token.name() + "' is limited "
                    + (token.selector() != null ? "by a selector" : "to components") + ", so it cannot import");
        }
        Role requiredRole = endpoint.role();
        if (requiredRole != null && !endpoint.admitsRole(token.role())) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "token " + token.name() + " has the role " + Json.formatEnum(token.role())
                            + ", but this request requires " + Json.formatEnum(requiredRole));
        }
    }

    static @Nullable String findSecret(Context context) {
        String header = context.header("Authorization");
        return header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? header.substring(SCHEME.length()).strip()
                : null;
    }
}
