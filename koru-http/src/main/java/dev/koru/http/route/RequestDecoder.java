package dev.koru.http.route;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.koru.api.ApiException;
import dev.koru.api.CountingInputStream;
import dev.koru.api.Validation;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.endpoint.ApiHeaders;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.json.Json;
import dev.koru.api.json.MappingErrors;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Decodes the parameters of a request within the limits of its endpoint. */
final class RequestDecoder {
    /** An empty string, as an unset template variable leaves it, must not become {@code false} or a default. */
    private static final ObjectMapper BODY_MAPPER = Json.configure(JsonMapper.builder()
            .withCoercionConfigDefaults(
                    config -> config.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail)));

    private RequestDecoder() {}

    /** Returns the request body, which throws {@link ApiException} once it exceeds the limit of {@code kind}. */
    static InputStream openBody(Context context, Endpoint.Kind kind) throws IOException {
        kind.checkBodySize(context.req().getContentLengthLong());
        return new CountingInputStream(context.req().getInputStream(), kind::checkBodySize) {
            @Override
            public void close() {
                // Parsers close their input; the router still has to discard the unread rest.
            }
        };
    }

    static <Q> ApiCall<Q> decodeCall(
            Context context, Endpoint<Q, ?> endpoint, @Nullable TokenInfo caller, InputStream body) throws IOException {
        String idempotencyKey = requireNonNullElse(
                context.header(ApiHeaders.IDEMPOTENCY_KEY), UUID.randomUUID().toString());
        Validation.requireIdempotencyKey(idempotencyKey);
        String name = "";
        if (endpoint.hasNameParameter()) {
            name = context.pathParam("name");
            Validation.requireName("name", name);
        }
        try {
            Q request = endpoint.kind().hasJsonBody()
                    ? decodeBody(context, body, endpoint.requestType())
                    : decodeQuery(context, endpoint.requestType());
            return new ApiCall<>(caller, idempotencyKey, name, request, body);
        } catch (JsonProcessingException e) {
            throw ApiException.invalid(MappingErrors.describe(e));
        }
    }

    private static <Q> Q decodeBody(Context context, InputStream body, Class<Q> type) throws IOException {
        Validation.require(
                context.queryParamMap().isEmpty(),
                "this endpoint takes its parameters in a JSON body, not in the query string");
        byte[] json = body.readAllBytes();
        Q request = json.length == 0 ? BODY_MAPPER.readValue("{}", type) : BODY_MAPPER.readValue(json, type);
        Validation.require(request != null, "the request body must be a JSON object");
        return request;
    }

    private static <Q> Q decodeQuery(Context context, Class<Q> type) throws IOException {
        ObjectNode fields = Json.MAPPER.createObjectNode();
        context.queryParamMap().forEach((name, values) -> {
            Validation.require(
                    values.size() == 1,
                    "the query parameter " + Validation.quote(name) + " must have exactly one value");
            fields.put(name, values.get(0));
        });
        return Json.MAPPER.treeToValue(fields, type);
    }
}
