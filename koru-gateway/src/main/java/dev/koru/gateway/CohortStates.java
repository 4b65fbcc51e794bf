package dev.koru.gateway;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.RevertOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The state of every cohort under one set of assignments and orders. Immutable. */
final class CohortStates {
    /** Keeps a message within its size limit. Further orders follow as earlier ones are settled. */
    private static final int MAX_ORDERS_PER_MESSAGE = 128;

    private record Key(int stateIndex, List<RevertOrder> orders) {}

    private final Assignments assignments;
    private final List<RevertOrder> orders;

    /** By the index of the desired state, for the cohorts that no order names. */
    private final List<CohortState> commonStates = new ArrayList<>();

    private final Map<Integer, CohortState> namedStates = new HashMap<>();

    CohortStates(Assignments assignments, List<RevertOrder> unsettledOrders) {
        this.assignments = assignments;
        orders = unsettledOrders.stream()
                .map(order -> order.toBuilder().clearCommand().build())
                .toList();
        List<RevertOrder> commonOrders = selectOrders(order -> order.getCohortIdsCount() == 0);
        assignments.getStatesList().forEach(desired -> commonStates.add(new CohortState(desired, commonOrders)));
        Map<Key, CohortState> distinctStates = new HashMap<>();
        for (RevertOrder order : orders) {
            for (int cohortId : order.getCohortIdsList()) {
                if (cohortId >= 0 && cohortId < assignments.getCohortStateIndexesCount()) {
                    namedStates.computeIfAbsent(
                            cohortId, absent -> distinctStates.computeIfAbsent(createKey(cohortId), this::createState));
                }
            }
        }
    }

    CohortState getState(int cohortId) {
        return namedStates.getOrDefault(cohortId, commonStates.get(assignments.getCohortStateIndexes(cohortId)));
    }

    /** Returns the orders for one message to a robot or a gateway. */
    List<RevertOrder> selectOrders(Predicate<RevertOrder> filter) {
        return orders.stream().filter(filter).limit(MAX_ORDERS_PER_MESSAGE).toList();
    }

    private Key createKey(int cohortId) {
        return new Key(
                assignments.getCohortStateIndexes(cohortId),
                selectOrders(order -> RevertOrders.coversCohort(order, cohortId)));
    }

    private CohortState createState(Key key) {
        return new CohortState(assignments.getStates(key.stateIndex), key.orders);
    }
}
