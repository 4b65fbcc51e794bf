package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.policy.Policies;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Models;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ObservedModels;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;

/**
 * Compares a recall with the models that robots report. The state machine cannot know what the robots of a cohort without
 * a known-good model run. It needs no leader.
 */
record RecallCheck(PartitionTracker tracker) {
    /**
     * Throws {@link ApiException} if {@code command} is unconfirmed and may stop such robots. The refusal is provisional,
     * because {@code state} may lack a baseline. Call it on the replica's event loop.
     */
    void checkCommand(ControllerState clusterState, Command command) {
        ControllerState state = ComponentStates.selectByCommand(clusterState, command);
        OptionalInt modelIndex = Models.findIndex(state, command.getRecallModel());
        if (command.getConfirmed() || modelIndex.isEmpty()) {
            return;
        }
        String digest = state.getModels(modelIndex.getAsInt()).getManifest().getDigest();
        BitSet unmanaged = Cohorts.intersect(
                Cohorts.findOccupied(state.getInventory()),
                Lineages.findCohorts(
                        state.getLineages(),
                        lineage -> lineage.getPromotionsCount() == 0
                                && lineage.getClearedPromotionsCount() == 0
                                && !lineage.getRevokedDigestsList().contains(digest)));
        if (unmanaged.isEmpty()) {
            return;
        }
        // A refusal of the token takes precedence over the advice to confirm.
        Policies.checkCommand(state, command);
        long modelId = ModelDigests.toModelId(digest);
        BitSet holders = Cohorts.toSet(tracker.listObservedModels(state.getSelectedComponent()).stream()
                .flatMap(observed -> observed.getCountsList().stream())
                .filter(count -> count.getModelId() == modelId && unmanaged.get(count.getCohortId()))
                .mapToInt(ObservedModels.Count::getCohortId));
        if (!holders.isEmpty()) {
            throw createRefusal(state, holders, "report the model, and have no known-good one")
                    .toProvisional();
        }
        if (!tracker.hasCurrentObservations(state.getTopology().getPartitionsCount())) {
            throw createRefusal(
                            state,
                            unmanaged,
                            "have no known-good model and may run this one, because an ingest partition has not reported its robots")
                    .toProvisional();
        }
    }

    private static ApiException createRefusal(ControllerState state, BitSet cohortIds, String cause) {
        return ApiException.unconfirmed(
                "the recall",
                List.of("stop up to " + Cohorts.describeSet(state.getInventory(), cohortIds) + ", which " + cause));
    }
}
