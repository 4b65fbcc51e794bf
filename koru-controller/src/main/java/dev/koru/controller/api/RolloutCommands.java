package dev.koru.controller.api;

import dev.koru.api.ActionRequest;
import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.ApprovalRequest;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.gate.FreezeWindows;
import dev.koru.controller.proto.ChangeRollout;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.EvidenceRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.EvidenceRecords;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An operator's decisions on an active rollout. */
final class RolloutCommands {
    private final RequestExecutor requests;
    private final RolloutQueries queries;

    RolloutCommands(RequestExecutor requests, RolloutQueries queries) {
        this.requests = requests;
        this.queries = queries;
    }

    CompletableFuture<RolloutStatus> pauseRollout(MutationContext context, String rollout, ActionRequest request) {
        return saveChange(
                requests.createDecision(context, "rollout.pause", rollout, request.reason()),
                beginChange(rollout).setPaused(true));
    }

    CompletableFuture<RolloutStatus> resumeRollout(MutationContext context, String rollout, ActionRequest request) {
        return saveChange(
                requests.createDecision(context, "rollout.resume", rollout, request.reason()),
                beginChange(rollout).setPaused(false));
    }

    CompletableFuture<RolloutStatus> approveStage(MutationContext context, String rollout, ApprovalRequest request) {
        return saveChange(
                requests.createDecision(context, "rollout.approve", rollout, request.reason()),
                beginChange(rollout).setApproveAtRevision(request.expectedRevision()));
    }

    CompletableFuture<RolloutStatus> advanceRollout(MutationContext context, String rollout, AdvanceRequest request) {
        Command.Builder command = requests.createDecision(
                        context, request.override() ? "rollout.override" : "rollout.advance", rollout, request.reason())
                .setChangeRollout(beginChange(rollout).setAdvanceFromRevision(request.expectedRevision()));
        return queries.describeResult(
                rollout,
                requests.prepareAndSave(
                        command,
                        state -> queries.readRollouts()
                                .thenApply(describer ->
                                        command.addAllEvidence(checkAdvance(describer, rollout, request)))));
    }

    /** Returns the fleet-wide evidence that the operator's advance is saved with. */
    private static List<EvidenceRecord> checkAdvance(
            RolloutDescriber describer, String nameOrId, AdvanceRequest request) {
        RolloutRecord rollout = Rollouts.getRollout(describer.state(), nameOrId);
        // The state machine checks the revision again, so the verdict below belongs to the stage that the advance ends.
        Rollouts.checkAdvance(rollout, request.expectedRevision());
        Explanation explanation = describer.explainRollout(nameOrId);
        boolean frozen = FreezeWindows.findFreeze(
                        StoredJson.parseSpec(rollout),
                        describer.state().getInventory().getTable(),
                        Rollouts.getNextCohorts(rollout),
                        describer.time())
                .isPresent();
        if (!request.override() && (frozen || explanation.verdict() != Explanation.Verdict.ADVANCE)) {
            throw ApiException.conflict("the stage is held, so an advance needs an override with a reason. "
                    + String.join(" ", explanation.reasons()));
        }
        return explanation.evidence().stream()
                .filter(evidence -> evidence.scope() == Evidence.Scope.FLEET)
                .map(EvidenceRecords::toRecord)
                .toList();
    }

    private static ChangeRollout.Builder beginChange(String rollout) {
        return ChangeRollout.newBuilder().setRollout(rollout);
    }

    private CompletableFuture<RolloutStatus> saveChange(Command.Builder command, ChangeRollout.Builder change) {
        return queries.describeResult(change.getRollout(), requests.saveCommand(command.setChangeRollout(change)));
    }
}
