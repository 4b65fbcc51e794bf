package dev.koru.gateway;

import dev.koru.cluster.ClusterView;
import dev.koru.protocol.Components;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.MonitoredRollout;
import dev.koru.protocol.wire.RetiredRobots;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotOverrides;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Summary;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The committed view and the unsettled revert orders, indexed by robot. Immutable. */
final class FleetView {
    static final FleetView EMPTY = new FleetView(ClusterView.EMPTY, List.of(), null);

    /**
     * From this size, robots send half as many frames. That saves a fifth of the gateways' CPU time and 40% of the packets, and
     * delays everything but first events by 0.5 s on average. See journal/summary-period.md.
     */
    static final int LARGE_FLEET_ROBOT_COUNT = 100_000;

    /** A robot's position in the inventory. */
    record Placement(int robotId, int cohortId, int siteId) {}

    private final ClusterView clusterView;
    private final RobotIds robotIds;
    private final CohortIds cohortIds;
    private final int[] robotCountsBySiteId;
    private final Set<String> revokedNames;
    private final Set<Long> settledOrderIds;
    private final List<RevertOrder> orders;
    private final AddressLists addresses;
    private final CombinedStates states;
    private final Stamp statesStamp;
    private final Map<Integer, CombinedState> pinnedStatesByRobotId = new HashMap<>();

    private FleetView(ClusterView clusterView, List<RevertOrder> knownOrders, @Nullable FleetView previous) {
        this.clusterView = clusterView;
        if (previous != null && clusterView.fleet().equals(previous.clusterView.fleet())) {
            robotIds = previous.robotIds;
            cohortIds = previous.cohortIds;
            robotCountsBySiteId = previous.robotCountsBySiteId;
        } else {
            robotIds = new RobotIds(clusterView.fleet().getRobotNamesList());
            cohortIds = new CohortIds(clusterView.fleet());
            robotCountsBySiteId = countSiteRobots(clusterView.fleet());
        }
        revokedNames = Set.copyOf(clusterView.revocations().getRobotNamesList());
        settledOrderIds = Set.copyOf(clusterView.revocations().getSettledOrderIdsList());
        orders = knownOrders.stream()
                .filter(order -> !settledOrderIds.contains(order.getOrderId()))
                .toList();
        addresses = new AddressLists(
                clusterView,
                clusterView.settings().getSiteCachesList().stream()
                        .collect(Collectors.groupingBy(cache -> findRobot(cache.getRobotName())
                                .map(Placement::siteId)
                                .orElse(-1))));
        if (previous != null && hasSameStates(previous)) {
            states = previous.states;
            statesStamp = previous.statesStamp;
        } else {
            states = new CombinedStates(clusterView.fleet(), clusterView.assignments(), orders);
            statesStamp = clusterView.stamp();
        }
        for (RobotOverrides.Pin pin : clusterView.robotOverrides().getPinsList()) {
            int cohortId = clusterView.fleet().getRobotCohortIds(pin.getRobotId());
            pinnedStatesByRobotId.put(
                    pin.getRobotId(), states.getState(cohortId, true).applyPin(pin));
        }
    }

    /** Returns a view with those of {@code knownOrders} that {@code next} has not settled. */
    FleetView update(ClusterView next, List<RevertOrder> knownOrders) {
        return new FleetView(next, knownOrders, this);
    }

    ClusterView getClusterView() {
        return clusterView;
    }

    /** Returns empty for a robot that is unknown, removed or revoked. */
    Optional<Placement> findRobot(String name) {
        int robotId = robotIds.findId(name);
        if (robotId == RobotIds.ABSENT || isRevoked(name)) {
            return Optional.empty();
        }
        int cohortId = clusterView.fleet().getRobotCohortIds(robotId);
        return cohortId < 0
                ? Optional.empty()
                : Optional.of(new Placement(
                        robotId,
                        cohortId,
                        clusterView.fleet().getCohorts(cohortId).getSiteId()));
    }

    /** Returns {@link RobotIds#ABSENT} for an unknown robot. */
    int findRobotId(String name) {
        return robotIds.findId(name);
    }

    /** Returns the cohort of a robot, even of a revoked one, or the last cohort of a retired one. */
    OptionalInt findLastCohortId(String name) {
        int robotId = robotIds.findId(name);
        if (robotId == RobotIds.ABSENT) {
            return OptionalInt.empty();
        }
        int cohortId = clusterView.fleet().getRobotCohortIds(robotId);
        if (cohortId >= 0) {
            return OptionalInt.of(cohortId);
        }
        RetiredRobots retired = clusterView.retiredRobots();
        int index = Collections.binarySearch(retired.getRobotIdsList(), robotId);
        return index < 0 ? OptionalInt.empty() : OptionalInt.of(retired.getLastCohortIds(index));
    }

    CohortIds getCohortIds() {
        return cohortIds;
    }

    int getPartitionId(int siteId) {
        return clusterView.fleet().getSites(siteId).getPartitionId();
    }

    /** Returns a stamp since which no cohort's state has changed. */
    Stamp getStatesStamp() {
        return statesStamp;
    }

    boolean isRevoked(String robotName) {
        return revokedNames.contains(robotName);
    }

    boolean hasSameRobots(FleetView other) {
        return clusterView.fleet().equals(other.clusterView.fleet()) && revokedNames.equals(other.revokedNames);
    }

    List<RevertOrder> getOrders() {
        return orders;
    }

    boolean isSettled(long orderId) {
        return settledOrderIds.contains(orderId);
    }

    boolean knowsOrder(long orderId) {
        return isSettled(orderId) || orders.stream().anyMatch(order -> order.getOrderId() == orderId);
    }

