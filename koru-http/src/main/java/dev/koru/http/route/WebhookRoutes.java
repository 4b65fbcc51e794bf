package dev.koru.http.route;

import dev.koru.api.endpoint.WebhookEndpoints;
import dev.koru.api.webhook.WebhookApi;
import dev.koru.api.webhook.WebhookInfo;
import dev.koru.http.webhook.WebhookDispatcher;

/** Connects the {@link WebhookEndpoints} to the {@link WebhookApi}. */
final class WebhookRoutes {
    private WebhookRoutes() {}

    static void bindEndpoints(EndpointRouter router, WebhookApi webhooks, WebhookDispatcher dispatcher) {
        router.bind(
                WebhookEndpoints.TEST_WEBHOOK,
                call -> dispatcher
                        .sendTestEvent(call.name(), call.requireCaller().name())
                        .thenApply(WebhookInfo::of));
        router.bindList(
                WebhookEndpoints.LIST_WEBHOOKS,
                call -> webhooks.listWebhooks()
                        .thenApply(list -> list.stream().map(WebhookInfo::of).toList()));
        router.bind(
                WebhookEndpoints.CREATE_WEBHOOK,
                call -> webhooks.createWebhook(call.context(), call.request()).thenApply(WebhookInfo::of));
        router.bind(
                WebhookEndpoints.DELETE_WEBHOOK,
                call -> webhooks.deleteWebhook(call.context(), call.name()).thenApply(WebhookInfo::of));
    }
}
