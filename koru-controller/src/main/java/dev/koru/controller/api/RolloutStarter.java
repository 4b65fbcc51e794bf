package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.gate.FreezeWindows;
import dev.koru.controller.gate.GatePlans;
import dev.koru.controller.gate.GateRunner;
import dev.koru.controller.gate.PlanDescriber;
import dev.koru.controller.model.TransferEstimator;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.policy.Policies;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.QueueEntry;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StartRollout;
import dev.koru.controller.proto.StoredPlan;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.LocalGuards;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.RequirementControl;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StartValidator;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.gate.design.Planner;
import dev.koru.gate.proto.GatePlan;
import dev.koru.protocol.Components;
import dev.koru.protocol.Releases;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The operations that plan and start rollouts. */
final class RolloutStarter {
    /** A generated seed is short enough to copy into a specification, and exact in every JSON parser. */
    private static final long MAX_GENERATED_SEED = 1_000_000_000;

    static final String FREEZE_MESSAGE = "the first stage cannot start. ";

    private final RequestExecutor requests;
    private final RolloutQueries queries;
    private final GateRunner gateRunner;
    private final PartitionCaller partitions;
    private final RolloutHeapLimit heapLimit;
    private final TransferEstimator transfers;

    RolloutStarter(
            RequestExecutor requests,
            RolloutQueries queries,
            GateRunner gateRunner,
            PartitionCaller partitions,
            RolloutHeapLimit heapLimit,
            TransferEstimator transfers) {
        this.transfers = transfers;
        this.heapLimit = heapLimit;
        this.requests = requests;
        this.queries = queries;
        this.gateRunner = gateRunner;
        this.partitions = partitions;
    }

    CompletableFuture<RolloutPlan> planRollout(RolloutSpec spec) {
        return requests.readState()
                .thenCompose(state -> createRollout(state, spec, false, true)
                        .thenApplyAsync(
                                start -> describePlan(
                                        ComponentStates.selectComponent(state, start.getRollout()), start.getRollout()),
                                requests.getBulkWorker()));
    }

    private RolloutPlan describePlan(ControllerState state, RolloutRecord rollout) {
        RolloutPlan plan = StoredDocuments.readPlan(rollout);
        List<String> notes = new ArrayList<>(Policies.describeViolations(state, rollout));
        notes.addAll(LocalGuards.describeDefaults(rollout));
        notes.addAll(
                RequirementControl.describeDependencies(state, rollout.getModel(), Rollouts.getTargetCohorts(rollout)));
        if (rollout.getModel().getComponent().equals(Components.MAIN)
                && Requirements.hasDeclaration(rollout.getModel())) {
            notes.add(
                    "Agents of feature level 6 reject a model with a version or a requirement. They keep their model until they are upgraded.");
        }
        if (Releases.hasListingFile(rollout.getModel())) {
            notes.add(
                    "Agents of feature level 6 cannot download this release. They keep their model until they are upgraded.");
        }
        return plan.withEstimates(
                notes,
                transfers.estimateTransfer(
                        state,
                        rollout.getModel(),
                        Cohorts.toSet(plan.stages().get(0).addedCohortIds())),
                transfers.estimateTransfer(state, rollout.getModel(), Cohorts.toSet(rollout.getTargetCohortIdsList())));
    }

    CompletableFuture<RolloutStatus> startRollout(MutationContext context, RolloutSpec spec) {
        Command.Builder command =
                requests.createCommand(context, "rollout.start", spec.name(), "model " + spec.model());
        return queries.describeResult(
                spec.name(),
                requests.prepareAndSave(
                        command, state -> prepareStart(state, spec, false).thenApply(command::setStartRollout)));
    }

    /** Checks everything about a start except its overlaps, and returns the rollout without a plan. */
    CompletableFuture<RolloutRecord> planQueuedRollout(ControllerState clusterState, RolloutSpec spec) {
        ControllerState state = ComponentStates.selectByModel(clusterState, spec.model());
        return queries.findUnsupportedCohorts(state.getSelectedComponent())
                .thenApplyAsync(
                        unsupported -> {
                            FreezeWindows.checkWindows(spec);
                            return new RolloutPlanner(state, spec, false, true, unsupported)
                                    .createRecord()
                                    .build();
                        },
                        requests.getBulkWorker());
    }

    CompletableFuture<ControllerState> startQueuedRollout(QueueEntry entry, RolloutSpec spec) {
        Command.Builder command = requests.createCommand(
                new MutationContext(entry.getActor(), ""),
                "rollout.start",
                spec.name(),
                "model " + spec.model() + ", from the queue");
        if (entry.hasExternalToken()) {
            command.setExternalToken(entry.getExternalToken());
        }
        return requests.prepareAndSave(
                command,
                state -> prepareStart(state, spec, false).thenApply(start -> {
                    if (!start.getRollout().getModel().getDigest().equals(entry.getDigest())) {
                        throw ApiException.conflict(
                                "model '" + spec.model() + "' has another digest than when the rollout was queued");
                    }
                    return command.setStartRollout(start.toBuilder().setQueueEntryId(entry.getId()));
                }));
    }

