package dev.koru.controller.api;

import dev.koru.api.model.ComponentInfo;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.Components;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Builds the API's descriptions of components. */
final class ComponentDescriber {
    private ComponentDescriber() {}

    static List<ComponentInfo> describeComponents(ControllerState state) {
        return ComponentStates.selectEach(state).stream()
                .map(scoped -> new ComponentInfo(
                        Components.toDisplayName(scoped.getSelectedComponent()),
                        listKnownGoodModels(scoped),
                        listRolloutNames(scoped, Rollouts::isActive),
                        listRolloutNames(scoped, Rollouts::isWatched)))
                .toList();
    }

    private static List<ComponentInfo.KnownGoodModel> listKnownGoodModels(ControllerState state) {
        Map<String, Integer> robotCountsByDigest = new TreeMap<>();
        Cohorts.findOccupied(state.getInventory()).stream()
                .forEach(cohortId -> Lineages.findKnownGood(Lineages.getLineage(state.getLineages(), cohortId))
                        .ifPresent(promotion -> robotCountsByDigest.merge(
                                promotion.getDigest(),
                                state.getInventory().getCohortRobotCounts(cohortId),
                                Integer::sum)));
        return robotCountsByDigest.entrySet().stream()
                .map(entry -> new ComponentInfo.KnownGoodModel(
                        Models.getModel(state, entry.getKey()).getManifest().getName(), entry.getValue()))
                .sorted(Comparator.comparingInt(model -> -model.robotCount()))
                .toList();
    }

    private static List<String> listRolloutNames(ControllerState state, Predicate<RolloutRecord> filter) {
        return state.getRolloutsList().stream()
                .filter(rollout -> ComponentStates.isSelected(state, rollout) && filter.test(rollout))
                .map(RolloutRecord::getName)
                .toList();
    }
}
