package dev.koru.api.rollout;

import dev.koru.api.MutationContext;
import dev.koru.api.PageQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Rollout operations. See {@link dev.koru.api.ControllerApi} for the threading and durability contract.
 *
 * <p>The parameter {@code rollout} is a rollout's name or id.
 */
public interface RolloutApi {
    /** Begins the message of the conflict with which a start waits for the end of another rollout of its component. */
    String OVERLAP_MESSAGE = "the targets overlap with active rollout";

    /** Computes what {@link #startRollout} would do, and changes nothing. */
    CompletableFuture<RolloutPlan> planRollout(RolloutSpec spec);

    CompletableFuture<RolloutStatus> startRollout(MutationContext context, RolloutSpec spec);

    /** Saves a rollout that starts once no active or earlier queued one of its component has its targets. Returns the queue. */
    CompletableFuture<List<QueuedRollout>> enqueueRollout(MutationContext context, RolloutSpec spec);

    CompletableFuture<List<QueuedRollout>> dequeueRollout(MutationContext context, DequeueRequest request);

    /** Lists the queued rollouts, oldest first. */
    CompletableFuture<List<QueuedRollout>> listQueue();

    /** Lists all rollouts, oldest first. */
    default CompletableFuture<List<RolloutStatus>> listRollouts() {
        return listRollouts(PageQuery.ALL);
    }

    CompletableFuture<List<RolloutStatus>> listRollouts(PageQuery page);

    /** Returns the specification with which the rollout started, with its defaults filled in. */
    CompletableFuture<RolloutSpec> getSpec(String rollout);

    CompletableFuture<RolloutStatus> getStatus(String rollout);

    /** Returns the plan with which the rollout started. */
    CompletableFuture<RolloutPlan> getPlan(String rollout);

    /** Compares the saved decisions with the models that the robots last reported. */
    CompletableFuture<RolloutProgress> getProgress(String rollout);

    CompletableFuture<Explanation> explainRollout(String rollout);

    /** Lists the matching decisions in log order. */
    CompletableFuture<List<Decision>> listDecisions(DecisionQuery query);

    /** Stops advances. The gate can still roll back. */
    CompletableFuture<RolloutStatus> pauseRollout(MutationContext context, String rollout, PauseRequest request);

    CompletableFuture<RolloutStatus> resumeRollout(MutationContext context, String rollout, PauseRequest request);

    /** Begins the next stage, or promotes the model after the last one. */
    CompletableFuture<RolloutStatus> advanceRollout(MutationContext context, String rollout, AdvanceRequest request);

    /** Permits the rollout to leave its current stage once the gate passes. */
    CompletableFuture<RolloutStatus> approveStage(MutationContext context, String rollout, ApprovalRequest request);

    /** Lets the other cohorts continue under the gate after cohort rollbacks. */
    CompletableFuture<RolloutStatus> acknowledgeRollbacks(
            MutationContext context, String rollout, ApprovalRequest request);

    CompletableFuture<RolloutStatus> rollBack(MutationContext context, String rollout, RollbackRequest request);

    /** Starts a new rollout of a model that was rolled back, by default with the original specification. */
    CompletableFuture<RolloutStatus> retryRollout(MutationContext context, String rollout, RetryRequest request);
}