    CompletableFuture<RolloutStatus> retryRollout(MutationContext context, String rollout, RetryRequest request) {
        String reason = ("Retry of " + rollout + ". " + Objects.requireNonNullElse(request.reason(), "")).strip();
        Command.Builder command = requests.createDecision(context, "rollout.retry", request.name(), reason);
        return queries.describeResult(
                request.name(),
                requests.prepareAndSave(
                        command,
                        state -> prepareStart(
                                        state,
                                        findModelRetrySpec(state, rollout, request)
                                                .orElseGet(() -> createRetrySpec(
                                                        state, Rollouts.getRollout(state, rollout), request)),
                                        true)
                                .thenApply(command::setStartRollout)));
    }

    /** A restore can lose a rollout and keep its revocation, so a retry with a spec may name the revoked model instead. */
    private static Optional<RolloutSpec> findModelRetrySpec(
            ControllerState state, String subject, RetryRequest request) {
        return Optional.ofNullable(request.spec())
                .filter(spec -> {
                    ModelManifest model = Models.getModel(state, spec.model()).getManifest();
                    return model.getName().equals(subject)
                            && Rollouts.listActive(state).stream()
                                    .noneMatch(active -> active.getName().equals(subject))
                            && !StartValidator.findRevokingCohorts(
                                            ComponentStates.selectComponent(state, model.getComponent()),
                                            model.getDigest())
                                    .isEmpty();
                })
                .map(spec -> spec.withName(request.name()));
    }

    private static RolloutSpec createRetrySpec(ControllerState state, RolloutRecord original, RetryRequest request) {
        if (Rollouts.isActive(original)
                || (original.getState() == RolloutRecord.State.PROMOTED
                        && original.getRolledBackCohortIdsCount() == 0
                        && original.getExcludedCohortIdsCount() == 0)) {
            throw ApiException.conflict(Rollouts.describeState(original) + ", so there is nothing to retry");
        }
        RolloutSpec spec = Objects.requireNonNullElseGet(request.spec(), () -> StoredDocuments.readSpec(original));
        Validation.require(
                Models.getModel(state, spec.model())
                        .getManifest()
                        .getDigest()
                        .equals(original.getModel().getDigest()),
                "the spec of a retry must have the model '"
                        + original.getModel().getName() + "', but has '" + spec.model() + "'");
        return spec.withName(request.name());
    }

    private CompletableFuture<StartRollout> prepareStart(ControllerState state, RolloutSpec spec, boolean retry) {
        return createRollout(state, spec, retry, spec.seed() != null).thenApply(start -> {
            FreezeWindows.findFreeze(
                            spec,
                            state.getInventory().getTable(),
                            Cohorts.toSet(start.getFirstStep().getAdvance().getAddedCohortIdsList()),
                            requests.getWallTime())
                    .ifPresent(freeze -> {
                        throw ApiException.conflict(FREEZE_MESSAGE + freeze);
                    });
            return start.setRetry(retry).setTakeOver(spec.takeOver()).build();
        });
    }

    /** If {@code reproducible}, the first draw depends on the seed and not on the history. */
    private CompletableFuture<StartRollout.Builder> createRollout(
            ControllerState clusterState, RolloutSpec spec, boolean retry, boolean reproducible) {
        ControllerState state = ComponentStates.selectByModel(clusterState, spec.model());
        return queries.findUnsupportedCohorts(state.getSelectedComponent())
                .thenComposeAsync(
                        unsupported -> createRollout(state, spec, retry, reproducible, unsupported),
                        requests.getBulkWorker());
    }

    private CompletableFuture<StartRollout.Builder> createRollout(
            ControllerState state, RolloutSpec spec, boolean retry, boolean reproducible, BitSet unsupportedCohortIds) {
        FreezeWindows.checkWindows(spec);
        RolloutPlanner planner = new RolloutPlanner(state, spec, retry, unsupportedCohortIds);
        heapLimit.checkStart(state, planner.getTargets().cardinality());
        long seed = spec.seed() == null ? requests.generateNumber(MAX_GENERATED_SEED) : spec.seed();
        Executor worker = requests.getBulkWorker();
        return GatePlans.fetchHistory(partitions, state, planner.getTargets(), worker)
                .thenComposeAsync(
                        history -> {
                            GatePlan fitted = planner.createPlan(history, seed);
                            GatePlan plan = reproducible ? Planner.clearPoolRates(fitted) : fitted;
                            RolloutRecord rollout = planner.createRollout(
                                    plan,
                                    history,
                                    Rollouts.computeId(
                                            state,
                                            spec.name(),
                                            Models.getModel(state, spec.model())
                                                    .getManifest()
                                                    .getDigest()));
                            return requests.startOnReplica(() -> gateRunner.prepareStart(rollout))
                                    .thenApplyAsync(start -> addDescription(start, plan, planner.listNotes()), worker);
                        },
                        worker);
    }

    private static StartRollout.Builder addDescription(StartRollout.Builder start, GatePlan plan, List<String> notes) {
        RolloutPlan description = PlanDescriber.describePlan(
                start.getRollout(), plan, start.getFirstStep().getAdvance().getAddedCohortIdsList());
        return start.setRollout(start.getRollout().toBuilder()
                .setPlan(StoredDocuments.writeDocument(
                        description, StoredPlan.newBuilder().addAllNotes(notes))));
    }
}
