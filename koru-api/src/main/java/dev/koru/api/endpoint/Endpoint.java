package dev.koru.api.endpoint;

import com.fasterxml.jackson.databind.JavaType;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.api.access.Role;
import dev.koru.api.json.Json;
import dev.koru.api.model.ModelRegistration;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the HTTP API.
 *
 * @param path may contain the parameter {@code {name}}
 * @param role the role that a token must include; absent if no token is needed
 * @param responseClass the response type, or with {@code returnsList} the type of the items of an {@link ItemList}
 * @param <Q> request type
 * @param <R> response type
 */
public record Endpoint<Q, R>(
        Kind kind,
        String path,
        @Nullable Role role,
        Class<Q> requestType,
        Class<?> responseClass,
        boolean returnsList,
        String summary) {
    private static final String PATH_PREFIX = "/v1";

    /** How a request is encoded, and how long it may take. */
    public enum Kind {
        /** GET with the request in the query string. */
        READ,
        SLOW_READ,
        /** A read of one page of stored reports. A node produces one such page at a time. */
        EXPORT,
        /** POST with the request as a JSON body. */
        ACTION,
        /** An action that takes a model off robots. It has reserved server threads, and any controller serves it. */
        REVERT,
        SLOW_ACTION,
        /** A slow action that any controller serves, also without a majority. */
        REPAIR,
        /** POST with the request in the query string and a CSV file as the body. */
        CSV_UPLOAD,
        /** POST with the request in the query string and a model file as the body. */
        MODEL_UPLOAD;

        public boolean isRead() {
            return this == READ || this == SLOW_READ || this == EXPORT;
        }

        public boolean hasJsonBody() {
            return this == ACTION || this == REVERT || this == SLOW_ACTION || this == REPAIR;
        }

        public boolean isUpload() {
            return this == CSV_UPLOAD || this == MODEL_UPLOAD;
        }

        public boolean isSlow() {
            return this != READ && this != ACTION && this != REVERT;
        }

        public String getMethod() {
            return isRead() ? "GET" : "POST";
        }

        public String getBodyContentType() {
            return switch (this) {
                case CSV_UPLOAD -> "text/csv";
                case MODEL_UPLOAD -> "application/octet-stream";
                default -> "application/json";
            };
        }

        public long getMaxBodyBytes() {
            return switch (this) {
                case CSV_UPLOAD -> 128L << 20;
                case MODEL_UPLOAD -> ModelRegistration.MAX_SIZE_BYTES;
                default -> 1L << 20;
            };
        }

        /** Throws {@link ApiException} if a body of {@code sizeBytes} exceeds the limit of this kind. */
        public void checkBodySize(long sizeBytes) {
            if (sizeBytes > getMaxBodyBytes()) {
                throw new ApiException(
                        ErrorCode.TOO_LARGE, "the request body exceeds the limit of " + getMaxBodyBytes() + " bytes");
            }
        }
    }

    static <Q, R> Endpoint<Q, R> of(
            Kind kind, String path, @Nullable Role role, Class<Q> requestType, Class<R> responseType, String summary) {
        return new Endpoint<>(kind, PATH_PREFIX + path, role, requestType, responseType, false, summary);
    }

    static <Q, T> Endpoint<Q, ItemList<T>> ofList(
            Kind kind, String path, @Nullable Role role, Class<Q> requestType, Class<T> itemType, String summary) {
        return new Endpoint<>(kind, PATH_PREFIX + path, role, requestType, itemType, true, summary);
    }

    public JavaType getResponseType() {
        return returnsList
                ? Json.MAPPER.getTypeFactory().constructParametricType(ItemList.class, responseClass)
                : Json.MAPPER.constructType(responseClass);
    }

    /** Returns this endpoint with the path parameter replaced by {@code name}. */
    public Endpoint<Q, R> forName(String name) {
        Validation.requireName("name", name);
        return new Endpoint<>(
                kind, path.replace("{name}", name), role, requestType, responseClass, returnsList, summary);
    }

    /** Returns this endpoint with a response that is not decoded. */
    public Endpoint<Q, byte[]> withRawResponse() {
        return new Endpoint<>(kind, path, role, requestType, byte[].class, false, summary);
    }

    public String getResponseContentType() {
        return responseClass == byte[].class ? "application/octet-stream" : "application/json";
    }

    /** Returns whether a token with {@code tokenRole} may call this endpoint. Every token may describe itself. */
    public boolean admitsRole(Role tokenRole) {
        return role == null
                || tokenRole.includes(role)
                || equals(AccessEndpoints.GET_IDENTITY)
                || (tokenRole == Role.APPROVER && ApproverEndpoints.ALL.contains(this));
    }

    public boolean hasNameParameter() {
        return path.contains("{name}");
    }
}
