package dev.koru.controller.service;

import dev.koru.protocol.wire.OrderDelivery;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reports which gateways have not acknowledged a revert order. Confined to one event loop. */
final class OrderReceipts {
    /** From the first acknowledgement. Until then, only the last acknowledgement causes a report. */
    private static final Duration RECEIPT_TIMEOUT = Duration.ofMillis(40);

    private static final int MAX_ORDER_COUNT = 64;

    private final EventLoop eventLoop;
    private final Supplier<List<String>> gatewayNames;
    private final Consumer<OrderDelivery> listener;
    private final Map<Long, Set<String>> missingNamesByOrderId = new LinkedHashMap<>();

    OrderReceipts(EventLoop eventLoop, Supplier<List<String>> gatewayNames, Consumer<OrderDelivery> listener) {
        this.eventLoop = eventLoop;
        this.gatewayNames = gatewayNames;
        this.listener = listener;
    }

    /** Returns whether every gateway has now acknowledged the order. */
    boolean addReceipt(long orderId, String gatewayName) {
        Set<String> missingNames = missingNamesByOrderId.computeIfAbsent(orderId, this::startTimeout);
        if (missingNamesByOrderId.size() > MAX_ORDER_COUNT) {
            missingNamesByOrderId.remove(
                    missingNamesByOrderId.keySet().iterator().next());
        }
        if (missingNames.remove(gatewayName) && missingNames.isEmpty()) {
            reportDelivery(orderId, missingNames);
        }
        return missingNames.isEmpty();
    }

    private Set<String> startTimeout(long orderId) {
        Set<String> missingNames = new TreeSet<>(gatewayNames.get());
        eventLoop.schedule(RECEIPT_TIMEOUT, () -> {
            if (!missingNames.isEmpty()) {
                reportDelivery(orderId, missingNames);
            }
        });
        return missingNames;
    }

    private void reportDelivery(long orderId, Set<String> missingNames) {
        listener.accept(OrderDelivery.newBuilder()
                .setOrderId(orderId)
                .addAllMissingGatewayNames(missingNames)
                .build());
    }
}
