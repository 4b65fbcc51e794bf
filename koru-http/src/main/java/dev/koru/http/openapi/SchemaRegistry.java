package dev.koru.http.openapi;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.koru.api.endpoint.ItemList;
import dev.koru.api.json.Json;
import dev.koru.api.json.RequiredFields;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Derives JSON Schemas from the API records, and collects the named ones. */
final class SchemaRegistry {
    private static final PropertyNamingStrategies.SnakeCaseStrategy NAMING =
            new PropertyNamingStrategies.SnakeCaseStrategy();

    private final Map<String, ObjectNode> recordSchemas = new TreeMap<>();

    private final Map<String, JavaType> typesByName = new HashMap<>();
    private final Set<Class<?>> requestRecords = new HashSet<>();

    /** Fields with defaults are optional in records that {@code requestTypes} contain. Responses have every field. */
    SchemaRegistry(List<? extends Class<?>> requestTypes) {
        requestTypes.forEach(type -> collectRequestRecords(Json.MAPPER.constructType(type)));
    }

    private void collectRequestRecords(JavaType type) {
        if (type.isContainerType()) {
            collectRequestRecords(type.getContentType());
        } else if (type.isRecordType() && requestRecords.add(type.getRawClass())) {
            for (RecordComponent component : type.getRawClass().getRecordComponents()) {
                collectRequestRecords(Json.MAPPER.constructType(component.getGenericType()));
            }
        }
    }

    Map<String, ObjectNode> getRecordSchemas() {
        return recordSchemas;
    }

    static String getFieldName(RecordComponent component) {
        return toFieldName(component.getName());
    }

    static String toFieldName(String javaName) {
        return NAMING.translate(javaName);
    }

    ObjectNode describeType(Type genericType) {
        JavaType type = Json.MAPPER.constructType(genericType);
        Class<?> rawType = type.getRawClass();
        ObjectNode schema = Json.MAPPER.createObjectNode();
        if (rawType == List.class) {
            return schema.put("type", "array").set("items", describeType(type.getContentType()));
        }
        if (rawType == Map.class) {
            return schema.put("type", "object").set("additionalProperties", describeType(type.getContentType()));
        }
        if (rawType.isRecord()) {
            return schema.put("$ref", "#/components/schemas/" + registerRecord(type));
        }
        if (rawType.isEnum()) {
            ArrayNode values = schema.put("type", "string").putArray("enum");
            Stream.of(rawType.getEnumConstants()).forEach(constant -> values.add(Json.formatEnum((Enum<?>) constant)));
            return schema;
        }
        return switch (rawType.getSimpleName()) {
            case "int", "Integer" -> schema.put("type", "integer").put("format", "int32");
            case "long", "Long" -> schema.put("type", "integer").put("format", "int64");
            case "double", "Double" -> schema.put("type", "number");
            case "boolean", "Boolean" -> schema.put("type", "boolean");
            case "Instant" -> schema.put("type", "string").put("format", "date-time");
            case "URI" -> schema.put("type", "string").put("format", "uri");
            case "byte[]" -> schema.put("type", "string").put("format", "binary");
            case "String", "LocalTime" -> schema.put("type", "string");
            default -> throw new IllegalArgumentException("no JSON Schema is defined for " + rawType);
        };
    }

    private String registerRecord(JavaType type) {
        String name = type.hasRawClass(ItemList.class)
                ? type.containedType(0).getRawClass().getSimpleName() + "List"
                : type.getRawClass().getSimpleName();
        if (!typesByName.computeIfAbsent(name, key -> type).equals(type)) {
            // Another record has the same simple name.
            name = type.getRawClass().getCanonicalName().replace("dev.koru.api.", "");
        }
        ObjectNode schema = Json.MAPPER.createObjectNode().put("type", "object");
        if (recordSchemas.putIfAbsent(name, schema) != null) {
            return name;
        }
        ObjectNode properties = schema.put("description", Descriptions.describeType(type.getRawClass()))
                .putObject("properties");
        for (RecordComponent component : type.getRawClass().getRecordComponents()) {
            ObjectNode property = describeType(
                    Json.MAPPER.getTypeFactory().resolveMemberType(component.getGenericType(), type.getBindings()));
            if (RequiredFields.isNullable(component)) {
                properties
                        .putObject(getFieldName(component))
                        .putArray("oneOf")
                        .add(property)
                        .addObject()
                        .put("type", "null");
            } else {
                properties.set(getFieldName(component), property);
            }
            properties
                    .withObjectProperty(getFieldName(component))
                    .put("description", Descriptions.describeField(component));
            if (!requestRecords.contains(type.getRawClass()) || RequiredFields.isRequired(component)) {
                schema.withArrayProperty("required").add(getFieldName(component));
            }
        }
        return name;
    }
}
