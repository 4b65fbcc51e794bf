package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.rollout.DequeueRequest;
import dev.koru.api.rollout.QueuedRollout;
import dev.koru.api.rollout.RolloutApi;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.proto.ChangeQueue;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.QueueEntry;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.AccessControl;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.RolloutQueue;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.Components;
import dev.koru.protocol.FeatureLevels;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Saves queued rollouts, and starts them in their operators' names while this replica leads. */
final class QueueService {
    private static final Duration REVIEW_PERIOD = Duration.ofSeconds(1);

    /** Planning can take seconds, so a start that has to wait is not repeated at every review. */
    private static final long RETRY_DELAY_MILLIS = 10_000;

    private final RequestExecutor requests;
    private final RolloutStarter starter;
    private final Replica replica;

    // Only the replica's event loop uses these.
    private final Map<Long, Long> retryMillisByEntryId = new HashMap<>();
    private CompletableFuture<?> pendingStart = CompletableFuture.allOf();

    QueueService(RequestExecutor requests, RolloutStarter starter) {
        this.requests = requests;
        this.starter = starter;
        replica = requests.getReplica();
    }

    /** Thread-safe. */
    void start() {
        replica.getEventLoop().scheduleRepeating(REVIEW_PERIOD, this::startNextRollout);
    }

    CompletableFuture<List<QueuedRollout>> listQueue() {
        return requests.readState().thenApply(QueueService::describeQueue);
    }

    CompletableFuture<List<QueuedRollout>> enqueueRollout(MutationContext context, RolloutSpec spec) {
        Command.Builder command =
                requests.createCommand(context, "rollout.enqueue", spec.name(), "model " + spec.model());
        return requests.prepareAndSave(command, state -> {
                    if (!FeatureLevels.supportsRolloutQueue(state.getSettings())) {
                        throw ApiException.conflict("a queued rollout needs feature level 7; upgrade every node first");
                    }
                    return starter.planQueuedRollout(state, spec)
                            .thenApply(rollout -> command.setChangeQueue(
                                    ChangeQueue.newBuilder().setAdded(createEntry(rollout))));
                })
                .thenApply(QueueService::describeQueue);
    }

    CompletableFuture<List<QueuedRollout>> dequeueRollout(MutationContext context, DequeueRequest request) {
        Command.Builder command = requests.createDecision(context, "rollout.dequeue", request.name(), request.reason());
        return requests.checkAndSave(command, state -> {
                    QueueEntry entry = RolloutQueue.findEntry(state, request.name())
                            .orElseThrow(() -> ApiException.notFound("rollout '" + request.name() + "' is not queued"));
                    command.setChangeQueue(ChangeQueue.newBuilder()
                            .setEntry(QueueEntry.newBuilder().setId(entry.getId())));
                })
                .thenApply(QueueService::describeQueue);
    }

    private QueueEntry.Builder createEntry(RolloutRecord rollout) {
        return QueueEntry.newBuilder()
                .setId(requests.generateNumber(Long.MAX_VALUE))
                .setSpec(rollout.getSpec())
                .setDigest(rollout.getModel().getDigest())
                .setComponent(rollout.getModel().getComponent())
                .addAllTargetCohortIds(rollout.getTargetCohortIdsList());
    }

    private void startNextRollout() {
        ControllerState state = replica.getState();
        if (state.getQueueCount() == 0 || !replica.canAppend() || !pendingStart.isDone()) {
            return;
        }
        long nowMillis = replica.getEventLoop().getTimeMillis();
        retryMillisByEntryId.values().removeIf(retryMillis -> retryMillis <= nowMillis);
        state.getQueueList().stream()
                .filter(entry -> entry.getFailure().isEmpty()
                        && !retryMillisByEntryId.containsKey(entry.getId())
                        && RolloutQueue.findPredecessor(state, entry).isEmpty())
                .findFirst()
                .ifPresent(entry -> {
                    retryMillisByEntryId.put(entry.getId(), nowMillis + RETRY_DELAY_MILLIS);
                    pendingStart =
                            startRollout(state, entry).exceptionallyCompose(failure -> saveFailure(entry, failure));
                });
    }

    private CompletableFuture<ControllerState> startRollout(ControllerState state, QueueEntry entry) {
        // The entry has no claims, so changed rules cannot be evaluated again.
        if (entry.hasExternalToken()
                && !state.getAccess().getIdentityProvidersList().contains(entry.getIdentityProvider())) {
            return CompletableFuture.failedFuture(ApiException.forbidden("the identity provider of '" + entry.getActor()
                    + "' was changed or deleted; queue the rollout again"));
        }
        // An actor without a token has no limits.
        return entry.getActorHasToken()
                        && AccessControl.findToken(state, entry.getActor()).isEmpty()
                ? CompletableFuture.failedFuture(
                        ApiException.forbidden("token '" + entry.getActor() + "' no longer exists"))
                : starter.startQueuedRollout(entry, StoredDocuments.readDocument(entry.getSpec(), RolloutSpec.class));
    }

    /** An overlap, a freeze window and an outage end by themselves, so the entry keeps waiting. */
    private CompletableFuture<ControllerState> saveFailure(QueueEntry entry, Throwable failure) {
        ApiException refusal = ApiException.classifyFailure(failure);
        String message = String.valueOf(refusal.getMessage());
        if (refusal.code().isRetryable()
                || (refusal.code() == ErrorCode.CONFLICT
                        && (message.startsWith(RolloutApi.OVERLAP_MESSAGE)
                                || message.startsWith(RolloutStarter.FREEZE_MESSAGE)))) {
            return CompletableFuture.failedFuture(refusal);
        }
        return requests.saveCommand(Commands.createCommand(Commands.SYSTEM_ACTOR)
                .setOperation(Commands.createOperation(
                        "rollout.dequeue", entry.getSpec().getName(), message))
                .setChangeQueue(ChangeQueue.newBuilder()
                        .setEntry(QueueEntry.newBuilder().setId(entry.getId()).setFailure(message))));
    }

    private static List<QueuedRollout> describeQueue(ControllerState state) {
        return state.getQueueList().stream()
                .map(entry -> new QueuedRollout(
                        entry.getSpec().getName(),
                        entry.getSpec().getModel(),
                        Components.toDisplayName(entry.getComponent()),
                        Instant.ofEpochMilli(entry.getEpochMillis()),
                        entry.getActor(),
                        entry.getFailure().isEmpty()
                                ? RolloutQueue.findPredecessor(state, entry).orElse(null)
                                : null,
                        entry.getFailure().isEmpty() ? null : entry.getFailure()))
                .toList();
    }
}
