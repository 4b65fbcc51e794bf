package dev.koru.http.route;

import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.rollout.RolloutApi;

/** Connects the {@link RolloutEndpoints} to the {@link RolloutApi}. */
final class RolloutRoutes {
    private RolloutRoutes() {}

    static void bindEndpoints(EndpointRouter router, RolloutApi rollouts) {
        router.bind(RolloutEndpoints.PLAN_ROLLOUT, call -> rollouts.planRollout(call.request()));
        router.bind(RolloutEndpoints.START_ROLLOUT, call -> rollouts.startRollout(call.context(), call.request()));
        router.bindList(RolloutEndpoints.LIST_QUEUE, call -> rollouts.listQueue());
        router.bindList(
                RolloutEndpoints.ENQUEUE_ROLLOUT, call -> rollouts.enqueueRollout(call.context(), call.request()));
        router.bindList(
                RolloutEndpoints.DEQUEUE_ROLLOUT, call -> rollouts.dequeueRollout(call.context(), call.request()));
        router.bindList(RolloutEndpoints.LIST_ROLLOUTS, call -> rollouts.listRollouts(call.request()));
        router.bind(RolloutEndpoints.GET_SPEC, call -> rollouts.getSpec(call.name()));
        router.bind(
                RolloutEndpoints.ACKNOWLEDGE_ROLLBACKS,
                call -> rollouts.acknowledgeRollbacks(call.context(), call.name(), call.request()));
        router.bind(RolloutEndpoints.GET_ROLLOUT, call -> rollouts.getStatus(call.name()));
        router.bind(RolloutEndpoints.GET_PLAN, call -> rollouts.getPlan(call.name()));
        router.bind(RolloutEndpoints.GET_PROGRESS, call -> rollouts.getProgress(call.name()));
        router.bind(RolloutEndpoints.EXPLAIN_ROLLOUT, call -> rollouts.explainRollout(call.name()));
        router.bind(
                RolloutEndpoints.PAUSE_ROLLOUT,
                call -> rollouts.pauseRollout(call.context(), call.name(), call.request()));
        router.bind(
                RolloutEndpoints.RESUME_ROLLOUT,
                call -> rollouts.resumeRollout(call.context(), call.name(), call.request()));
        router.bind(
                RolloutEndpoints.ADVANCE_ROLLOUT,
                call -> rollouts.advanceRollout(call.context(), call.name(), call.request()));
        router.bind(
                RolloutEndpoints.APPROVE_STAGE,
                call -> rollouts.approveStage(call.context(), call.name(), call.request()));
        router.bind(RolloutEndpoints.ROLL_BACK, call -> rollouts.rollBack(call.context(), call.name(), call.request()));
        router.bind(
                RolloutEndpoints.RETRY_ROLLOUT,
                call -> rollouts.retryRollout(call.context(), call.name(), call.request()));
        router.bindList(RolloutEndpoints.LIST_DECISIONS, call -> rollouts.listDecisions(call.request()));
    }
}
