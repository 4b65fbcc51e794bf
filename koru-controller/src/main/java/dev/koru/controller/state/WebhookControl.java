package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.WebhookRecord;
import java.util.OptionalInt;

/** Applies the commands on webhooks and their delivery cursors. */
public final class WebhookControl {
    private static final int MAX_WEBHOOK_COUNT = 32;

    private WebhookControl() {}

    static void createWebhook(Transaction transaction, WebhookRecord webhook) {
        ControllerState.Builder state = transaction.getState();
        if (findIndex(state, webhook.getName()).isPresent()) {
            throw ApiException.conflict("webhook '" + webhook.getName() + "' already exists");
        }
        if (state.getWebhooksList().stream()
                        .filter(existing -> !existing.getDeleted())
                        .count()
                >= MAX_WEBHOOK_COUNT) {
            throw ApiException.conflict("the cluster has reached the limit of " + MAX_WEBHOOK_COUNT + " webhooks");
        }
        Lists.findIndex(state.getWebhooksList(), deleted -> deleted.getName().equals(webhook.getName()))
                .ifPresent(state::removeWebhooks);
        state.addWebhooks(webhook.toBuilder().setDeliveredSequence(state.getDecisionsCount()));
    }

    static void deleteWebhook(Transaction transaction, String name) {
        ControllerState.Builder state = transaction.getState();
        int index = getIndex(state, name);
        state.setWebhooks(index, state.getWebhooks(index).toBuilder().setDeleted(true));
    }

    static void saveCursor(Transaction transaction, WebhookRecord cursor) {
        ControllerState.Builder state = transaction.getState();
        int index = getIndex(state, cursor.getName());
        Validation.requireRange(
                "delivered_sequence",
                Math.max(cursor.getDeliveredSequence(), cursor.getDeliveredUrgentSequence()),
                0,
                state.getDecisionsCount());
        WebhookRecord webhook = state.getWebhooks(index);
        WebhookRecord.Builder updated = webhook.toBuilder()
                .setDeliveredSequence(Math.max(getCursor(webhook, false), cursor.getDeliveredSequence()));
        if (transaction.supports(ControllerFeature.URGENT_WEBHOOK_CURSOR)) {
            updated.setDeliveredUrgentSequence(Math.max(getCursor(webhook, true), cursor.getDeliveredUrgentSequence()));
        }
        state.setWebhooks(index, updated);
    }

    public static long getCursor(WebhookRecord webhook, boolean urgent) {
        return urgent && webhook.hasDeliveredUrgentSequence()
                ? webhook.getDeliveredUrgentSequence()
                : webhook.getDeliveredSequence();
    }

    private static int getIndex(ControllerState.Builder state, String name) {
        return findIndex(state, name)
                .orElseThrow(() -> ApiException.notFound("webhook " + Validation.quote(name) + " does not exist"));
    }

    private static OptionalInt findIndex(ControllerState.Builder state, String name) {
        return Lists.findIndex(
                state.getWebhooksList(), webhook -> webhook.getName().equals(name) && !webhook.getDeleted());
    }
}
