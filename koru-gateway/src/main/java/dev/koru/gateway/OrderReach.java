package dev.koru.gateway;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.runtime.EventLoop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Determines whether a revert order reaches a robot that it affects. Runs on the gateway's control event loop. */
final class OrderReach {
    /** Every controller repeats an order twice a second, so this bounds the scans of the sessions. */
    private static final long CACHE_MILLIS = 400;

    private final EventLoop eventLoop;
    private final SessionRegistry sessions;
    private final BitSet connectedCohortIds = new BitSet();
    private final Map<Long, Boolean> resultsByOrderId = new HashMap<>();
    private long cacheEndMillis = Long.MIN_VALUE;

    OrderReach(EventLoop eventLoop, SessionRegistry sessions) {
        this.eventLoop = eventLoop;
        this.sessions = sessions;
    }

    /** Returns whether cohorts of {@code order} have its model in {@code view}, and it affects no robot of this gateway. */
    boolean missesAffectedRobots(RevertOrder order, FleetView view) {
        if (eventLoop.getTimeMillis() >= cacheEndMillis) {
            cacheEndMillis = eventLoop.getTimeMillis() + CACHE_MILLIS;
            resultsByOrderId.clear();
            connectedCohortIds.clear();
            sessions.getRobotNames()
                    .forEach(name ->
                            view.findRobot(name).ifPresent(placement -> connectedCohortIds.set(placement.cohortId())));
        }
        return resultsByOrderId.computeIfAbsent(order.getOrderId(), absent -> {
            int[] holderIds = findHolderCohorts(order, view);
            return holderIds.length > 0
                    && IntStream.of(holderIds)
                            .filter(connectedCohortIds::get)
                            .mapToObj(cohortId -> view.getState(cohortId, order.getComponent())
                                    .getSaved())
                            .noneMatch(desired ->
                                    CohortState.getTargetDigest(desired).isEmpty()
                                            || CohortState.matchesState(order, desired));
        });
    }

    /** Returns the cohorts of {@code order} that may run its model, from whichever rollout. */
    private static int[] findHolderCohorts(RevertOrder order, FleetView view) {
        FleetTable fleet = view.getClusterView().fleet();
        return IntStream.range(0, fleet.getCohortsCount())
                .filter(cohortId -> {
                    DesiredState desired =
                            view.getState(cohortId, order.getComponent()).getSaved();
                    String digest = CohortState.getTargetDigest(desired);
                    // The robots of a cohort without a model may run any.
                    return (digest.isEmpty() || digest.equals(order.getDigest()))
                            && RevertOrders.coversCohort(order, StableIds.getStableCohortId(fleet, cohortId));
                })
                .toArray();
    }
}
