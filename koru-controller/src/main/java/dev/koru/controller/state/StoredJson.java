package dev.koru.controller.state;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.koru.api.json.Json;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.proto.RolloutRecord;
import java.io.UncheckedIOException;

/** The API documents in the replicated state. The state machine never reads them. */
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
        return parseDocument(rollout.getSpecJson(), RolloutSpec.class);
    }

    public static RolloutPlan parsePlan(RolloutRecord rollout) {
        return parseDocument(rollout.getPlanJson(), RolloutPlan.class);
    }

    public static <T> T parseDocument(String json, Class<T> type) {
        try {
            return Json.MAPPER.readValue(json, type);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
