package dev.koru.gateway;

import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.RevertOrder;
import java.util.ArrayList;
import java.util.List;

/** What one robot connection has been told, and what it has yet to be told. Runs on its shard's event loop. */
final class DirectiveTracker {
    private static final int MAX_TRACKED_ORDERS = 256;

    private final boolean obeysOrders;

    /** The orders that either side has sent. Every update repeats their settlement, since a robot can reject a stamp. */
    private final List<Long> orderIds = new ArrayList<>();

    private CohortDirective sent;
    private boolean hasSentUpdate;
    private long addressListId;
    private int settledCount;

    DirectiveTracker(Hello hello, CohortDirective first) {
        obeysOrders = hello.getObeysRevertOrders();
        addressListId = hello.getAddressListId();
        sent = first;
    }

    long getCanaryRolloutId() {
        return sent.getCanaryRolloutId();
    }

    void trackOrder(RevertOrder order) {
        if (!orderIds.contains(order.getOrderId())) {
            orderIds.add(order.getOrderId());
            if (orderIds.size() > MAX_TRACKED_ORDERS) {
                orderIds.remove(0);
                settledCount = 0;
            }
        }
    }

    boolean isWithdrawal(CohortDirective current) {
        return current.withdrawsTarget(sent);
    }

    boolean isOutdated(FleetView view, FleetView.Placement robot) {
        return !sent.hasSameContent(view.getDirective(robot.cohortId()))
                || (obeysOrders
                        && (addressListId
                                        != view.getAddresses()
                                                .getList(robot.siteId())
                                                .getListId()
                                || (!orderIds.isEmpty()
                                        && orderIds.stream()
                                                        .filter(view::isSettled)
                                                        .count()
                                                > settledCount)));
    }

    Directive selectDirective(CohortDirective directive) {
        return obeysOrders ? directive.saved() : directive.masked();
    }

    /** Returns the current update, and records it as sent. */
    DirectiveUpdate.Builder takeUpdate(FleetView view, FleetView.Placement robot) {
        Directive previous = hasSentUpdate ? sent.saved() : Directive.getDefaultInstance();
        hasSentUpdate = true;
        sent = view.getDirective(robot.cohortId());
        DirectiveUpdate.Builder update =
                DirectiveUpdate.newBuilder().setDirective(SentRevocations.omitSent(selectDirective(sent), previous));
        if (!obeysOrders) {
            return update;
        }
        sent.orders().forEach(this::trackOrder);
        if (!orderIds.isEmpty()) {
            orderIds.stream().filter(view::isSettled).forEach(update::addSettledOrderIds);
            settledCount = update.getSettledOrderIdsCount();
        }
        ClusterAddresses addresses = view.getAddresses().getList(robot.siteId());
        if (addressListId != addresses.getListId()) {
            addressListId = addresses.getListId();
            update.setAddresses(addresses);
        }
        return update.addAllRevertOrders(sent.orders());
    }
}
