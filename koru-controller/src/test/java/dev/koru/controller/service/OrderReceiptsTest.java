package dev.koru.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class OrderReceiptsTest {
    private final OrderReceipts receipts = new OrderReceipts(() -> List.of("gateway-1", "gateway-2"));

    @Test
    void orderIsCompleteOnceEveryGatewayHasAcknowledgedIt() {
        assertThat(receipts.addReceipt(1, "gateway-1")).isFalse();
        assertThat(receipts.addReceipt(1, "gateway-1")).isFalse();
        assertThat(receipts.addReceipt(2, "gateway-2")).isFalse();
        assertThat(receipts.addReceipt(1, "gateway-2")).isTrue();
    }
}
