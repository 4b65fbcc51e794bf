package dev.koru.api.webhook;

import java.net.URI;
import java.util.List;

/**
 * A {@link Webhook} without its secret.
 *
 * @param name identifies the webhook
 * @param url the receiver
 * @param deliveredSequence every selected decision up to this sequence number has been delivered
 * @param format format of the body
 * @param events the selected events; all if empty
 */
public record WebhookInfo(
        String name, URI url, long deliveredSequence, WebhookSpec.Format format, List<String> events) {
    public static WebhookInfo of(Webhook webhook) {
        return new WebhookInfo(
                webhook.spec().name(),
                webhook.spec().url(),
                webhook.deliveredSequence(),
                webhook.spec().format(),
                webhook.spec().events());
    }
}
