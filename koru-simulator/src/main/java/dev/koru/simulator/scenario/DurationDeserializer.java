package dev.koru.simulator.scenario;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import dev.koru.api.Times;
import dev.koru.api.Validation;
import java.io.IOException;
import java.time.Duration;

/** Reads the syntax of {@link Times#parseDuration}. */
final class DurationDeserializer extends JsonDeserializer<Duration> {
    @Override
    public Duration deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        String text = parser.getText();
        return Times.parseDuration(text)
                .orElseThrow(() -> JsonMappingException.from(
                        parser, "expected " + Times.DURATION_DESCRIPTION + ", but found " + Validation.quote(text)));
    }
}
