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
import dev.koru.controller.service.LocalObservation;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredDocuments;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The read-only rollout operations. */
final class RolloutQueries {
    private final RequestExecutor requests;
    private final GateRunner gateRunner;
    private final PartitionCaller partitions;
    private final PartitionTracker tracker;
    private final Supplier<LocalObservation> observer;
    private final QueryCache<RolloutProgress> progressCache;

    RolloutQueries(
            RequestExecutor requests,
            GateRunner gateRunner,
            PartitionCaller partitions,
            PartitionTracker tracker,
            Supplier<LocalObservation> observer) {
        this.observer = observer;
        this.requests = requests;
        this.gateRunner = gateRunner;
        this.partitions = partitions;
        this.tracker = tracker;
        progressCache = new QueryCache<>(requests.getReplica().getEventLoop());
    }

    CompletableFuture<List<RolloutStatus>> listRollouts(PageQuery page) {
        return readRollouts(record -> true, false)
                .thenApply(describer -> page
                        .selectPage(
                                describer.state().getRolloutsList(), name -> Rollouts.getIndex(describer.state(), name))
                        .stream()
                        .map(describer::describeStatus)
                        .toList());
    }

    CompletableFuture<RolloutStatus> getStatus(String rollout) {
        return readRollout(rollout).thenApply(describer -> describer.describeStatus(rollout));
    }

    CompletableFuture<RolloutSpec> getSpec(String rollout) {
        return requests.readState().thenApply(state -> StoredDocuments.readSpec(Rollouts.getRollout(state, rollout)));
    }

    CompletableFuture<RolloutPlan> getPlan(String rollout) {
        return requests.readState().thenApply(state -> StoredDocuments.readPlan(Rollouts.getRollout(state, rollout)));
    }

    CompletableFuture<RolloutProgress> getProgress(String rollout) {
        return requests.readState().thenCompose(state -> {
            RolloutRecord record = Rollouts.getRollout(state, rollout);
            return progressCache.getResult(
                    List.of(record.getId(), state.getStamp()),
                    () -> requests.callOnReplica(() -> Map.entry(
                                    observer.get(),
                                    tracker.listObservedModels(record.getModel().getComponent())))
                            .thenCompose(local -> new ProgressQuery(
                                            partitions,
                                            ComponentStates.selectComponent(state, record),
                                            record,
                                            local.getKey())
                                    .fetchProgress(local.getValue())));
        });
    }

    /** Returns the cohorts whose agents could not run a model of {@code component}. */
    CompletableFuture<BitSet> findUnsupportedCohorts(String component) {
        return requests.callOnReplica(() -> tracker.findUnsupportedCohorts(component));
    }

    CompletableFuture<Explanation> explainRollout(String rollout) {
        return readRollouts(matchRollout(rollout), true).thenApply(describer -> describer.explainRollout(rollout));
    }

    CompletableFuture<List<Decision>> listDecisions(DecisionQuery query) {
        return requests.readState().thenApply(state -> Decisions.selectDecisions(state, query));
    }

    /** Needs no second confirmation, whose failure would report a saved mutation as refused. */
    CompletableFuture<RolloutStatus> describeResult(String rollout, CompletableFuture<ControllerState> mutation) {
        return mutation.thenCompose(
                        saved -> requests.startOnReplica(() -> observeRollouts(matchRollout(rollout), false)))
                .thenApply(describer -> describer.describeStatus(rollout));
    }

    CompletableFuture<RolloutDescriber> readRollout(String nameOrId) {
        return readRollouts(matchRollout(nameOrId), false);
    }

    private static Predicate<RolloutRecord> matchRollout(String nameOrId) {
        return record ->
                record.getName().equals(nameOrId) || Rollouts.formatId(record).equals(nameOrId);
    }

    private CompletableFuture<RolloutDescriber> readRollouts(Predicate<RolloutRecord> filter, boolean withEvidence) {
        return requests.startOnReplica(() ->
                requests.getReplica().confirmState().thenCompose(confirmed -> observeRollouts(filter, withEvidence)));
    }

    private CompletableFuture<RolloutDescriber> observeRollouts(Predicate<RolloutRecord> filter, boolean withEvidence) {
        ControllerState state = requests.getReplica().publishState();
        return gateRunner
                .explainRollouts(state, filter, withEvidence)
                .thenApply(explanations -> new RolloutDescriber(state, explanations, requests.getWallTime()));
    }
}
