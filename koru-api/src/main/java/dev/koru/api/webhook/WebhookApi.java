package dev.koru.api.webhook;

import dev.koru.api.MutationContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Webhook state. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface WebhookApi {
    /** Saves a webhook whose cursor starts at the latest decision. */
    CompletableFuture<Webhook> createWebhook(MutationContext context, WebhookSpec spec);

    CompletableFuture<Webhook> deleteWebhook(MutationContext context, String name);

    CompletableFuture<List<Webhook>> listWebhooks();

    /** Answers from this replica's own state, so that no other node can delay an urgent delivery. */
    CompletableFuture<WebhookSource> getSource();

    /** Returns a batch for each queue that is not empty. */
    CompletableFuture<List<WebhookBatch>> listPendingBatches();

    /** Raises the cursor of a queue to {@code deliveredSequence}. A lower value has no effect. It is not audited. */
    CompletableFuture<Void> saveCursor(String name, boolean urgent, long deliveredSequence);
}
