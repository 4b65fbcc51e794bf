package dev.koru.api.json;

import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import dev.koru.api.Times;
import java.time.Instant;

/** Reads ISO 8601 times only. Jackson's own deserializer reads {@code 20270131} as seconds since 1970. */
final class StrictInstantDeserializer extends FromStringDeserializer<Instant> {
    private static final long serialVersionUID = 1L;

    StrictInstantDeserializer() {
        super(Instant.class);
    }

    @Override
    protected Instant _deserialize(String text, DeserializationContext context) {
        return Times.parseTime(text).orElseThrow(() -> new IllegalArgumentException("expected " + Times.DESCRIPTION));
    }
}
