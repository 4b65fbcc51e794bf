package dev.koru.controller.state;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;

/** Converts between JSON trees and messages with the same field names. A null value is an absent optional field. An optional array is a message with the one field {@code elements}. */
public final class MessageTrees {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final String ARRAY_FIELD = "elements";

    private MessageTrees() {}

    public static <B extends Message.Builder> B mergeTree(JsonNode tree, B builder) {
        for (Map.Entry<String, JsonNode> property : tree.properties()) {
            FieldDescriptor field = builder.getDescriptorForType().findFieldByName(property.getKey());
            if (field == null) {
                throw new IllegalArgumentException("message "
                        + builder.getDescriptorForType().getFullName() + " has no field " + property.getKey());
            }
            if (field.isRepeated()) {
                property.getValue()
                        .forEach(element -> builder.addRepeatedField(field, toValue(element, builder, field)));
            } else if (!property.getValue().isNull()) {
                builder.setField(field, toValue(property.getValue(), builder, field));
            }
        }
        return builder;
    }

    static ObjectNode toTree(Message message) {
        ObjectNode tree = NODES.objectNode();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.isRepeated()) {
                ArrayNode array = tree.putArray(field.getName());
                ((List<?>) message.getField(field)).forEach(element -> array.add(toNode(element, field)));
            } else if (!field.hasPresence() || message.hasField(field)) {
                tree.set(field.getName(), toNode(message.getField(field), field));
            }
        }
        return tree;
    }

    private static Object toValue(JsonNode node, Message.Builder parent, FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case MESSAGE ->
                mergeTree(
                                node.isArray() ? NODES.objectNode().set(ARRAY_FIELD, node) : node,
                                parent.newBuilderForField(field))
                        .build();
            case STRING -> node.asText();
            case BOOLEAN -> node.asBoolean();
            case INT -> node.asInt();
            case LONG -> node.asLong();
            case DOUBLE -> node.asDouble();
            case FLOAT, BYTE_STRING, ENUM -> throw createTypeError(field);
        };
    }

    private static JsonNode toNode(Object value, FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case MESSAGE -> {
                ObjectNode tree = toTree((Message) value);
                yield tree.has(ARRAY_FIELD) ? tree.get(ARRAY_FIELD) : tree;
            }
            case STRING -> NODES.textNode((String) value);
            case BOOLEAN -> NODES.booleanNode((Boolean) value);
            case INT -> NODES.numberNode((Integer) value);
            case LONG -> NODES.numberNode((Long) value);
            case DOUBLE -> NODES.numberNode((Double) value);
            case FLOAT, BYTE_STRING, ENUM -> throw createTypeError(field);
        };
    }

    private static IllegalArgumentException createTypeError(FieldDescriptor field) {
        return new IllegalArgumentException(
                "field " + field.getFullName() + " has the unsupported type " + field.getType());
    }
}
