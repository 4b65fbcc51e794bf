package dev.koru.controller.service;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Tracks which gateways have not acknowledged a revert order. Confined to one event loop. */
final class OrderReceipts {
    private static final int MAX_ORDER_COUNT = 64;

    private final Supplier<List<String>> gatewayNames;
    private final Map<Long, Set<String>> missingNamesByOrderId = new LinkedHashMap<>();

    OrderReceipts(Supplier<List<String>> gatewayNames) {
        this.gatewayNames = gatewayNames;
    }

    /** Returns whether every gateway has now acknowledged the order. */
    boolean addReceipt(long orderId, String gatewayName) {
        Set<String> missingNames =
                missingNamesByOrderId.computeIfAbsent(orderId, absent -> new HashSet<>(gatewayNames.get()));
        if (missingNamesByOrderId.size() > MAX_ORDER_COUNT) {
            missingNamesByOrderId.remove(
                    missingNamesByOrderId.keySet().iterator().next());
        }
        missingNames.remove(gatewayName);
        return missingNames.isEmpty();
    }
}
