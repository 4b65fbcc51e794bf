package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.StoredSelector;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.RollbackScope;
import dev.koru.controller.state.StoredDocuments;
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
        RollBack sent = toRollBack(rollout, request);
        CompletableFuture<ControllerState> saved = matchSavedForm(context, sent)
                .thenCompose(rollback -> requests.revertAndSave(requests.createDecision(
                                context, "rollout.rollback", RollbackScope.formatTarget(rollback), request.reason())
                        .setRollBack(rollback)));
        return queries.describeResult(rollout, saved)
                .thenCombine(
                        saved,
                        (status, state) ->
                                status.withOmittedCohorts(RollbackScope.findOmittedCohorts(state, sent).stream()
                                        .mapToObj(cohortId -> Cohorts.formatName(
                                                state.getInventory().getTable(), cohortId))
                                        .toList()));
    }

    private static RollBack toRollBack(String rollout, RollbackRequest request) {
        RollBack.Builder rollback = RollBack.newBuilder()
                .setRollout(rollout)
                .addAllCohortIds(request.cohortIds())
                .addAllCohortNames(request.cohortNames());
        if (request.selector() != null) {
            rollback.setSelector(StoredDocuments.writeDocument(request.selector(), StoredSelector.newBuilder()));
        }
        return rollback.build();
    }

    /**
     * The repetition of a command that was saved with cohort ids only must have that form. A name that
     * this replica does not know then needs the leader.
     */
    private CompletableFuture<RollBack> matchSavedForm(MutationContext context, RollBack rollback) {
        ControllerState local = requests.getReplica().getState();
        if (RollbackScope.isWholeRollout(rollback)
                || AuditLog.findOperation(local, context.actor(), context.idempotencyKey())
                        .filter(saved -> !saved.getTarget().equals(RollbackScope.formatTarget(rollback)))
                        .isEmpty()) {
            return CompletableFuture.completedFuture(rollback);
        }
        try {
            return CompletableFuture.completedFuture(RollbackScope.resolveCohorts(local, rollback));
        } catch (ApiException unknownName) {
            return requests.readState().thenApply(state -> RollbackScope.resolveCohorts(state, rollback));
        }
    }
}
