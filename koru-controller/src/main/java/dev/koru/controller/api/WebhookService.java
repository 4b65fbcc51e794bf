package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.webhook.Webhook;
import dev.koru.api.webhook.WebhookApi;
import dev.koru.api.webhook.WebhookBatch;
import dev.koru.api.webhook.WebhookSource;
import dev.koru.api.webhook.WebhookSpec;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.WebhookRecord;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.WebhookControl;
import dev.koru.protocol.wire.ClusterSettings;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Implements webhook registrations and their delivery cursors. */
public final class WebhookService implements WebhookApi {
    private final RequestExecutor requests;

    public WebhookService(RequestExecutor requests) {
        this.requests = requests;
    }

    /** The audit record omits the path of the URL, which can be a credential. */
    @Override
    public CompletableFuture<Webhook> createWebhook(MutationContext context, WebhookSpec spec) {
        return saveWebhook(
                        spec.name(),
                        requests.createCommand(
                                        context,
                                        "webhook.create",
                                        spec.name(),
                                        "host " + spec.url().getHost())
                                .setCreateWebhook(WebhookRecord.newBuilder()
                                        .setName(spec.name())
                                        .setUrl(spec.url().toString())
                                        .setSecret(spec.secret())
                                        .setFormat(spec.format().name())
                                        .addAllEvents(spec.events())))
                .thenApply(saved -> {
                    // The idempotency check compares only what the audit record has.
                    if (!saved.spec().equals(spec)) {
                        throw ApiException.conflict(
                                "webhook '" + spec.name()
                                        + "' was created under this idempotency key with another secret, URL, format or filter");
                    }
                    return saved;
                });
    }

    @Override
    public CompletableFuture<Webhook> deleteWebhook(MutationContext context, String name) {
        return saveWebhook(
                name,
                requests.createCommand(context, "webhook.delete", name, "").setDeleteWebhook(name));
    }

    @Override
    public CompletableFuture<List<Webhook>> listWebhooks() {
        return requests.readState()
                .thenApply(state -> state.getWebhooksList().stream()
                        .filter(webhook -> !webhook.getDeleted())
                        .map(webhook -> describeWebhook(state, webhook))
                        .toList());
    }

    @Override
    public CompletableFuture<WebhookSource> getSource() {
        return requests.callOnReplica(() -> {
            ControllerState state = requests.getReplica().getState();
            ClusterSettings settings = state.getSettings();
            if (!settings.getDashboardUrl().isEmpty()) {
                return new WebhookSource(settings.getClusterId(), URI.create(settings.getDashboardUrl()));
            }
            String leaderName =
                    requests.getReplica().getLogStatus().leaderName().orElse("");
            return new WebhookSource(
                    settings.getClusterId(),
                    state.getTopology().getNodesList().stream()
                            .filter(node -> node.getName().equals(leaderName))
                            .map(node -> NodeSpec.createApiUrl(node.getHost(), node.getBasePort()))
                            .findFirst()
                            .orElse(null));
        });
    }

    @Override
    public CompletableFuture<List<WebhookBatch>> listPendingBatches() {
        return requests.readState()
                .thenApply(state -> state.getWebhooksList().stream()
                        .filter(webhook -> !webhook.getDeleted())
                        .flatMap(webhook -> Stream.of(true, false)
                                .flatMap(urgent -> WebhookQueues.findBatch(
                                        state, readSpec(webhook), urgent, WebhookControl.getCursor(webhook, urgent))
                                        .stream()))
                        .toList());
    }

    @Override
    public CompletableFuture<Void> saveCursor(String name, boolean urgent, long deliveredSequence) {
        WebhookRecord.Builder cursor = WebhookRecord.newBuilder().setName(name);
        return CompletableFuture.allOf(requests.saveCommand(Commands.createCommand(Commands.SYSTEM_ACTOR)
                .setSaveWebhookCursor(
                        urgent
                                ? cursor.setDeliveredUrgentSequence(deliveredSequence)
                                : cursor.setDeliveredSequence(deliveredSequence))));
    }

    private CompletableFuture<Webhook> saveWebhook(String name, Command.Builder command) {
        return requests.saveCommand(command)
                .thenApply(state -> describeWebhook(
                        state,
                        state.getWebhooksList().stream()
                                .filter(webhook -> webhook.getName().equals(name))
                                .findFirst()
                                .orElseThrow()));
    }

    /** Either queue can be ahead of the other, so the delivered sequence ends before the first pending decision. */
    private static Webhook describeWebhook(ControllerState state, WebhookRecord webhook) {
        WebhookSpec spec = readSpec(webhook);
        return new Webhook(
                spec,
                Stream.of(true, false)
                        .flatMap(urgent ->
                                WebhookQueues.findBatch(state, spec, urgent, WebhookControl.getCursor(webhook, urgent))
                                        .stream())
                        .mapToLong(
                                batch -> batch.notifications().get(0).decision().sequence() - 1)
                        .reduce(
                                Math.max(webhook.getDeliveredSequence(), webhook.getDeliveredUrgentSequence()),
                                Math::min));
    }

    private static WebhookSpec readSpec(WebhookRecord webhook) {
        return new WebhookSpec(
                webhook.getName(),
                URI.create(webhook.getUrl()),
                webhook.getSecret(),
                webhook.getFormat().isEmpty()
                        ? WebhookSpec.Format.JSON
                        : WebhookSpec.Format.valueOf(webhook.getFormat()),
                List.copyOf(webhook.getEventsList()));
    }
}
