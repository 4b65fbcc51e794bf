package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.ADMIN;
import static dev.koru.api.endpoint.Endpoint.Kind.ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.READ;

import dev.koru.api.webhook.WebhookInfo;
import dev.koru.api.webhook.WebhookSpec;

/** The endpoints of webhooks. */
public final class WebhookEndpoints {
    public static final Endpoint<NoParameters, ItemList<WebhookInfo>> LIST_WEBHOOKS =
            Endpoint.ofList(READ, "/webhooks", ADMIN, NoParameters.class, WebhookInfo.class, "List webhooks");
    public static final Endpoint<WebhookSpec, WebhookInfo> CREATE_WEBHOOK =
            Endpoint.of(ACTION, "/webhooks", ADMIN, WebhookSpec.class, WebhookInfo.class, "Create a webhook");
    public static final Endpoint<NoParameters, WebhookInfo> DELETE_WEBHOOK = Endpoint.of(
            ACTION, "/webhooks/{name}/delete", ADMIN, NoParameters.class, WebhookInfo.class, "Delete a webhook");

    public static final Endpoint<NoParameters, WebhookInfo> TEST_WEBHOOK = Endpoint.of(
            Endpoint.Kind.SLOW_ACTION,
            "/webhooks/{name}/test",
            ADMIN,
            NoParameters.class,
            WebhookInfo.class,
            "Send a test event");

    private WebhookEndpoints() {}
}
