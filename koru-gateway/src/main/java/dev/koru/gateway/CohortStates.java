package dev.koru.gateway;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RevertOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The state of every cohort in one component, under one set of assignments and orders. Immutable. */
final class CohortStates {
    private record Key(int stateIndex, List<RevertOrder> orders) {}

    private final Assignments assignments;
    private final List<RevertOrder> orders;

    /** By the index of the desired state, for the cohorts that no order names. */
    private final List<CohortState> commonStates = new ArrayList<>();

    private final Map<Integer, CohortState> namedStates = new HashMap<>();

    CohortStates(FleetTable fleet, Assignments assignments, List<RevertOrder> orders) {
        this.assignments = assignments;
        this.orders = orders;
        List<RevertOrder> commonOrders = filterOrders(order -> order.getStableCohortIdsCount() == 0);
        for (int index = 0; index < assignments.getStatesCount(); index++) {
            commonStates.add(createState(new Key(index, commonOrders)));
        }
        Map<Key, CohortState> distinctStates = new HashMap<>();
        List<Integer> listedIds = new ArrayList<>();
        for (RevertOrder order : orders) {
            listedIds.addAll(order.getStableCohortIdsList());
        }
        for (int cohortId : StableIds.findCohortIds(fleet, listedIds)) {
            namedStates.put(cohortId, distinctStates.computeIfAbsent(createKey(fleet, cohortId), this::createState));
        }
    }

    CohortState getState(int cohortId) {
        return namedStates.getOrDefault(cohortId, commonStates.get(assignments.getCohortStateIndexes(cohortId)));
    }

    private List<RevertOrder> filterOrders(Predicate<RevertOrder> filter) {
        return orders.stream().filter(filter).toList();
    }

    private Key createKey(FleetTable fleet, int cohortId) {
        return new Key(
                assignments.getCohortStateIndexes(cohortId),
                filterOrders(order -> RevertOrders.coversCohort(order, StableIds.getStableCohortId(fleet, cohortId))));
    }

    private CohortState createState(Key key) {
        return new CohortState(assignments.getStates(key.stateIndex), key.orders);
    }
}
