package dev.koru.api.client;

import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import java.util.List;

/** Shorthands for frequent calls of {@link RolloutEndpoints}. */
public record RolloutClient(KoruClient client) {
    public RolloutPlan planRollout(RolloutSpec spec) {
        return client.call(RolloutEndpoints.PLAN_ROLLOUT, spec);
    }

    public RolloutStatus startRollout(RolloutSpec spec) {
        return client.call(RolloutEndpoints.START_ROLLOUT, spec);
    }

    public RolloutStatus getRolloutStatus(String rollout) {
        return client.call(RolloutEndpoints.GET_ROLLOUT.forName(rollout));
    }

    public RolloutPlan getPlan(String rollout) {
        return client.call(RolloutEndpoints.GET_PLAN.forName(rollout));
    }

    public RolloutProgress getProgress(String rollout) {
        return client.call(RolloutEndpoints.GET_PROGRESS.forName(rollout));
    }

    public Explanation explainRollout(String rollout) {
        return client.call(RolloutEndpoints.EXPLAIN_ROLLOUT.forName(rollout));
    }

    public RolloutStatus advanceRollout(String rollout, AdvanceRequest request) {
        return client.call(RolloutEndpoints.ADVANCE_ROLLOUT.forName(rollout), request);
    }

    public RolloutStatus rollBack(String rollout, RollbackRequest request) {
        return client.call(RolloutEndpoints.ROLL_BACK.forName(rollout), request);
    }

    public List<Decision> listDecisions(DecisionQuery query) {
        return client.call(RolloutEndpoints.LIST_DECISIONS, query).items();
    }
}
