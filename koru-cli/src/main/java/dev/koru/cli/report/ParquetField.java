package dev.koru.cli.report;

import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/**
 * One field of a Parquet schema, with the code that writes it, so that the two cannot differ.
 *
 * @param <T> the row or group that has the field
 * @param <V> the field's value
 * @param getter returns null for an absent value
 */
record ParquetField<T, V>(Type type, Function<T, @Nullable V> getter, BiConsumer<RecordConsumer, V> valueWriter) {
    static <T> ParquetField<T, String> ofText(String name, Function<T, @Nullable String> getter) {
        return ofText(name, Repetition.OPTIONAL, getter);
    }

    static <T> ParquetField<T, Long> ofLong(String name, Function<T, @Nullable Long> getter) {
        return new ParquetField<>(Types.optional(PrimitiveTypeName.INT64).named(name), getter, RecordConsumer::addLong);
    }

    static <T> ParquetField<T, Double> ofDouble(String name, Function<T, @Nullable Double> getter) {
        return new ParquetField<>(
                Types.optional(PrimitiveTypeName.DOUBLE).named(name), getter, RecordConsumer::addDouble);
    }

    static <T> ParquetField<T, Boolean> ofFlag(String name, Function<T, @Nullable Boolean> getter) {
        return new ParquetField<>(
                Types.optional(PrimitiveTypeName.BOOLEAN).named(name), getter, RecordConsumer::addBoolean);
    }

    static <T> ParquetField<T, Instant> ofTime(String name, Function<T, @Nullable Instant> getter) {
        return new ParquetField<>(
                Types.optional(PrimitiveTypeName.INT64)
                        .as(LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.MILLIS))
                        .named(name),
                getter,
                (consumer, time) -> consumer.addLong(time.toEpochMilli()));
    }

    static <T, V> ParquetField<T, V> ofGroup(
            String name, Function<T, @Nullable V> getter, List<ParquetField<V, ?>> fields) {
        return new ParquetField<>(
                new GroupType(Repetition.OPTIONAL, name, listTypes(fields)),
                getter,
                (consumer, value) -> writeGroup(consumer, fields, value));
    }

    /** {@code element} must be named "element". */
    static <T, E> ParquetField<T, Collection<E>> ofList(
            String name, Function<T, @Nullable Collection<E>> getter, ParquetField<E, ?> element) {
        return ofRepeated(name, LogicalTypeAnnotation.listType(), "list", getter, List.of(element));
    }

    /** {@code value} must be named "value". */
    static <T, V> ParquetField<T, Collection<Map.Entry<String, V>>> ofMap(
            String name, Function<T, Map<String, V>> getter, ParquetField<Map.Entry<String, V>, ?> value) {
        ParquetField<Map.Entry<String, V>, String> key = ofText("key", Repetition.REQUIRED, Map.Entry::getKey);
        return ofRepeated(
                name,
                LogicalTypeAnnotation.mapType(),
                "key_value",
                row -> getter.apply(row).entrySet(),
                List.of(key, value));
    }

    static <T> List<Type> listTypes(List<ParquetField<T, ?>> fields) {
        return fields.stream().map(ParquetField::type).toList();
    }

    static <T> void writeFields(RecordConsumer consumer, List<ParquetField<T, ?>> fields, T row) {
        for (int index = 0; index < fields.size(); index++) {
            fields.get(index).writeField(consumer, index, row);
        }
    }

    private void writeField(RecordConsumer consumer, int index, T row) {
        V value = getter.apply(row);
        if (value != null) {
            consumer.startField(type.getName(), index);
            valueWriter.accept(consumer, value);
            consumer.endField(type.getName(), index);
        }
    }

    private static <T> void writeGroup(RecordConsumer consumer, List<ParquetField<T, ?>> fields, T group) {
        consumer.startGroup();
        writeFields(consumer, fields, group);
        consumer.endGroup();
    }

    private static <T> ParquetField<T, String> ofText(
            String name, Repetition repetition, Function<T, @Nullable String> getter) {
        return new ParquetField<>(
                Types.primitive(PrimitiveTypeName.BINARY, repetition)
                        .as(LogicalTypeAnnotation.stringType())
                        .named(name),
                getter,
                (consumer, text) -> consumer.addBinary(Binary.fromString(text)));
    }

    /** Lists and maps are a group around one repeated group, which an empty collection omits. */
    private static <T, E> ParquetField<T, Collection<E>> ofRepeated(
            String name,
            LogicalTypeAnnotation annotation,
            String repeatedName,
            Function<T, @Nullable Collection<E>> getter,
            List<ParquetField<E, ?>> fields) {
        Type type = Types.optionalGroup()
                .as(annotation)
                .addField(new GroupType(Repetition.REPEATED, repeatedName, listTypes(fields)))
                .named(name);
        return new ParquetField<>(type, getter, (consumer, elements) -> {
            consumer.startGroup();
            if (!elements.isEmpty()) {
                consumer.startField(repeatedName, 0);
                elements.forEach(element -> writeGroup(consumer, fields, element));
                consumer.endField(repeatedName, 0);
            }
            consumer.endGroup();
        });
    }
}
