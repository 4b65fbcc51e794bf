package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.ApprovalRequest;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.PauseRequest;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.gate.FreezeDriver;
import dev.koru.controller.gate.FreezeWindows;
import dev.koru.controller.proto.ChangeRollout;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.EvidenceRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StepRollout;
import dev.koru.controller.state.EvidenceRecords;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredJson;
import dev.koru.protocol.wire.GateStep;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An operator's decisions on an active rollout. */
final class RolloutCommands {
    private final RequestExecutor requests;
    private final RolloutQueries queries;

    RolloutCommands(RequestExecutor requests, RolloutQueries queries) {
        this.requests = requests;
        this.queries = queries;
    }

    CompletableFuture<RolloutStatus> pauseRollout(MutationContext context, String rollout, PauseRequest request) {
        return saveChange(
                requests.createDecision(context, "rollout.pause", rollout, request.reason()),
                beginChange(rollout, request).setPaused(true));
    }

    CompletableFuture<RolloutStatus> resumeRollout(MutationContext context, String rollout, PauseRequest request) {
        return saveChange(
                requests.createDecision(context, "rollout.resume", rollout, request.reason()),
                beginChange(rollout, request).setPaused(false));
    }

    CompletableFuture<RolloutStatus> approveStage(MutationContext context, String rollout, ApprovalRequest request) {
        return saveChange(
                requests.createDecision(context, "rollout.approve", rollout, request.reason()),
                beginChange(rollout).setApproveAtRevision(request.expectedRevision()));
    }

    CompletableFuture<RolloutStatus> acknowledgeRollbacks(
            MutationContext context, String rollout, ApprovalRequest request) {
        return saveChange(
                requests.createDecision(context, "rollout.acknowledge", rollout, request.reason()),
                beginChange(rollout).setAcknowledgeAtRevision(request.expectedRevision()));
    }

    CompletableFuture<RolloutStatus> advanceRollout(MutationContext context, String rollout, AdvanceRequest request) {
        Command.Builder command = requests.createDecision(
                context, request.override() ? "rollout.override" : "rollout.advance", rollout, request.reason());
        return queries.describeResult(
                rollout,
                requests.prepareAndSave(
                        command,
                        state -> queries.readRollouts()
                                .thenApply(
                                        describer -> command.addAllEvidence(checkAdvance(describer, rollout, request))
                                                .setStepRollout(createAdvance(describer, rollout, request)))));
    }

    /** Returns the fleet-wide evidence that the operator's advance is saved with. */
    private static List<EvidenceRecord> checkAdvance(
            RolloutDescriber describer, String nameOrId, AdvanceRequest request) {
        RolloutRecord rollout = Rollouts.getRollout(describer.state(), nameOrId);
        // The state machine checks the revision again, so the verdict below belongs to the stage that the advance ends.
        Rollouts.checkAdvance(rollout, request.expectedRevision());
        Explanation explanation = describer.explainRollout(nameOrId);
        Optional<String> freeze = FreezeWindows.findFreeze(
                StoredJson.parseSpec(rollout),
                describer.state().getInventory().getTable(),
                Rollouts.getNextCohorts(rollout),
                describer.time());
        if (freeze.isPresent() && !request.ignoreFreeze()) {
            throw ApiException.conflict(
                    "the stage is held, so an advance needs --override and --ignore-freeze. " + freeze.get());
        }
        if (!request.override() && explanation.verdict() != Explanation.Verdict.ADVANCE) {
            throw ApiException.conflict("the stage is held, so an advance needs an override with a reason. "
                    + String.join(" ", explanation.reasons()));
        }
        return explanation.evidence().stream()
                .filter(evidence -> evidence.scope() == Evidence.Scope.FLEET)
                .map(EvidenceRecords::toRecord)
                .toList();
    }

    private static StepRollout.Builder createAdvance(
            RolloutDescriber describer, String nameOrId, AdvanceRequest request) {
        RolloutRecord rollout = Rollouts.getRollout(describer.state(), nameOrId);
        StepRollout.Builder advance = StepRollout.newBuilder()
                .setRolloutId(rollout.getId())
                .setExpectedRevision(request.expectedRevision())
                .setStep(createStep(rollout));
        if (request.ignoreFreeze()) {
            advance.addAllUnfrozenSiteIds(FreezeDriver.listFrozenSites(
                    StoredJson.parseSpec(rollout).freezeWindows(),
                    describer.state().getInventory().getTable(),
                    describer.time()));
        }
        return advance;
    }

    private static GateStep.Builder createStep(RolloutRecord rollout) {
        GateStep.Builder step = GateStep.newBuilder().setExpectedStepCount(rollout.getGateStepCount());
        int nextIndex = rollout.getStageIndex() + 1;
        return nextIndex == rollout.getStagesCount()
                ? step.setPromote(true)
                : step.setAdvance(GateStep.Advance.newBuilder().setStageIndex(nextIndex));
    }

    private static ChangeRollout.Builder beginChange(String rollout, PauseRequest request) {
        return request.expectedRevision() == null
                ? beginChange(rollout)
                : beginChange(rollout).setExpectedRevision(request.expectedRevision());
    }

    private static ChangeRollout.Builder beginChange(String rollout) {
        return ChangeRollout.newBuilder().setRollout(rollout);
    }

    private CompletableFuture<RolloutStatus> saveChange(Command.Builder command, ChangeRollout.Builder change) {
        return queries.describeResult(change.getRollout(), requests.saveCommand(command.setChangeRollout(change)));
    }
}
