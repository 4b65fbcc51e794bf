package dev.koru.gateway.migration;

import dev.koru.cluster.ClusterView;
import dev.koru.cluster.NodeContext;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.FirstLevelOrders;
import dev.koru.protocol.wire.RevertOrder;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the suspend orders that the first release stored into revert orders. Runs on the gateway's control event loop. */
public final class OrderMigration {
    private static final Logger LOG = LoggerFactory.getLogger(OrderMigration.class);
    private static final String FILE_NAME = "suspend-orders.v1";

    private final NodeContext context;
    private final Map<Long, String> reasonsByRolloutId = new HashMap<>();

    /** Reads the file, and therefore blocks. */
    public OrderMigration(NodeContext context) {
        this.context = context;
        try {
            FirstLevelOrders.parseFrom(
                            context.environment().getDisk().readFile(FILE_NAME).orElse(new byte[0]))
                    .getOrdersList()
                    .forEach(order -> reasonsByRolloutId.put(order.getRolloutId(), order.getReason()));
        } catch (IOException e) {
            LOG.warn("Ignoring the unreadable file {}: {}", FILE_NAME, e.toString());
        }
    }

    /** The stored orders lack the digest, so each waits for a view that has its rollout's candidate. */
    public void convertOrders(ClusterView view, Consumer<RevertOrder> listener) {
        for (DesiredState desired : view.assignments().getStatesList()) {
            String reason = desired.hasCandidate() ? reasonsByRolloutId.remove(desired.getRolloutId()) : null;
            if (reason != null) {
                listener.accept(context.signOrder(RevertOrders.createSuspension(
                        context.clusterId(), desired.getCandidate().getDigest(), desired.getRolloutId(), reason)));
            }
        }
    }
}
