package dev.koru.controller.api;

import dev.koru.api.MutationContext;
import dev.koru.api.PageQuery;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.ApprovalRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.api.rollout.DequeueRequest;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.PauseRequest;
import dev.koru.api.rollout.QueuedRollout;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutApi;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.gate.GateRunner;
import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.model.TransferEstimator;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.service.LocalObservation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Implements the rollout operations by delegation to one class per kind of operation. */
public final class RolloutService implements RolloutApi {
    private final RolloutQueries queries;
    private final RolloutStarter starter;
    private final RolloutCommands commands;
    private final RevertService reverts;
    private final QueueService queue;

    public RolloutService(
            RequestExecutor requests,
            GateRunner gateRunner,
            PartitionCaller partitions,
            PartitionTracker tracker,
            Supplier<LocalObservation> observer,
            long maxHeapBytes,
            TransferEstimator transfers) {
        queries = new RolloutQueries(requests, gateRunner, partitions, tracker, observer);
        starter = new RolloutStarter(
                requests, queries, gateRunner, partitions, new RolloutHeapLimit(maxHeapBytes), transfers);
        commands = new RolloutCommands(requests, queries, gateRunner);
        reverts = new RevertService(requests, queries);
        queue = new QueueService(requests, starter);
    }

    /** Starts queued rollouts from now on, while this replica leads. Thread-safe. */
    public void start() {
        queue.start();
    }

    @Override
    public CompletableFuture<List<QueuedRollout>> listQueue() {
        return queue.listQueue();
    }

    @Override
    public CompletableFuture<List<QueuedRollout>> enqueueRollout(MutationContext context, RolloutSpec spec) {
        return queue.enqueueRollout(context, spec);
    }

    @Override
    public CompletableFuture<List<QueuedRollout>> dequeueRollout(MutationContext context, DequeueRequest request) {
        return queue.dequeueRollout(context, request);
    }

    @Override
    public CompletableFuture<RolloutPlan> planRollout(RolloutSpec spec) {
        return starter.planRollout(spec);
    }

    @Override
    public CompletableFuture<RolloutStatus> startRollout(MutationContext context, RolloutSpec spec) {
        return starter.startRollout(context, spec);
    }

    @Override
    public CompletableFuture<List<RolloutStatus>> listRollouts(PageQuery page) {
        return queries.listRollouts(page);
    }

    @Override
    public CompletableFuture<RolloutSpec> getSpec(String rollout) {
        return queries.getSpec(rollout);
    }

    @Override
    public CompletableFuture<RolloutStatus> acknowledgeRollbacks(
            MutationContext context, String rollout, ApprovalRequest request) {
        return commands.acknowledgeRollbacks(context, rollout, request);
    }

    @Override
    public CompletableFuture<RolloutStatus> getStatus(String rollout) {
        return queries.getStatus(rollout);
    }

    @Override
    public CompletableFuture<RolloutPlan> getPlan(String rollout) {
        return queries.getPlan(rollout);
    }

    @Override
    public CompletableFuture<RolloutProgress> getProgress(String rollout) {
        return queries.getProgress(rollout);
    }

    @Override
    public CompletableFuture<Explanation> explainRollout(String rollout) {
        return queries.explainRollout(rollout);
    }

    @Override
    public CompletableFuture<List<Decision>> listDecisions(DecisionQuery query) {
        return queries.listDecisions(query);
    }

    @Override
    public CompletableFuture<RolloutStatus> pauseRollout(
            MutationContext context, String rollout, PauseRequest request) {
        return commands.pauseRollout(context, rollout, request);
    }

    @Override
    public CompletableFuture<RolloutStatus> resumeRollout(
            MutationContext context, String rollout, PauseRequest request) {
        return commands.resumeRollout(context, rollout, request);
    }

    @Override
    public CompletableFuture<RolloutStatus> advanceRollout(
            MutationContext context, String rollout, AdvanceRequest request) {
        return commands.advanceRollout(context, rollout, request);
    }

    @Override
    public CompletableFuture<RolloutStatus> approveStage(
            MutationContext context, String rollout, ApprovalRequest request) {
        return commands.approveStage(context, rollout, request);
    }

    @Override
    public CompletableFuture<RolloutStatus> rollBack(MutationContext context, String rollout, RollbackRequest request) {
        return reverts.rollBack(context, rollout, request);
    }

    @Override
    public CompletableFuture<RolloutStatus> retryRollout(
            MutationContext context, String rollout, RetryRequest request) {
        return starter.retryRollout(context, rollout, request);
    }
}
