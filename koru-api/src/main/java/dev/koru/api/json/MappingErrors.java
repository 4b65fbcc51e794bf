package dev.koru.api.json;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import dev.koru.api.Times;
import dev.koru.api.Validation;
import java.util.Arrays;
import java.util.Collection;
import java.util.stream.Collectors;

/** Translates Jackson's exceptions into messages that name the field and the value instead of Java types. */
public final class MappingErrors {
    private MappingErrors() {}

    public static String describe(JsonProcessingException exception) {
        if (exception instanceof JsonMappingException mapping
                && !mapping.getPath().isEmpty()) {
            return formatPath(mapping) + ": " + describeCause(exception);
        }
        return describeCause(exception);
    }

    private static String describeCause(JsonProcessingException exception) {
        if (exception instanceof UnrecognizedPropertyException unknown) {
            return "unknown field; expected one of "
                    + unknown.getKnownPropertyIds().stream()
                            .map(String::valueOf)
                            .sorted()
                            .collect(Collectors.joining(", "));
        }
        if (exception instanceof InvalidNullException) {
            return "a value is required";
        }
        if (exception instanceof ValueInstantiationException && exception.getCause() != null) {
            return String.valueOf(exception.getCause().getMessage());
        }
        if (exception instanceof InvalidFormatException format) {
            return "expected " + describeType(format.getTargetType()) + ", but found "
                    + Validation.quote(String.valueOf(format.getValue()));
        }
        if (exception instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
            return "expected " + describeType(mismatch.getTargetType());
        }
        JsonLocation location = exception.getLocation();
        String message = exception.getOriginalMessage().strip();
        return location == null || location.getLineNr() < 1
                ? message
                : "near line " + location.getLineNr() + ": " + message;
    }

    /** Names the values of {@code type} in the words of a user. */
    public static String describeType(Class<?> type) {
        if (type.isEnum()) {
            return "one of "
                    + Arrays.stream(type.getEnumConstants())
                            .map(constant -> Json.formatEnum((Enum<?>) constant))
                            .collect(Collectors.joining(", "));
        }
        if (Collection.class.isAssignableFrom(type)) {
            return "a list";
        }
        return switch (type.getSimpleName()) {
            case "int", "long", "Integer", "Long" -> "an integer";
            case "double", "Double" -> "a number";
            case "boolean", "Boolean" -> "true or false";
            case "String" -> "a string";
            case "URI" -> "a URL";
            case "Instant" -> Times.DESCRIPTION;
            case "LocalTime" -> "a time of day such as 08:00";

            default -> "exactly one mapping of field names to values";
        };
    }

    private static String formatPath(JsonMappingException exception) {
        StringBuilder path = new StringBuilder();
        for (JsonMappingException.Reference reference : exception.getPath()) {
            if (reference.getFieldName() == null) {
                path.append('[').append(reference.getIndex()).append(']');
            } else {
                path.append(path.isEmpty() ? "" : ".").append(reference.getFieldName());
            }
        }
        return path.toString();
    }
}
