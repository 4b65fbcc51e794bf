package dev.koru.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.OrderDelivery;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderReceiptsTest {
    private static final OrderDelivery COMPLETE =
            OrderDelivery.newBuilder().setOrderId(1).build();

    private final Simulation simulation = new Simulation(1);
    private final List<OrderDelivery> reports = new ArrayList<>();
    private final OrderReceipts receipts = new OrderReceipts(
            simulation.addMachine("controller").start().createEventLoop("controller"),
            () -> List.of("gateway-1", "gateway-2"),
            reports::add);

    @Test
    void reportsOnceWhenEveryGatewayHasAcknowledged() {
        receipts.addReceipt(1, "gateway-1");
        receipts.addReceipt(1, "gateway-1");
        assertThat(reports).isEmpty();

        receipts.addReceipt(1, "gateway-2");
        assertThat(reports).containsExactly(COMPLETE);

        receipts.addReceipt(1, "gateway-2");
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(reports).containsExactly(COMPLETE);
    }

    @Test
    void namesTheMissingGatewayAfterTheTimeout() {
        receipts.addReceipt(1, "gateway-1");
        simulation.runFor(Duration.ofMillis(50));
        receipts.addReceipt(1, "gateway-2");

        assertThat(reports)
                .containsExactly(
                        COMPLETE.toBuilder().addMissingGatewayNames("gateway-2").build(), COMPLETE);
    }
}
