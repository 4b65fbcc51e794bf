package dev.koru.controller.state;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.protobuf.Message;
import dev.koru.api.json.Json;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.migration.Upgrades;
import dev.koru.controller.proto.RolloutRecord;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/**
 * Converts between the API's records and the messages of {@code controller_documents.proto}. The state machine uses only
 * the messages, so a change of a record cannot change what a log means.
 */
public final class StoredDocuments {
    private StoredDocuments() {}

    /** Throws {@link IllegalArgumentException} if {@code document} has a field that {@code builder} lacks. */
    public static <B extends Message.Builder> B writeDocument(Record document, B builder) {
        return MessageTrees.mergeTree(Json.MAPPER.valueToTree(document), builder);
    }

    public static <T extends Record> T readDocument(Message stored, Class<T> type) {
        try {
            return Json.MAPPER.treeToValue(MessageTrees.toTree(stored), type);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static RolloutSpec readSpec(RolloutRecord rollout) {
        return readDocument(Upgrades.getSpec(rollout), RolloutSpec.class);
    }

    public static RolloutPlan readPlan(RolloutRecord rollout) {
        return readDocument(Upgrades.getPlan(rollout), RolloutPlan.class);
    }

    /** Returns text for the audit log, which nothing parses. */
    public static String formatAuditDetail(Record document) {
        return new String(Json.encode(document), StandardCharsets.UTF_8);
    }
}
