package dev.koru.gateway;

import dev.koru.cluster.NodeContext;
import dev.koru.cluster.SuspendClient;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.runtime.EventLoop;
import dev.koru.security.OrderSignatures;
import dev.koru.security.RootRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Accepts revert orders, and repeats them to the controllers and to other gateways until they are settled. Runs on the
 * gateway's control event loop, unless a method is marked thread-safe.
 */
final class OrderRelay {
    private static final Duration RELAY_PERIOD = Duration.ofSeconds(1);

    /** Every gateway passes orders on, so a few handshakes per period reach all gateways of a large cluster. */
    private static final int PEERS_PER_PERIOD = 4;

    private final NodeContext context;
    private final EventLoop eventLoop;
    private final ViewKeeper keeper;
    private final Consumer<ControllerRequest> controllers;
    private final Random random;
    private final OrderReach reach;
    private final PromotionRelay promotions;
    private final HoldRelay holds;

    OrderRelay(
            NodeContext context,
            EventLoop eventLoop,
            ViewKeeper keeper,
            SessionRegistry sessions,
            Consumer<ControllerRequest> controllers) {
        reach = new OrderReach(eventLoop, sessions);
        promotions = new PromotionRelay(eventLoop, controllers);
        this.context = context;
        this.eventLoop = eventLoop;
        this.keeper = keeper;
        this.controllers = controllers;
        random = new Random(context.environment().createRandom().nextLong());
        holds = new HoldRelay(eventLoop, random, keeper::getView, controllers);
    }

    /** Thread-safe. */
    void start() {
        eventLoop.scheduleRepeating(RELAY_PERIOD, () -> {
            promotions.sendReports();
            keeper.getView().getOrders().forEach(this::sendToControllers);
            keeper.listSupersededViews()
                    .forEach(view -> controllers.accept(ControllerRequest.newBuilder()
                            .setSupersededView(view)
                            .build()));
            sendToGateways();
        });
    }

    /** Thread-safe. */
    PromotionRelay getPromotions() {
        return promotions;
    }

    /** Thread-safe. */
    HoldRelay getHolds() {
        return holds;
    }

    /** Returns whether an order from a robot or an operator may be accepted. Nodes pass on only such orders. Thread-safe. */
    boolean isValid(RevertOrder order) {
        return hasValidSize(order) && context.isAuthentic(order);
    }

    /** Another gateway may have accepted an order before its signer was retired. The leader decides on it. */
    boolean isValidRelay(RevertOrder order) {
        return isValid(order) || (hasValidSize(order) && context.hasRetiredSigner(order));
    }

    private static boolean hasValidSize(RevertOrder order) {
        return order.getSerializedSize() <= RevertOrders.MAX_ORDER_BYTES
                && order.getCommand().isEmpty();
    }

    /**
     * Accepts an order that a robot holds. One with a retired signer may be forged, so only that robot obeys it. Thread-safe.
     *
     * @throws IllegalArgumentException if the order is not valid
     */
    void acceptCarriedOrder(RevertOrder order) {
        if (isValid(order)) {
            eventLoop.execute(() -> acceptOrder(order));
        } else if (!context.hasRetiredSigner(order)) {
            throw new IllegalArgumentException("a held order is not signed by a node or the operator of this cluster");
        }
    }

    /** Delivers {@code order} at once, and acknowledges it to the controllers once it is fsynced. */
    void acceptOrder(RevertOrder order) {
        RevertOrder acceptable = keeper.getView().knowsOrder(order.getOrderId()) ? order : renewSignature(order);
        if (keeper.addOrder(acceptable)) {
            sendToControllers(acceptable);
        }
        keeper.awaitWrite().thenAccept(stored -> {
            if (stored) {
                controllers.accept(ControllerRequest.newBuilder()
                        .setStoredOrderId(order.getOrderId())
                        .setMissesAffectedRobots(reach.missesAffectedRobots(order, keeper.getView()))
                        .build());
            }
        });
    }

    void sendToGateways() {
        if (keeper.getView().getOrders().isEmpty()) {
            return;
        }
        SuspendRequest request = SuspendRequest.newBuilder()
                .addAllOrders(keeper.getView().listRelayedOrders(random))
                .build();
        List<String> peerNames = new ArrayList<>(context.directory()
                .getNodeNames(node -> node.getGateway() && !node.getName().equals(context.nodeName())));
        Collections.shuffle(peerNames, random);
        peerNames.stream()
                .limit(PEERS_PER_PERIOD)
                .flatMap(name -> context.directory().findAddress(name).stream())
                .forEach(address -> SuspendClient.send(
                        context.environment().getNetwork(), eventLoop, Services.SUSPEND_RELAY, address, request));
    }

    /** A node that has missed a retirement still signs with its previous identity, which robots would refuse. */
    private RevertOrder renewSignature(RevertOrder order) {
        return OrderSignatures.getSignerRole(order) == RootRole.NODE && context.hasRetiredSigner(order)
                ? context.signOrder(order.toBuilder())
                : order;
    }

    private void sendToControllers(RevertOrder order) {
        controllers.accept(ControllerRequest.newBuilder().setRevertOrder(order).build());
    }
}
