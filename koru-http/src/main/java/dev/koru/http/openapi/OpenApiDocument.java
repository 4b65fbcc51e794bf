package dev.koru.http.openapi;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.koru.api.ErrorResponse;
import dev.koru.api.access.Role;
import dev.koru.api.endpoint.ApiHeaders;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.json.Json;
import dev.koru.api.json.RequiredFields;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Locale;

/** Builds an OpenAPI 3.1 document. */
public final class OpenApiDocument {
    private static final String SECURITY_SCHEME = "token";

    private final SchemaRegistry schemas;

    private OpenApiDocument(SchemaRegistry schemas) {
        this.schemas = schemas;
    }

    public static JsonNode generate(List<Endpoint<?, ?>> endpoints) {
        OpenApiDocument generator = new OpenApiDocument(
                new SchemaRegistry(endpoints.stream().map(Endpoint::requestType).toList()));
        ObjectNode document = Json.MAPPER.createObjectNode().put("openapi", "3.1.0");
        document.putObject("info").put("title", "Koru").put("version", "1");
        ObjectNode paths = document.putObject("paths");
        for (Endpoint<?, ?> endpoint : endpoints) {
            String method = endpoint.kind().getMethod().toLowerCase(Locale.ROOT);
            ObjectNode operation = paths.withObjectProperty(endpoint.path()).putObject(method);
            operation.put(
                    "operationId",
                    method
                            + endpoint.path()
                                    .replace("/v1", "")
                                    .replace("{name}", "by_name")
                                    .replace('/', '_'));
            generator.describeOperation(operation, endpoint);
        }
        ObjectNode components = document.putObject("components");
        components.putObject("schemas").setAll(generator.schemas.getRecordSchemas());
        components
                .putObject("securitySchemes")
                .putObject(SECURITY_SCHEME)
                .put("type", "http")
                .put("scheme", "bearer");
        return document;
    }

    private void describeOperation(ObjectNode operation, Endpoint<?, ?> endpoint) {
        Endpoint.Kind kind = endpoint.kind();
        ArrayNode security = operation.put("summary", endpoint.summary()).putArray("security");
        if (endpoint.role() != null) {
            security.addObject().putArray(SECURITY_SCHEME).add(Json.formatEnum(endpoint.role()));
            if (endpoint.admitsRole(Role.APPROVER)) {
                security.addObject().putArray(SECURITY_SCHEME).add(Json.formatEnum(Role.APPROVER));
            }
        }
        describeParameters(operation.putArray("parameters"), endpoint);
        if (!kind.isRead()) {
            describeContent(
                    operation.putObject("requestBody").put("required", true),
                    kind.getBodyContentType(),
                    kind.isUpload() ? byte[].class : endpoint.requestType());
        }
        ObjectNode responses = operation.putObject("responses");

        describeContent(
                responses.putObject("200").put("description", "Success"),
                endpoint.getResponseContentType(),
                endpoint.getResponseType());
        describeContent(
                responses.putObject("default").put("description", "Failure"), "application/json", ErrorResponse.class);
    }

    private void describeParameters(ArrayNode parameters, Endpoint<?, ?> endpoint) {
        if (endpoint.hasNameParameter()) {
            parameters.add(describeParameter("name", "path", String.class)
                    .put("description", "Name of the object. A rollout also has an id, and a model a digest")
                    .put("required", true));
        }
        if (!endpoint.kind().isRead()) {
            parameters.add(describeParameter(ApiHeaders.IDEMPOTENCY_KEY, "header", String.class)
                    .put(
                            "description",
                            "A request that repeats the token and key of a saved one has no second effect"));
        }
        if (!endpoint.kind().hasJsonBody()) {
            for (RecordComponent component : endpoint.requestType().getRecordComponents()) {
                parameters.add(
                        describeParameter(SchemaRegistry.getFieldName(component), "query", component.getGenericType())
                                .put("description", Descriptions.describeField(component))
                                .put("required", RequiredFields.isRequired(component)));
            }
        }
    }

    private ObjectNode describeParameter(String name, String location, Type type) {
        return Json.MAPPER
                .createObjectNode()
                .put("name", name)
                .put("in", location)
                .set("schema", schemas.describeType(type));
    }

    private void describeContent(ObjectNode parent, String contentType, Type type) {
        parent.putObject("content").putObject(contentType).set("schema", schemas.describeType(type));
    }
}
