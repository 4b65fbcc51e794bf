package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.gate.FreezeWindows;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StartRollout;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredJson;
import dev.koru.gate.history.FleetHistory;
import dev.koru.protocol.wire.HistoryQuery;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The operations that plan and start rollouts. */
final class RolloutStarter {
    /** A generated seed is short enough to copy into a specification, and exact in every JSON parser. */
    private static final long MAX_GENERATED_SEED = 1_000_000_000;

    private final RequestExecutor requests;
    private final RolloutQueries queries;
    private final PartitionCaller partitions;

    RolloutStarter(RequestExecutor requests, RolloutQueries queries, PartitionCaller partitions) {
        this.requests = requests;
        this.queries = queries;
        this.partitions = partitions;
    }

    CompletableFuture<RolloutPlan> planRollout(RolloutSpec spec) {
        return requests.readState()
                .thenCompose(state -> createRollout(state, spec, false))
                .thenApply(StoredJson::parsePlan);
    }

    CompletableFuture<RolloutStatus> startRollout(MutationContext context, RolloutSpec spec) {
        Command.Builder command =
                requests.createCommand(context, "rollout.start", spec.name(), "model " + spec.model());
        return queries.describeResult(
                spec.name(),
                requests.prepareAndSave(
                        command, state -> prepareStart(state, spec, false).thenApply(command::setStartRollout)));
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
                                        createRetrySpec(state, Rollouts.getRollout(state, rollout), request),
                                        true)
                                .thenApply(command::setStartRollout)));
    }

    private static RolloutSpec createRetrySpec(ControllerState state, RolloutRecord original, RetryRequest request) {
        if (Rollouts.isActive(original)
                || (original.getState() == RolloutRecord.State.PROMOTED
                        && original.getRolledBackCohortIdsCount() == 0
                        && original.getExcludedCohortIdsCount() == 0)) {
            throw ApiException.conflict(Rollouts.describeState(original) + ", so there is nothing to retry");
        }
        RolloutSpec spec = Objects.requireNonNullElseGet(request.spec(), () -> StoredJson.parseSpec(original));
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
        return createRollout(state, spec, retry).thenApply(rollout -> {
            FreezeWindows.findFreeze(
                            spec,
                            state.getInventory().getTable(),
                            Rollouts.getCanaryCohorts(rollout),
                            requests.getWallTime())
                    .ifPresent(freeze -> {
                        throw ApiException.conflict("the first stage cannot start. " + freeze);
                    });
            return StartRollout.newBuilder()
                    .setRollout(rollout)
                    .setRetry(retry)
                    .setTakeOver(spec.takeOver())
                    .build();
        });
    }

    private CompletableFuture<RolloutRecord> createRollout(ControllerState state, RolloutSpec spec, boolean retry) {
        RolloutPlanner planner = new RolloutPlanner(state, spec, retry);
        long seed = spec.seed() == null ? requests.generateNumber(MAX_GENERATED_SEED) : spec.seed();
        return partitions
                .sendToAll(state, IngestRequest.newBuilder().setHistoryQuery(HistoryQuery.getDefaultInstance()))
                .thenApplyAsync(
                        responses -> planner.createRollout(
                                mergeHistories(responses), requests.generateNumber(Long.MAX_VALUE), seed),
                        requests.getBulkWorker());
    }

    private static FleetHistory mergeHistories(List<IngestResponse> responses) {
        return FleetHistory.merge(responses.stream()
                .map(response -> FleetHistory.fromBytes(response.getHistory().toByteArray()))
                .toList());
    }
}
