package dev.koru.gateway;

import dev.koru.cluster.ComponentAssignments;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RevertOrder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The states of every cohort and component under one view and set of orders. It combines them on demand. Thread-safe. */
final class CombinedStates {
    private final List<RevertOrder> orders;
    private final SortedMap<String, CohortStates> statesByComponent = new TreeMap<>();
    private final Map<SortedMap<String, CohortState>, CombinedState> distinctStates = new ConcurrentHashMap<>();

    /** Both are indexed by cohort id. */
    private final AtomicReferenceArray<CombinedState> mainStates;

    private final AtomicReferenceArray<CombinedState> completeStates;

    CombinedStates(FleetTable fleet, Assignments assignments, List<RevertOrder> unsettledOrders) {
        orders = OrderSelection.removeRepetitions(unsettledOrders);
        SortedMap<String, Assignments> byComponent = ComponentAssignments.splitAssignments(assignments);
        // Robots can have a component that this view lacks, as after a restore.
        for (RevertOrder order : orders) {
            if (!byComponent.containsKey(order.getComponent())) {
                byComponent.put(
                        order.getComponent(),
                        Assignments.newBuilder()
                                .addStates(DesiredState.getDefaultInstance())
                                .addAllCohortStateIndexes(Collections.nCopies(fleet.getCohortsCount(), 0))
                                .build());
            }
        }
        byComponent.forEach((component, own) -> statesByComponent.put(
                component,
                new CohortStates(
                        fleet,
                        own,
                        orders.stream()
                                .filter(order -> order.getComponent().equals(component))
                                .toList())));
        mainStates = new AtomicReferenceArray<>(fleet.getCohortsCount());
        completeStates = new AtomicReferenceArray<>(fleet.getCohortsCount());
    }

    /** Returns the orders without repetitions and commands. */
    List<RevertOrder> getOrders() {
        return orders;
    }

    /** Without {@code allComponents}, the result has only "main". */
    CombinedState getState(int cohortId, boolean allComponents) {
        AtomicReferenceArray<CombinedState> cache = allComponents ? completeStates : mainStates;
        CombinedState state = cache.get(cohortId);
        if (state == null) {
            SortedMap<String, CohortState> states = new TreeMap<>();
            for (Map.Entry<String, CohortStates> entry : statesByComponent.entrySet()) {
                if (allComponents || entry.getKey().equals(Components.MAIN)) {
                    states.put(entry.getKey(), entry.getValue().getState(cohortId));
                }
            }
            state = distinctStates.computeIfAbsent(states, CombinedState::new);
            cache.set(cohortId, state);
        }
        return state;
    }
}
