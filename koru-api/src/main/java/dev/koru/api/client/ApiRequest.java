package dev.koru.api.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.endpoint.NoParameters;
import dev.koru.api.json.Json;
import java.net.URLEncoder;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * An encoded request that can be sent any number of times.
 *
 * @param target path and query string
 * @param allowsForwarding whether a follower may pass the request to the leader
 * @param <R> response type
 */
public record ApiRequest<R>(
        Endpoint<?, R> endpoint,
        String target,
        @Nullable RequestBody body,
        @Nullable String token,
        String idempotencyKey,
        boolean allowsForwarding) {
    /** Encodes {@code parameters}; {@code upload} is the body of an upload endpoint. */
    public static <Q, R> ApiRequest<R> encode(
            Endpoint<Q, R> endpoint,
            Q parameters,
            @Nullable RequestBody upload,
            @Nullable String token,
            String idempotencyKey) {
        // A direct connection to the leader tells more failures from unknown outcomes. A revert takes any path.
        boolean allowsForwarding = endpoint.kind() == Endpoint.Kind.REVERT;
        boolean hasJsonBody = endpoint.kind().hasJsonBody();
        return new ApiRequest<>(
                endpoint,
                endpoint.path() + (hasJsonBody ? "" : formatQuery(parameters)),
                hasJsonBody ? RequestBody.ofBytes(Json.encode(parameters)) : upload,
                token,
                idempotencyKey,
                allowsForwarding);
    }

    public ApiRequest {
        endpoint.kind().checkBodySize(body == null ? 0 : body.sizeBytes());
    }

    ApiRequest<R> withForwarding() {
        return new ApiRequest<>(endpoint, target, body, token, idempotencyKey, true);
    }

    private static String formatQuery(Object parameters) {
        if (parameters instanceof NoParameters) {
            return "";
        }
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        for (Map.Entry<String, JsonNode> field :
                Json.MAPPER.valueToTree(parameters).properties()) {
            if (!field.getValue().isNull()) {
                query.add(field.getKey() + "="
                        + URLEncoder.encode(field.getValue().asText(), UTF_8));
            }
        }
        return query.toString();
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return endpoint.kind().getMethod() + " " + target;
    }
}
