package dev.koru.http.webhook;

import dev.koru.api.ApiException;
import dev.koru.api.ControllerApi;
import dev.koru.api.ErrorCode;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.api.webhook.Webhook;
import dev.koru.api.webhook.WebhookSpec;
import dev.koru.http.ControllerCalls;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers each decision to each webhook at least once and in order, while this node is the leader.
 *
 * <p>The decision log is the queue, and a webhook's cursor is saved in the replicated log after each acknowledgement.
 * So a new leader resumes where the old one stopped, and a slow receiver uses no memory and delays no other receiver.
 * All state belongs to one scheduler thread.
 */
public final class WebhookDispatcher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WebhookDispatcher.class);
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long MAX_BACKOFF_MILLIS = 60_000;

    private final ControllerApi controller;
    private final Counter failureCounter;
    private final WebhookSender sender = new WebhookSender();
    private final Map<WebhookSpec, Attempt> attempts = new HashMap<>();
    private final ScheduledExecutorService scheduler =
            Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "webhooks"));

    /** The latest delivery to one receiver. After a failure, {@code succeeded} completes when the backoff ends. */
    private record Attempt(long sequence, CompletableFuture<Boolean> succeeded, long backoffMillis) {}

    private WebhookDispatcher(ControllerApi controller, MeterRegistry registry) {
        this.controller = controller;
        this.failureCounter = registry.counter("koru.webhook.failures");
    }

    public static WebhookDispatcher start(ControllerApi controller, MeterRegistry registry) {
        WebhookDispatcher dispatcher = new WebhookDispatcher(controller, registry);
        dispatcher.scheduler.scheduleWithFixedDelay(
                dispatcher::pollWebhooks, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return dispatcher;
    }

    private void pollWebhooks() {
        try {
            List<Webhook> webhooks =
                    ControllerCalls.awaitResult(controller.webhooks().listWebhooks());
            attempts.keySet().retainAll(webhooks.stream().map(Webhook::spec).toList());
            webhooks.forEach(this::deliverNextDecision);
        } catch (ApiException e) {
            if (e.code() == ErrorCode.NOT_LEADER) {
                attempts.clear();
            }
            LOGGER.debug("Webhook delivery is waiting for the controller: {}", e.getMessage());
        } catch (RuntimeException e) {
            LOGGER.error("Webhook delivery failed", e);
        }
    }

    private void deliverNextDecision(Webhook webhook) {
        Attempt previous = attempts.get(webhook.spec());
        if (previous != null && !previous.succeeded().isDone()) {
            return;
        }
        long cursor = webhook.deliveredSequence();
        long backoffMillis = POLL_INTERVAL_MILLIS;
        if (previous != null && previous.succeeded().join()) {
            cursor = Math.max(cursor, previous.sequence());
            ControllerCalls.awaitResult(
                    controller.webhooks().saveCursor(webhook.spec().name(), cursor));
            attempts.remove(webhook.spec());
        } else if (previous != null) {
            backoffMillis = Math.min(MAX_BACKOFF_MILLIS, 2 * previous.backoffMillis());
        }
        for (Decision decision : ControllerCalls.awaitResult(
                controller.rollouts().listDecisions(new DecisionQuery(null, null, cursor, 1)))) {
            String clusterId = ControllerCalls.awaitResult(controller.cluster().getStatus())
                    .clusterId();
            attempts.put(
                    webhook.spec(), startAttempt(webhook.spec(), WebhookEvent.of(clusterId, decision), backoffMillis));
        }
    }

    private Attempt startAttempt(WebhookSpec webhook, WebhookEvent event, long backoffMillis) {
        CompletableFuture<Boolean> succeeded = sender.sendEvent(webhook, event)
                .thenApply(result -> true)
                .exceptionallyCompose(failure -> {
                    failureCounter.increment();
                    LOGGER.warn(
                            "Webhook {} did not accept decision {}; retrying in {} ms: {}",
                            webhook.name(),
                            event.decision().sequence(),
                            backoffMillis,
                            failure.getMessage());
                    return new CompletableFuture<Boolean>()
                            .completeOnTimeout(false, backoffMillis, TimeUnit.MILLISECONDS);
                });
        return new Attempt(event.decision().sequence(), succeeded, backoffMillis);
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
    }
}
