package dev.koru.controller.state;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.koru.api.json.Json;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.proto.RolloutRecord;
import java.io.UncheckedIOException;

/**
 * The JSON documents in the replicated state. The state machine never reads them. Their fields are a stored format, which
 * {@code StoredJsonTest} pins: a renamed API field needs a migration here.
 */
public final class StoredJson {
    private StoredJson() {}

    public static String formatDocument(Record document) {
        try {
            return Json.MAPPER.writeValueAsString(document);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static RolloutSpec parseSpec(RolloutRecord rollout) {
        return parseRolloutDocument(rollout.getSpecJson(), RolloutSpec.class);
    }

    public static RolloutPlan parsePlan(RolloutRecord rollout) {
        return parseRolloutDocument(rollout.getPlanJson(), RolloutPlan.class);
    }

    public static <T> T parseDocument(String json, Class<T> type) {
        return readValue(Json.MAPPER.reader(), json, type);
    }

    /** During a rolling upgrade, a leader of a later release writes the default values of fields that this one lacks. */
    private static <T> T parseRolloutDocument(String json, Class<T> type) {
        return readValue(Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES), json, type);
    }

    private static <T> T readValue(ObjectReader reader, String json, Class<T> type) {
        try {
            return reader.forType(type).readValue(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
