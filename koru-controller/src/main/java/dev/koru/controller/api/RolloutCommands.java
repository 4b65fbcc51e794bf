package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.ApprovalRequest;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.PauseRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.gate.FreezeWindows;
import dev.koru.controller.gate.GateRunner;
import dev.koru.controller.policy.Policies;
import dev.koru.controller.proto.ChangeRollout;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StepRollout;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.wire.FleetTable;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/** An operator's decisions on an active rollout. */
final class RolloutCommands {
    private final RequestExecutor requests;
    private final RolloutQueries queries;
    private final GateRunner gateRunner;

    RolloutCommands(RequestExecutor requests, RolloutQueries queries, GateRunner gateRunner) {
        this.requests = requests;
        this.queries = queries;
        this.gateRunner = gateRunner;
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
                        state -> queries.readRollout(rollout)
                                .thenCompose(describer -> prepareAdvance(describer, rollout, request, command))
                                .thenApply(command::setStepRollout)));
    }

    private CompletableFuture<StepRollout.Builder> prepareAdvance(
            RolloutDescriber describer, String nameOrId, AdvanceRequest request, Command.Builder header) {
        RolloutRecord rollout = Rollouts.getRollout(describer.state(), nameOrId);
        // The state machine checks the revision again, so the verdict below belongs to the stage that the advance ends.
        Rollouts.checkAdvance(rollout, request.expectedRevision());
        Explanation explanation = describer.explainRollout(nameOrId);
        if (!request.override() && explanation.verdict() != Explanation.Verdict.ADVANCE) {
            throw ApiException.conflict("the stage is held, so an advance needs an override with a reason. "
                    + String.join(" ", explanation.reasons()));
        }
        // The gate makes no step for a second after its draw, so a refused request must not cause one.
        Policies.checkCommand(
                describer.state(),
                header.clone()
                        .setStepRollout(StepRollout.newBuilder().setRolloutId(rollout.getId()))
                        .build());
        return requests.startOnReplica(() -> gateRunner.prepareAdvance(rollout))
                .thenApply(advance -> applyFreezeWindows(describer, rollout, request, advance)
                        .setExpectedRevision(request.expectedRevision()));
    }

    private static StepRollout.Builder applyFreezeWindows(
            RolloutDescriber describer, RolloutRecord rollout, AdvanceRequest request, StepRollout.Builder advance) {
        RolloutSpec spec = StoredDocuments.readSpec(rollout);
        FleetTable table = describer.state().getInventory().getTable();
        BitSet added = Cohorts.toSet(advance.getStep().getAdvance().getAddedCohortIdsList());
        if (request.ignoreFreeze()) {
            return advance.addAllUnfrozenSiteIds(FreezeWindows.listFrozenSites(spec, table, added, describer.time()));
        }
        FreezeWindows.findFreeze(spec, table, added, describer.time()).ifPresent(freeze -> {
            throw ApiException.conflict(
                    "the stage is held, so an advance needs --override and --ignore-freeze. " + freeze);
        });
        return advance;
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
