package dev.koru.gateway;

import dev.koru.protocol.wire.RevertOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Chooses the unsettled orders of one message. Nothing settles without a majority, so no order that has an effect may wait
 * for earlier ones. All lists are oldest first.
 */
final class OrderSelection {
    /** An agent holds no more than this. */
    private static final int MAX_ORDERS_PER_MESSAGE = 64;

    private static final int MAX_ORDER_BYTES_PER_MESSAGE = 768 * 1024;

    private OrderSelection() {}

    /** Returns the oldest order of each scope, without its command. A repetition follows once that one is settled. */
    static List<RevertOrder> removeRepetitions(List<RevertOrder> orders) {
        Set<List<?>> scopes = new HashSet<>();
        return orders.stream()
                .filter(order -> scopes.add(List.of(
                        order.getComponent(),
                        order.getDigest(),
                        order.getRolloutId(),
                        order.getStableCohortIdsList(),
                        order.getRequest())))
                .map(order -> order.toBuilder().clearCommand().build())
                .toList();
    }

    /** Prefers one order for each model of a cohort's {@code states}, and then the newest of each component in turn. */
    static List<RevertOrder> selectForCohort(Collection<CohortState> states) {
        List<RevertOrder> orders = new ArrayList<>();
        List<RevertOrder> ranking = new ArrayList<>();
        Set<String> digests = new HashSet<>();
        for (CohortState state : states) {
            orders.addAll(state.getOrders());
            state.getOrders().stream()
                    .filter(order ->
                            CohortState.matchesState(order, state.getSaved()) && digests.add(order.getDigest()))
                    .forEach(ranking::add);
        }
        for (int offset = 1; offset <= Math.min(orders.size(), MAX_ORDERS_PER_MESSAGE); offset++) {
            for (CohortState state : states) {
                if (offset <= state.getOrders().size()) {
                    ranking.add(state.getOrders().get(state.getOrders().size() - offset));
                }
            }
        }
        return selectOrders(orders, ranking);
    }

    /** Half of a full message is the newest orders. The rest is random, so that repeated messages deliver every order. */
    static List<RevertOrder> selectForGateway(List<RevertOrder> orders, Random random) {
        List<RevertOrder> ranking = reverseOrders(orders);
        if (ranking.size() > MAX_ORDERS_PER_MESSAGE) {
            Collections.shuffle(ranking.subList(MAX_ORDERS_PER_MESSAGE / 2, ranking.size()), random);
        }
        return selectOrders(orders, ranking);
    }

    private static List<RevertOrder> reverseOrders(List<RevertOrder> orders) {
        List<RevertOrder> reversed = new ArrayList<>(orders);
        Collections.reverse(reversed);
        return reversed;
    }

    private static List<RevertOrder> selectOrders(List<RevertOrder> orders, List<RevertOrder> ranking) {
        Set<Long> orderIds = new HashSet<>();
        int byteCount = 0;
        for (RevertOrder order : ranking) {
            if (orderIds.size() == MAX_ORDERS_PER_MESSAGE
                    || byteCount + order.getSerializedSize() > MAX_ORDER_BYTES_PER_MESSAGE) {
                break;
            }
            byteCount += orderIds.add(order.getOrderId()) ? order.getSerializedSize() : 0;
        }
        return orders.stream()
                .filter(order -> orderIds.contains(order.getOrderId()))
                .toList();
    }
}
