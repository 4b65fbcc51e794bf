package dev.koru.controller.api;

import dev.koru.api.PageQuery;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.gate.GateRunner;
import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The read-only rollout operations. */
final class RolloutQueries {
    private final RequestExecutor requests;
    private final GateRunner gateRunner;
    private final PartitionCaller partitions;
    private final PartitionTracker tracker;

    RolloutQueries(
            RequestExecutor requests, GateRunner gateRunner, PartitionCaller partitions, PartitionTracker tracker) {
        this.requests = requests;
        this.gateRunner = gateRunner;
        this.partitions = partitions;
        this.tracker = tracker;
    }

    CompletableFuture<List<RolloutStatus>> listRollouts(PageQuery page) {
        return readRollouts()
                .thenApply(describer -> page
                        .selectPage(
                                describer.state().getRolloutsList(), name -> Rollouts.getIndex(describer.state(), name))
                        .stream()
                        .map(describer::describeStatus)
                        .toList());
    }

    CompletableFuture<RolloutStatus> getStatus(String rollout) {
        return readRollouts().thenApply(describer -> describer.describeStatus(rollout));
    }

    CompletableFuture<RolloutSpec> getSpec(String rollout) {
        return requests.readState().thenApply(state -> StoredJson.parseSpec(Rollouts.getRollout(state, rollout)));
    }

    CompletableFuture<RolloutPlan> getPlan(String rollout) {
        return requests.readState().thenApply(state -> StoredJson.parsePlan(Rollouts.getRollout(state, rollout)));
    }

    CompletableFuture<RolloutProgress> getProgress(String rollout) {
        return requests.readState()
                .thenCompose(state -> requests.callOnReplica(tracker::listObservedModels)
                        .thenCompose(
                                observed -> new ProgressQuery(partitions, state, Rollouts.getRollout(state, rollout))
                                        .fetchProgress(observed)));
    }

    CompletableFuture<Explanation> explainRollout(String rollout) {
        return readRollouts(record -> record.getName().equals(rollout)
                        || Rollouts.formatId(record).equals(rollout))
                .thenApply(describer -> describer.explainRollout(rollout));
    }

    CompletableFuture<List<Decision>> listDecisions(DecisionQuery query) {
        return requests.readState().thenApply(state -> Decisions.selectDecisions(state, query));
    }

    /** Needs no second confirmation, whose failure would report a saved mutation as refused. */
    CompletableFuture<RolloutStatus> describeResult(String rollout, CompletableFuture<ControllerState> mutation) {
        return mutation.thenCompose(saved -> requests.callOnReplica(() -> observeRollouts(record -> false)))
                .thenApply(describer -> describer.describeStatus(rollout));
    }

    CompletableFuture<RolloutDescriber> readRollouts() {
        return readRollouts(record -> false);
    }

    private CompletableFuture<RolloutDescriber> readRollouts(Predicate<RolloutRecord> needsEvidence) {
        return requests.startOnReplica(
                () -> requests.getReplica().confirmState().thenApply(confirmed -> observeRollouts(needsEvidence)));
    }

    private RolloutDescriber observeRollouts(Predicate<RolloutRecord> needsEvidence) {
        return new RolloutDescriber(
                requests.getReplica().publishState(),
                gateRunner.explainRollouts(needsEvidence),
                requests.getWallTime());
    }
}
