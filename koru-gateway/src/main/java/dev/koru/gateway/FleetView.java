package dev.koru.gateway;

import dev.koru.cluster.ClusterView;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The committed view and the unsettled revert orders, indexed by robot. Immutable, apart from a thread-safe cache. */
final class FleetView {
    static final FleetView EMPTY = new FleetView(ClusterView.EMPTY, Map.of(), List.of());

    /** Keeps a message within its size limit. Further orders follow as earlier ones are settled. */
    private static final int MAX_ORDERS_PER_MESSAGE = 128;

    /** A robot's position in the inventory. */
    record Placement(int robotId, int cohortId, int siteId) {}

    private final ClusterView clusterView;
    private final Map<String, Integer> robotIds;
    private final Set<String> revokedNames;
    private final Set<Long> settledOrderIds;
    private final List<RevertOrder> orders;
    private final AddressLists addresses;
    private final AtomicReferenceArray<CohortDirective> directives;

    private FleetView(ClusterView clusterView, Map<String, Integer> robotIds, List<RevertOrder> knownOrders) {
        this.clusterView = clusterView;
        this.robotIds = robotIds;
        revokedNames = Set.copyOf(clusterView.revocations().getRobotNamesList());
        settledOrderIds = Set.copyOf(clusterView.revocations().getSettledOrderIdsList());
        orders = knownOrders.stream()
                .filter(order -> !settledOrderIds.contains(order.getOrderId()))
                .toList();
        addresses = new AddressLists(
                clusterView.topology(),
                clusterView.settings().getSiteCachesList().stream()
                        .collect(Collectors.groupingBy(cache -> findRobot(cache.getRobotName())
                                .map(Placement::siteId)
                                .orElse(-1))));
        directives = new AtomicReferenceArray<>(clusterView.fleet().getCohortsCount());
    }

    /** Returns a view with those of {@code knownOrders} that {@code next} has not settled. */
    FleetView update(ClusterView next, List<RevertOrder> knownOrders) {
        return new FleetView(
                next, next.fleet().equals(clusterView.fleet()) ? robotIds : indexRobots(next.fleet()), knownOrders);
    }

    ClusterView getClusterView() {
        return clusterView;
    }

    /** Returns empty for a robot that is unknown, removed or revoked. */
    Optional<Placement> findRobot(String name) {
        Integer robotId = robotIds.get(name);
        if (robotId == null || isRevoked(name)) {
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

    /** Returns the orders for one message to a robot or a gateway. */
    List<RevertOrder> selectOrders(Predicate<RevertOrder> filter) {
        return orders.stream()
                .filter(filter)
                .limit(MAX_ORDERS_PER_MESSAGE)
                .map(order -> order.toBuilder().clearCommand().build())
                .toList();
    }

    AddressLists getAddresses() {
        return addresses;
    }

    long getGeneration() {
        return clusterView.stamp().getGeneration();
    }

    /** Returns true if no robot's directive differs in more than its stamp. */
    boolean hasSameDirectives(FleetView other) {
        return clusterView.assignments().equals(other.clusterView.assignments())
                && clusterView.settings().equals(other.clusterView.settings())
                && clusterView.topology().equals(other.clusterView.topology())
                && clusterView.revocations().equals(other.clusterView.revocations())
                && clusterView.fleet().equals(other.clusterView.fleet())
                && orders.equals(other.orders);
    }

    boolean isOlderThan(Stamp stamp) {
        return Stamps.isOlder(clusterView.stamp(), stamp);
    }

    CohortDirective getDirective(int cohortId) {
        CohortDirective directive = directives.get(cohortId);
        if (directive == null) {
            directive = CohortDirective.create(
                    createDirective(cohortId), selectOrders(order -> RevertOrders.coversCohort(order, cohortId)));
            directives.set(cohortId, directive);
        }
        return directive;
    }

    /** Returns this gateway's share of a cluster-wide rate. */
    double getGatewayShare(double rate) {
        return rate
                / Math.max(
                        1,
                        clusterView.topology().getNodesList().stream()
                                .filter(Topology.Node::getGateway)
                                .count());
    }

    private Directive createDirective(int cohortId) {
        ClusterSettings settings = clusterView.settings();
        FleetTable.Cohort cohort = clusterView.fleet().getCohorts(cohortId);
        return Directive.newBuilder()
                .setClusterId(settings.getClusterId())
                .setStamp(clusterView.stamp())
                .setDesired(clusterView.getDesiredState(cohortId))
                .setSiteId(cohort.getSiteId())
                .setCohortId(cohortId)
                .setHardwareRevision(cohort.getHardwareRevision())
                .setGrantTtlMillis(settings.getGrantTtlMillis())
                .setLeaseMillis(settings.getLeaseMillis())
                .build();
    }

    private static Map<String, Integer> indexRobots(FleetTable fleet) {
        Map<String, Integer> robotIds = new HashMap<>(fleet.getRobotNamesCount() * 4 / 3 + 1);
        for (int robotId = 0; robotId < fleet.getRobotNamesCount(); robotId++) {
            robotIds.put(fleet.getRobotNames(robotId), robotId);
        }
        return robotIds;
    }
}
