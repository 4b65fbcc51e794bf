package dev.koru.api.endpoint;

import java.util.Set;

/** The endpoints of the role {@code approver}: the approval, and the reads of a rollout's page and commands. */
final class ApproverEndpoints {
    static final Set<Endpoint<?, ?>> ALL = Set.of(
            RolloutEndpoints.APPROVE_STAGE,
            RolloutEndpoints.LIST_ROLLOUTS,
            RolloutEndpoints.GET_ROLLOUT,
            RolloutEndpoints.GET_SPEC,
            RolloutEndpoints.GET_PLAN,
            RolloutEndpoints.GET_PROGRESS,
            RolloutEndpoints.EXPLAIN_ROLLOUT,
            RolloutEndpoints.LIST_DECISIONS,
            RobotEndpoints.LIST_WORST_ROBOTS,
            RobotEndpoints.LIST_HOLDS,
            ModelEndpoints.LIST_MODELS,
            ModelEndpoints.GET_DOWNLOADS,
            FleetEndpoints.LIST_COHORTS,
            ClusterEndpoints.GET_CLUSTER);

    private ApproverEndpoints() {}
}
