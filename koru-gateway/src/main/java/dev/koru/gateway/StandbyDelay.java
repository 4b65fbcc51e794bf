package dev.koru.gateway;

import dev.koru.protocol.wire.OrderDelivery;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Delays a shard's standby connections and its directives that revert nothing, so that they do not compete with a burst of
 * withdrawals for queues and processors. The robots whose active gateway lacks the order go first. See journal/first-rollback.md.
 * Runs on the shard's event loop.
 */
final class StandbyDelay {
    private static final double PERIOD_MILLIS_PER_WITHDRAWAL = 0.05;
    private static final long MAX_PERIOD_MILLIS = 50;
    private static final int DEFAULT_PERIOD_COUNT = 2;

    /** Applies once the delivery of each order is known. A robot then waits this long only if its own connection has stalled. */
    private static final int REPORTED_PERIOD_COUNT = 8;

    private final DeadlineTimer timer;
    private final Consumer<Set<String>> onGatewaysMissing;
    private final Runnable onExpiry;
    private final Set<Long> unreportedOrderIds = new HashSet<>();
    private final Map<Long, Set<String>> missingNamesByOrderId = new HashMap<>();
    private long periodMillis;
    private int elapsedPeriodCount;

    /** After each period but the last, {@code onGatewaysMissing} receives the names of the gateways that lack an order, if any. */
    StandbyDelay(EventLoop eventLoop, Consumer<Set<String>> onGatewaysMissing, Runnable onExpiry) {
        this.onGatewaysMissing = onGatewaysMissing;
        this.onExpiry = onExpiry;
        timer = new DeadlineTimer(eventLoop, this::finishPeriod);
    }

    /** Does nothing if the delay is already running. */
    void startDelay(int withdrawalCount) {
        if (!timer.isPending()) {
            periodMillis = Math.min(MAX_PERIOD_MILLIS, (long) (PERIOD_MILLIS_PER_WITHDRAWAL * withdrawalCount));
            elapsedPeriodCount = 0;
            timer.setDelay(periodMillis);
        }
    }

    void addOrder(long orderId) {
        unreportedOrderIds.add(orderId);
    }

    /** Each controller replica reports, and a gateway that has answered any of them has the order. */
    void recordDelivery(OrderDelivery delivery) {
        Set<String> reportedNames = new HashSet<>(delivery.getMissingGatewayNamesList());
        Set<String> missingNames = missingNamesByOrderId.get(delivery.getOrderId());
        if (missingNames != null) {
            missingNames.retainAll(reportedNames);
        } else if (unreportedOrderIds.remove(delivery.getOrderId())) {
            missingNamesByOrderId.put(delivery.getOrderId(), reportedNames);
        }
    }

    private void finishPeriod() {
        boolean reported = unreportedOrderIds.isEmpty() && !missingNamesByOrderId.isEmpty();
        if (++elapsedPeriodCount >= (reported ? REPORTED_PERIOD_COUNT : DEFAULT_PERIOD_COUNT)) {
            unreportedOrderIds.clear();
            missingNamesByOrderId.clear();
            onExpiry.run();
            return;
        }
        timer.setDelay(periodMillis);
        Set<String> missingNames = new HashSet<>();
        for (Set<String> names : missingNamesByOrderId.values()) {
            missingNames.addAll(names);
        }
        if (!missingNames.isEmpty()) {
            onGatewaysMissing.accept(missingNames);
        }
    }
}
