package dev.koru.controller.state;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.RevertOrder;
import java.util.ArrayList;
import java.util.List;

/** Divides the order of a rollback into orders of at most {@link RevertOrders#MAX_ORDER_BYTES}. */
public final class OrderParts {
    private static final int MAX_COHORT_COUNT = 2048;
    private static final int MAX_REQUEST_BYTES = 2048;

    private OrderParts() {}

    /**
     * Returns unsigned orders that cover the cohorts that {@code order} lists. Each is saved as a rollback of its own cohorts,
     * except that the last keeps the request and its idempotency key if the request fits.
     */
    public static List<RevertOrder.Builder> splitOrder(RevertOrder.Builder order) {
        List<Integer> stableIds = order.getStableCohortIdsList();
        boolean keepsRequest =
                !order.getRequest().isEmpty() && order.getRequest().size() <= MAX_REQUEST_BYTES;
        List<RevertOrder.Builder> parts = new ArrayList<>();
        for (int start = 0; start < stableIds.size(); start += MAX_COHORT_COUNT) {
            int end = Math.min(stableIds.size(), start + MAX_COHORT_COUNT);
            RevertOrder.Builder part =
                    order.clone().clearStableCohortIds().addAllStableCohortIds(stableIds.subList(start, end));
            if (end < stableIds.size() || !keepsRequest) {
                part.clearCommand().clearRequest().clearIdempotencyKey();
            }
            parts.add(part.setOrderId(RevertOrders.computeId(part)));
        }
        return parts;
    }
}
