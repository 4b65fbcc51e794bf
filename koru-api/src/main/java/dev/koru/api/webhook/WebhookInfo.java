package dev.koru.api.webhook;

import java.net.URI;
import java.util.List;

/** A {@link Webhook} without its secret. */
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
