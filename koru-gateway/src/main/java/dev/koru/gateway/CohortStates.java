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

/** The state of every cohort under one set of assignments and orders. Immutable. */
final class CohortStates {
    /** These two limits keep a message within its size limit. Further orders follow as earlier ones are settled. */
    private static final int MAX_ORDERS_PER_MESSAGE = 128;

    private static final int MAX_ORDER_BYTES_PER_MESSAGE = 768 * 1024;

    private record Key(int stateIndex, List<RevertOrder> orders) {}

    private final Assignments assignments;
    private final List<RevertOrder> orders;

    /** By the index of the desired state, for the cohorts that no order names. */
    private final List<CohortState> commonStates = new ArrayList<>();

    private final Map<Integer, CohortState> namedStates = new HashMap<>();

    CohortStates(FleetTable fleet, Assignments assignments, List<RevertOrder> unsettledOrders) {
        this.assignments = assignments;
        orders = unsettledOrders.stream()
                .map(order -> order.toBuilder().clearCommand().build())
                .toList();
        List<RevertOrder> commonOrders = selectOrders(order -> order.getStableCohortIdsCount() == 0);
        assignments.getStatesList().forEach(desired -> commonStates.add(new CohortState(desired, commonOrders)));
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

    /** Returns the orders for one message to a robot or a gateway. */
    List<RevertOrder> selectOrders(Predicate<RevertOrder> filter) {
        List<RevertOrder> selected =
                orders.stream().filter(filter).limit(MAX_ORDERS_PER_MESSAGE).toList();
        int byteCount = 0;
        for (int index = 0; index < selected.size(); index++) {
            byteCount += selected.get(index).getSerializedSize();
            if (byteCount > MAX_ORDER_BYTES_PER_MESSAGE) {
                return selected.subList(0, index);
            }
        }
        return selected;
    }

    private Key createKey(FleetTable fleet, int cohortId) {
        return new Key(
                assignments.getCohortStateIndexes(cohortId),
                selectOrders(order -> RevertOrders.coversCohort(order, StableIds.getStableCohortId(fleet, cohortId))));
    }

    private CohortState createState(Key key) {
        return new CohortState(assignments.getStates(key.stateIndex), key.orders);
    }
}
