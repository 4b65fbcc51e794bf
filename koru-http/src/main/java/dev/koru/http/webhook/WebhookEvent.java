package dev.koru.http.webhook;

import dev.koru.api.rollout.Decision;
import dev.koru.api.webhook.WebhookBatch;
import dev.koru.api.webhook.WebhookSource;
import java.net.URI;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The body of a delivery in the JSON format.
 *
 * @param id identical in every delivery of one decision, from any controller, so that receivers can deduplicate
 * @param url the dashboard page of the rollout, or of the fleet for a recall that ends no rollout
 * @param decision absent in a test event
 */
record WebhookEvent(
        int version,
        String id,
        String clusterId,
        List<String> events,
        String summary,
        @Nullable URI url,
        @Nullable Decision decision) {
    private static final int VERSION = 1;

    static WebhookEvent of(WebhookSource source, WebhookBatch.Notification notification) {
        Decision decision = notification.decision();
        String route = decision.rollout().isEmpty() ? "/#/fleet" : "/#" + decision.rollout();
        return new WebhookEvent(
                VERSION,
                source.clusterId() + "/" + decision.stamp().generation() + "/" + decision.sequence(),
                source.clusterId(),
                notification.events(),
                notification.summary(),
                source.dashboardUrl() == null ? null : source.dashboardUrl().resolve(route),
                decision);
    }

    static WebhookEvent createTest(WebhookSource source, String actor) {
        return new WebhookEvent(
                VERSION,
                source.clusterId() + "/test/" + UUID.randomUUID(),
                source.clusterId(),
                List.of("test"),
                "Test event from Koru, requested by " + actor + ".",
                source.dashboardUrl(),
                null);
    }
}
