package dev.koru.controller.gate;

import dev.koru.api.ApiException;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.CohortLabels;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Metrics;
import dev.koru.count.history.FleetHistory;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.design.Planner;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.HistoryQuery;
import dev.koru.protocol.wire.IngestRequest;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Creates the gate's plan from a rollout's specification. */
public final class GatePlans {
    private GatePlans() {}

    /** Collects the history of all partitions, and merges it on {@code worker}. */
    /** Needs only the partitions of {@code cohortIds}. The result can include their other cohorts. */
    public static CompletableFuture<FleetHistory> fetchHistory(
            PartitionCaller partitions, ControllerState state, BitSet cohortIds, Executor worker) {
        return partitions
                .sendByCohort(
                        state,
                        cohortIds,
                        ownIds -> IngestRequest.newBuilder().setHistoryQuery(HistoryQuery.getDefaultInstance()))
                .thenApplyAsync(
                        responses -> FleetHistory.merge(responses.stream()
                                .map(response -> FleetHistory.fromBytes(
                                        response.getHistory().toByteArray()))
                                .toList()),
                        worker);
    }

    /** Can take seconds. Throws {@link ApiException} if {@code spec} is invalid. */
    public static GatePlan createPlan(
            ControllerState state,
            RolloutSpec spec,
            String modelDigest,
            BitSet targets,
            FleetHistory history,
            long seed) {
        GateSpec.Builder gateSpec = GateSpec.newBuilder()
                .setCandidateModelId(ModelDigests.toModelId(modelDigest))
                .addAllMetrics(
                        spec.metrics().isEmpty()
                                ? Metrics.listDefinitions(state)
                                : spec.metrics().stream()
                                        .map(name -> Metrics.getDefinition(state, name))
                                        .toList())
                .setWarmUpMillis(spec.warmUpSeconds() * 1000)
                .setShadow(spec.shadow())
                .setFirstAssignment(isFirstAssignment(state, modelDigest))
                .setProbesOff(!spec.probes())
                .setWatchMillis(spec.watchSeconds() * 1000)
                .setSwitchLimit(spec.maxSwitches());
        FleetTable table = state.getInventory().getTable();
        spec.stages().forEach(stage -> Cohorts.checkSites(table, stage.pilotSites()));
        List<GateCohort> cohorts = describeCohorts(state, targets);
        gateSpec.addAllStages(GateConversions.toGateStages(
                spec.stages(),
                table.getSitesList().stream().map(FleetTable.Site::getName).toList(),
                cohorts));
        spec.criticalEvents()
                .forEach(event -> gateSpec.addCriticalEvents(GateSpec.CriticalEvent.newBuilder()
                        .setMetric(Metrics.getDefinition(state, event.metric()))
                        .setCount(event.count())));
        try {
            return Planner.createPlan(gateSpec.build(), cohorts, history, seed);
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
    }

    static List<GateCohort> describeCohorts(ControllerState state, BitSet cohortIds) {
        return cohortIds.stream()
                .mapToObj(id -> describeCohort(
                        state.getInventory(), id, FeatureLevels.supportsLabelScopes(state.getSettings())))
                .toList();
    }

    private static boolean isFirstAssignment(ControllerState state, String digest) {
        return state.getRolloutsList().stream()
                        .noneMatch(rollout -> rollout.getModel().getDigest().equals(digest))
                && ComponentStates.selectByModel(state, digest).getLineages().getLineagesList().stream()
                        .flatMap(lineage -> lineage.getPromotionsList().stream())
                        .noneMatch(promotion -> promotion.getDigest().equals(digest));
    }

    private static GateCohort describeCohort(Inventory inventory, int cohortId, boolean withLabels) {
        FleetTable.Cohort cohort = inventory.getTable().getCohorts(cohortId);
        return new GateCohort(
                cohortId,
                cohort.getSiteId(),
                cohort.getHardwareRevision(),
                cohort.getTask(),
                inventory.getCohortRobotCounts(cohortId),
                withLabels
                        ? inventory
                                .getCohortLabelsOrDefault(cohortId, CohortLabels.getDefaultInstance())
                                .getLabelsList()
                        : List.of());
    }
}