    /** Returns the orders for one message to a gateway. */
    List<RevertOrder> listRelayedOrders(Random random) {
        return OrderSelection.selectForGateway(states.getOrders(), random);
    }

    AddressLists getAddresses() {
        return addresses;
    }

    /** Returns 0 for the agents' default. */
    int getSummaryPeriodMillis() {
        return clusterView.fleet().getRobotNamesCount() >= LARGE_FLEET_ROBOT_COUNT
                ? RobotLimits.MAX_SUMMARY_PERIOD_MILLIS
                : 0;
    }

    /**
     * With the delay, only every second frame has an answer. That saves 18% of the shards' CPU time, and a robot without events
     * notices a frozen gateway 1 s later on average. See journal/gateway-cpu.md.
     */
    int getAcknowledgementDelayMillis() {
        return isVeryLargeFleet() ? RobotLimits.MAX_ACKNOWLEDGEMENT_DELAY_MILLIS : 0;
    }

    /** Returns whether fewer packets matter more than the soonest repair of a lost one. */
    boolean isVeryLargeFleet() {
        return clusterView.fleet().getRobotNamesCount() >= RobotLimits.ACKNOWLEDGEMENT_DELAY_ROBOT_COUNT;
    }

    boolean permitsDoublePeriod() {
        return RobotLimits.permitsDoublePeriod(clusterView.fleet().getRobotNamesCount(), clusterView.settings());
    }

    long getGeneration() {
        return clusterView.stamp().getGeneration();
    }

    /** Returns true if no robot's directive differs in more than its stamp. */
    boolean hasSameDirectives(FleetView other) {
        return hasSameStates(other)
                && clusterView.settings().equals(other.clusterView.settings())
                && clusterView.topology().equals(other.clusterView.topology())
                && clusterView.robotOverrides().equals(other.clusterView.robotOverrides())
                && clusterView.revocations().equals(other.clusterView.revocations());
    }

    private boolean hasSameStates(FleetView other) {
        return clusterView.assignments().equals(other.clusterView.assignments())
                && orders.equals(other.orders)
                && clusterView.fleet().equals(other.clusterView.fleet());
    }

    boolean isOlderThan(Stamp stamp) {
        return Stamps.isOlder(clusterView.stamp(), stamp);
    }

    /** Returns the state of the component "main". */
    CohortState getState(int cohortId) {
        return getState(cohortId, Components.MAIN);
    }

    CohortState getState(int cohortId, String component) {
        return states.getState(cohortId, true).getState(component);
    }

    /** Without {@code allComponents}, the result has only "main". */
    CombinedState getCombinedState(int cohortId, boolean allComponents) {
        return states.getState(cohortId, allComponents);
    }

    /** An agent without components ignores {@code DesiredState.pinned} too, so it gets no pin. */
    CombinedState getRobotState(Placement robot, boolean allComponents) {
        CombinedState pinned =
                allComponents && !pinnedStatesByRobotId.isEmpty() ? pinnedStatesByRobotId.get(robot.robotId()) : null;
        return pinned == null ? getCombinedState(robot.cohortId(), allComponents) : pinned;
    }

    boolean hasComponent(String component) {
        return component.equals(Components.MAIN) || clusterView.assignments().containsComponentAssignments(component);
    }

    /** Returns true if {@code signal} is a failure in an attempt that has ended in the cohort, and would count against another one. */
    boolean isFromEndedAttempt(Summary signal, int cohortId) {
        DesiredState desired = getState(cohortId, signal.getComponent()).getSaved();
        long rolloutId = signal.getRolloutId();
        if (rolloutId == 0 || rolloutId == desired.getRolloutId() || rolloutId == desired.getKnownGoodRolloutId()) {
            return false;
        }
        boolean hasOtherAttempt = false;
        for (MonitoredRollout rollout : clusterView.rollouts().getRolloutsList()) {
            if (rollout.getRolloutId() != rolloutId) {
                hasOtherAttempt |= rollout.getCandidateModelId() == signal.getModelId();
            } else if (!rollout.getRolledBackCohortIdsList().contains(cohortId)) {
                return false;
            }
        }
        return hasOtherAttempt;
    }

    /** Returns this gateway's share of a cluster-wide rate. */
    double getGatewayShare(double rate) {
        return rate / getGatewayCount();
    }

    int getGatewayCount() {
        return Math.max(1, addresses.getGatewayCount());
    }

    int getRobotCount(int siteId) {
        return robotCountsBySiteId[siteId];
    }

    private static int[] countSiteRobots(FleetTable fleet) {
        int[] robotCounts = new int[fleet.getSitesCount()];
        for (int robotId = 0; robotId < fleet.getRobotCohortIdsCount(); robotId++) {
            int cohortId = fleet.getRobotCohortIds(robotId);
            if (cohortId >= 0) {
                robotCounts[fleet.getCohorts(cohortId).getSiteId()]++;
            }
        }
        return robotCounts;
    }

    /** The result lacks the desired states. */
    Directive.Builder beginDirective(int cohortId) {
        ClusterSettings settings = clusterView.settings();
        FleetTable.Cohort cohort = clusterView.fleet().getCohorts(cohortId);
        return Directive.newBuilder()
                .setClusterId(settings.getClusterId())
                .setStamp(clusterView.stamp())
                .setStableSiteId(StableIds.getStableSiteId(clusterView.fleet(), cohort.getSiteId()))
                .setCohortId(cohortId)
                .setSiteName(clusterView.fleet().getSites(cohort.getSiteId()).getNameBytes())
                .setStableCohortId(StableIds.getStableCohortId(clusterView.fleet(), cohortId))
                .setHardwareRevisionBytes(cohort.getHardwareRevisionBytes())
                .setGrantTtlMillis(settings.getGrantTtlMillis())
                .setLeaseMillis(settings.getLeaseMillis());
    }
}
