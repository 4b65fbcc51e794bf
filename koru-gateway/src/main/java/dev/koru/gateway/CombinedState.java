package dev.koru.gateway;

import dev.koru.protocol.Components;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ComponentState;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotOverrides;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The states of the components that one robot is told of, which share its directive. Cohorts share instances, and comparisons are
 * cached, so a rollback evaluates them a few times instead of once per connection. Thread-safe.
 */
final class CombinedState {
    /** How a state differs from an earlier one. */
    record Change(
            boolean sameDesiredState,
            boolean sameOrders,
            boolean withdrawsTarget,
            boolean onlyStartsDownload,
            boolean onlyFollowsUp) {}

    private final SortedMap<String, CohortState> statesByComponent;
    private final List<RevertOrder> orders;
    private final List<Long> orderIds;
    private final long canaryRolloutId;
    private final Map<String, Long> otherCanaryRolloutIds = new TreeMap<>();

    /** Identifies this state in the caches of later ones, without keeping it reachable. */
    private final Object cacheKey = new Object();

    private final Map<Object, Change> changes = new ConcurrentHashMap<>();

    CombinedState(SortedMap<String, CohortState> statesByComponent) {
        this.statesByComponent = statesByComponent;
        orders = OrderSelection.selectForCohort(statesByComponent.values());
        orderIds = orders.stream().map(RevertOrder::getOrderId).toList();
        canaryRolloutId = getState(Components.MAIN).getCanaryRolloutId();
        statesByComponent.forEach((component, state) -> {
            if (!component.equals(Components.MAIN) && state.getCanaryRolloutId() != 0) {
                otherCanaryRolloutIds.put(component, state.getCanaryRolloutId());
            }
        });
    }

    /** Returns {@link CohortState#EMPTY} for an unknown component. */
    CohortState getState(String component) {
        return statesByComponent.getOrDefault(component, CohortState.EMPTY);
    }

    CombinedState applyPin(RobotOverrides.Pin pin) {
        SortedMap<String, CohortState> pinned = new TreeMap<>(statesByComponent);
        pinned.replaceAll((component, state) -> PinnedStates.applyPin(state, component, pin));
        return new CombinedState(pinned);
    }

    /** Adds the desired state that {@code conversion} gives for each component. */
    Directive completeDirective(Directive.Builder directive, Function<CohortState, DesiredState> conversion) {
        for (Map.Entry<String, CohortState> entry : statesByComponent.entrySet()) {
            DesiredState desired = conversion.apply(entry.getValue());
            if (entry.getKey().equals(Components.MAIN)) {
                directive.setDesired(desired);
            } else {
                directive.addComponents(
                        ComponentState.newBuilder().setComponent(entry.getKey()).setDesired(desired));
            }
        }
        return directive.build();
    }

    /** Returns the orders of one message. */
    List<RevertOrder> getOrders() {
        return orders;
    }

    List<Long> getOrderIds() {
        return orderIds;
    }

    /** Names the rollouts whose candidates a renewal covers. */
    void setLeaseRolloutIds(Acknowledgement.Builder acknowledgement) {
        acknowledgement.setLeaseRolloutId(canaryRolloutId);
        if (!otherCanaryRolloutIds.isEmpty()) {
            acknowledgement.putAllComponentLeaseRolloutIds(otherCanaryRolloutIds);
        }
    }

    Change compareWith(CombinedState earlier) {
        Change change = changes.get(earlier.cacheKey);
        if (change == null) {
            boolean sameDesiredState = statesByComponent.keySet().equals(earlier.statesByComponent.keySet());
            boolean withdrawsTarget = false;
            boolean addsModel = false;
            boolean differsOnlyInNewModels = sameDesiredState;
            boolean onlyFollowsUp = sameDesiredState;
            for (Map.Entry<String, CohortState> entry : statesByComponent.entrySet()) {
                CohortState before = earlier.getState(entry.getKey());
                sameDesiredState &= entry.getValue().getSaved().equals(before.getSaved());
                withdrawsTarget |= entry.getValue().withdrawsTarget(before);
                addsModel |= entry.getValue().addsModel(before);
                differsOnlyInNewModels &= entry.getValue().differsOnlyInNewModels(before);
                onlyFollowsUp &= entry.getValue().onlyFollowsUp(before);
            }
            boolean sameOrders = orderIds.equals(earlier.orderIds);
            change = new Change(
                    sameDesiredState,
                    sameOrders,
                    withdrawsTarget,
                    addsModel && differsOnlyInNewModels && sameOrders && !withdrawsTarget,
                    onlyFollowsUp && !addsModel && !withdrawsTarget);
            changes.put(earlier.cacheKey, change);
        }
        return change;
    }
}
