package dev.koru.controller.api;

import dev.koru.api.MutationContext;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.proto.RollBack;
import java.util.concurrent.CompletableFuture;

/** The rollout operations that take a model off robots. */
final class RevertService {
    private final RequestExecutor requests;
    private final RolloutQueries queries;

    RevertService(RequestExecutor requests, RolloutQueries queries) {
        this.requests = requests;
        this.queries = queries;
    }

    CompletableFuture<RolloutStatus> rollBack(MutationContext context, String rollout, RollbackRequest request) {
        String target = request.cohortIds().isEmpty() ? rollout : rollout + " cohorts " + request.cohortIds();
        return queries.describeResult(
                rollout,
                requests.revertAndSave(requests.createDecision(context, "rollout.rollback", target, request.reason())
                        .setRollBack(RollBack.newBuilder().setRollout(rollout).addAllCohortIds(request.cohortIds()))));
    }
}
