package dev.koru.http.webhook;

import dev.koru.api.ApiException;
import dev.koru.api.ControllerApi;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.api.webhook.Webhook;
import dev.koru.api.webhook.WebhookBatch;
import dev.koru.api.webhook.WebhookSource;
import dev.koru.api.webhook.WebhookSpec;
import dev.koru.http.ControllerCalls;
import dev.koru.runtime.ProxySettings;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers each decision to each webhook at least once, while this node is the leader. A webhook has a queue of urgent
 * decisions and one of routine decisions. Each is delivered in order, and neither waits for the other.
 *
 * <p>The queues are cursors into the decision log, saved in the replicated log after each batch. So a new leader resumes
 * where the old one stopped, and a slow receiver uses no memory and delays no other receiver. All state belongs to one
 * scheduler thread.
 */
public final class WebhookDispatcher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WebhookDispatcher.class);
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long MAX_BACKOFF_MILLIS = 60_000;
    private static final long MAX_URGENT_BACKOFF_MILLIS = 5000;

    private final ControllerApi controller;
    private final Counter failureCounter;
    private final WebhookSender sender = new WebhookSender(ProxySettings.readEnvironment());
    private final Map<QueueKey, Attempt> attempts = new HashMap<>();
    private final ScheduledExecutorService scheduler =
            Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "webhooks"));

    private record QueueKey(WebhookSpec webhook, boolean urgent) {
        static QueueKey of(WebhookBatch batch) {
            return new QueueKey(batch.webhook(), batch.urgent());
        }
    }

    /**
     * The latest delivery of one queue.
     *
     * @param unsavedSequence the last accepted decision, or 0 if the cursor is current
     * @param succeeded after a failure, it completes when the backoff ends
     */
    private record Attempt(AtomicLong unsavedSequence, CompletableFuture<Boolean> succeeded, long backoffMillis) {}

    public WebhookDispatcher(ControllerApi controller, MeterRegistry registry) {
        this.controller = controller;
        this.failureCounter = registry.counter("koru.webhook.failures");
    }

    public void start() {
        scheduler.scheduleWithFixedDelay(
                this::pollQueues, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Sends a test event at once, and fails with the cause unless the receiver accepts it. Thread-safe. */
    public CompletableFuture<Webhook> sendTestEvent(String name, String actor) {
        return controller.webhooks().listWebhooks().thenCompose(webhooks -> {
            Webhook webhook = webhooks.stream()
                    .filter(candidate -> candidate.spec().name().equals(name))
                    .findFirst()
                    .orElseThrow(() -> ApiException.notFound("webhook " + Validation.quote(name) + " does not exist"));
            return controller
                    .webhooks()
                    .getSource()
                    .thenCompose(source -> sender.sendEvents(
                            webhook.spec(), List.of(WebhookEvent.createTest(source, actor)), index -> {}))
                    .handle((sent, failure) -> {
                        if (failure != null) {
                            throw ApiException.conflict("webhook '" + name + "' did not accept the test event: "
                                    + ApiException.classifyFailure(failure).getMessage());
                        }
                        return webhook;
                    });
        });
    }

    private void pollQueues() {
        try {
            Set<QueueKey> busyQueues = saveFinishedAttempts();
            List<WebhookBatch> batches =
                    ControllerCalls.awaitResult(controller.webhooks().listPendingBatches());
            attempts.keySet().retainAll(batches.stream().map(QueueKey::of).toList());
            List<WebhookBatch> ready = batches.stream()
                    .filter(batch -> !busyQueues.contains(QueueKey.of(batch)))
                    .toList();
            if (!ready.isEmpty()) {
                WebhookSource source =
                        ControllerCalls.awaitResult(controller.webhooks().getSource());
                ready.forEach(batch -> attempts.put(QueueKey.of(batch), startAttempt(source, batch)));
            }
        } catch (ApiException e) {
            if (e.code() == ErrorCode.NOT_LEADER || e.code() == ErrorCode.NOT_FOUND) {
                attempts.values().removeIf(attempt -> attempt.succeeded().isDone());
            }
            LOGGER.debug("Webhook delivery is waiting for the controller: {}", e.getMessage());
        } catch (RuntimeException e) {
            LOGGER.error("Webhook delivery failed", e);
        }
    }

    /** Returns the queues whose attempts are still running. */
    private Set<QueueKey> saveFinishedAttempts() {
        Set<QueueKey> busyQueues = new HashSet<>();
        attempts.forEach((queue, attempt) -> {
            if (!attempt.succeeded().isDone()) {
                busyQueues.add(queue);
            } else if (attempt.unsavedSequence().get() > 0) {
                ControllerCalls.awaitResult(controller
                        .webhooks()
                        .saveCursor(
                                queue.webhook().name(),
                                queue.urgent(),
                                attempt.unsavedSequence().get()));
                attempt.unsavedSequence().set(0);
            }
        });
        return busyQueues;
    }

    private Attempt startAttempt(WebhookSource source, WebhookBatch batch) {
        Attempt previous = attempts.get(QueueKey.of(batch));
        long backoffMillis = previous == null || previous.succeeded().join()
                ? POLL_INTERVAL_MILLIS
                : Math.min(
                        batch.urgent() ? MAX_URGENT_BACKOFF_MILLIS : MAX_BACKOFF_MILLIS, 2 * previous.backoffMillis());
        AtomicLong acceptedSequence = new AtomicLong();
        List<WebhookEvent> events = batch.notifications().stream()
                .map(notification -> WebhookEvent.of(source, notification))
                .toList();
        CompletableFuture<Boolean> succeeded = sender.sendEvents(
                        batch.webhook(),
                        events,
                        index -> acceptedSequence.set(
                                batch.notifications().get(index).decision().sequence()))
                .thenApply(sent -> true)
                .exceptionallyCompose(failure -> {
                    failureCounter.increment();
                    LOGGER.warn(
                            "Webhook {} did not accept a delivery; retrying in {} ms: {}",
                            batch.webhook().name(),
                            backoffMillis,
                            failure.getMessage());
                    return new CompletableFuture<Boolean>()
                            .completeOnTimeout(false, backoffMillis, TimeUnit.MILLISECONDS);
                });
        return new Attempt(acceptedSequence, succeeded, backoffMillis);
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
    }
}
