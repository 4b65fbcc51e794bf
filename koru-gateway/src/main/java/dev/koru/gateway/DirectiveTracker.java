package dev.koru.gateway;

import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.Capability;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.Hello;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one robot connection has been told, and what it has yet to be told. Runs on its shard's event loop.
 *
 * <p>It uses no lambda for orders: linking one during the first rollback would discard the compiled code of its callers.
 */
final class DirectiveTracker {
    private static final int MAX_TRACKED_ORDERS = 256;

    private final boolean obeysOrders;
    private final boolean hasComponents;
    private final boolean hasActivations;

    /** The orders that either side has sent. Every directive repeats their settlement, since a robot can reject a stamp. */
    private final List<Long> orderIds = new ArrayList<>();

    private Directive sentDirective = Directive.getDefaultInstance();
    private CombinedState sentState;

    /** The state at the previous check for a withdrawal. The robot can have it from its other connection. */
    private CombinedState previousState;

    private long addressListId;
    private int settledCount;

    DirectiveTracker(Hello hello, FleetView view, FleetView.Placement robot) {
        obeysOrders = hello.getObeysRevertOrders();
        addressListId = hello.getAddressListId();
        hasComponents = supportsComponents(hello);
        hasActivations = hello.getCapabilitiesList().contains(Capability.CAPABILITY_ACTIVATIONS);
        sentState = view.getRobotState(robot, hasComponents);
        previousState = sentState;
    }

    static boolean supportsComponents(Hello hello) {
        return hello.getObeysRevertOrders() && hello.getCapabilitiesList().contains(Capability.CAPABILITY_COMPONENTS);
    }

    void setLeaseRolloutIds(Acknowledgement.Builder acknowledgement) {
        sentState.setLeaseRolloutIds(acknowledgement);
    }

    /** Returns the present state of the components that the agent supports. */
    CombinedState getState(FleetView view, FleetView.Placement robot) {
        return view.getRobotState(robot, hasComponents);
    }

    void trackOrder(Long orderId) {
        if (!orderIds.contains(orderId)) {
            orderIds.add(orderId);
            if (orderIds.size() > MAX_TRACKED_ORDERS) {
                orderIds.remove(0);
                settledCount = 0;
            }
        }
    }

    boolean isOutdated(FleetView view, FleetView.Placement robot) {
        return !compareState(view, robot).sameOrders() || isDirectiveOutdated(view, robot);
    }

    /** Returns whether the next directive makes the robot download a model, and takes none away. */
    boolean onlyStartsDownload(FleetView view, FleetView.Placement robot) {
        return compareState(view, robot).onlyStartsDownload() && sentDirective.getCohortId() == robot.cohortId();
    }

    /** Returns whether the next directive only follows up a withdrawal. See {@link CohortState#onlyFollowsUp}. */
    boolean isFollowUp(FleetView view, FleetView.Placement robot) {
        return compareState(view, robot).onlyFollowsUp() && !hasOtherChanges(view, robot);
    }

    Directive createDirective(FleetView view, FleetView.Placement robot) {
        return ReleasedHolds.addIds(describeStates(view, robot), ReleasedHolds.listIds(view, robot.robotId()));
    }

    /** An agent that ignores orders gets the masked state. That keeps its own stamp, so it cannot stop a later rollout. */
    private Directive describeStates(FleetView view, FleetView.Placement robot) {
        return getState(view, robot)
                .completeDirective(
                        view.beginDirective(robot.cohortId()),
                        state -> RevocationExemptions.applyToRobot(
                                obeysOrders ? state.getSaved() : state.getMasked(), robot.robotId()));
    }

    /**
     * Returns the update if {@code view} can take the robot off its model, and records it as sent. It has no directive if only
     * the orders have changed.
     */
    DirectiveUpdate.@Nullable Builder takeWithdrawal(FleetView view, FleetView.Placement robot) {
        CombinedState.Change change = getState(view, robot).compareWith(previousState);
        previousState = getState(view, robot);
        if (!change.withdrawsTarget() && !compareState(view, robot).withdrawsTarget()) {
            return null;
        }
        if (!obeysOrders || !change.sameDesiredState() || isDirectiveOutdated(view, robot)) {
            return takeUpdate(view, robot);
        }
        sentState = getState(view, robot);
        return addOrders(DirectiveUpdate.newBuilder());
    }

    /** Returns the current update, and records it as sent. */
    DirectiveUpdate.Builder takeUpdate(FleetView view, FleetView.Placement robot) {
        Directive directive = createDirective(view, robot);

        DirectiveUpdate.Builder update =
                DirectiveUpdate.newBuilder().setDirective(SentRevocations.omitSent(directive, sentDirective));
        sentDirective = directive;
        sentState = getState(view, robot);
        if (hasActivations
                && FeatureLevels.supportsActivationCounts(view.getClusterView().settings())) {
            update.addCapabilities(Capability.CAPABILITY_ACTIVATIONS);
        }
        if (hasComponents
                && FeatureLevels.supportsComponents(view.getClusterView().settings())) {
            update.addCapabilities(Capability.CAPABILITY_COMPONENTS);
        }
        if (!obeysOrders) {
            return update;
        }
        settledCount = update.addAllSettledOrderIds(listSettledOrderIds(view)).getSettledOrderIdsCount();
        ClusterAddresses addresses = view.getAddresses().getList(robot.siteId());
        if (addressListId != addresses.getListId()) {
            addressListId = addresses.getListId();
            update.setAddresses(addresses);
        }
        return addOrders(update);
    }

    private DirectiveUpdate.Builder addOrders(DirectiveUpdate.Builder update) {
        for (Long orderId : sentState.getOrderIds()) {
            trackOrder(orderId);
        }
        return update.addAllRevertOrders(sentState.getOrders());
    }

    private CombinedState.Change compareState(FleetView view, FleetView.Placement robot) {
        return getState(view, robot).compareWith(sentState);
    }

    /** Ignores the stamp. */
    private boolean isDirectiveOutdated(FleetView view, FleetView.Placement robot) {
        return !compareState(view, robot).sameDesiredState()
                || hasOtherChanges(view, robot)
                || (obeysOrders && listSettledOrderIds(view).size() > settledCount);
    }

    /** Ignores the desired states and the orders. */
    private boolean hasOtherChanges(FleetView view, FleetView.Placement robot) {
        return sentDirective.getCohortId() != robot.cohortId()
                || !sentDirective
                        .getDesired()
                        .getReleasedHoldIdsList()
                        .equals(ReleasedHolds.listIds(view, robot.robotId()))
                || sentDirective.getGrantTtlMillis()
                        != view.getClusterView().settings().getGrantTtlMillis()
                || sentDirective.getLeaseMillis()
                        != view.getClusterView().settings().getLeaseMillis()
                || (obeysOrders
                        && addressListId
                                != view.getAddresses().getList(robot.siteId()).getListId());
    }

    private List<Long> listSettledOrderIds(FleetView view) {
        List<Long> settledIds = new ArrayList<>();
        for (Long orderId : orderIds) {
            if (view.isSettled(orderId)) {
                settledIds.add(orderId);
            }
        }
        return settledIds;
    }
}
