package dev.koru.gateway;

import dev.koru.cluster.ClusterView;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.SuspendOrder;
import dev.koru.protocol.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The committed view and the suspend orders, indexed by robot. Immutable. */
final class FleetView {
    static final FleetView EMPTY = new FleetView(ClusterView.EMPTY, Map.of(), Set.of(), List.of());

    /** A robot's position in the inventory. */
    record Placement(int robotId, int cohortId, int siteId) {}

    private final ClusterView clusterView;
    private final Map<String, Integer> robotIds;
    private final Set<String> revokedNames;
    private final List<SuspendOrder> orders;

    private FleetView(
            ClusterView clusterView,
            Map<String, Integer> robotIds,
            Set<String> revokedNames,
            List<SuspendOrder> orders) {
        this.clusterView = clusterView;
        this.robotIds = robotIds;
        this.revokedNames = revokedNames;
        this.orders = orders;
    }

    FleetView update(ClusterView next, List<SuspendOrder> nextOrders) {
        return new FleetView(
                next,
                next.fleet().equals(clusterView.fleet()) ? robotIds : indexRobots(next.fleet()),
                Set.copyOf(next.revocations().getRobotNamesList()),
                nextOrders);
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

    /** Returns true if the parts of a directive that all cohorts share are equal. */
    boolean hasSameSettings(FleetView other) {
        return clusterView.settings().equals(other.clusterView.settings());
    }

    long getGeneration() {
        return clusterView.stamp().getGeneration();
    }

    boolean hasSameAssignments(FleetView other) {
        return clusterView.assignments().equals(other.clusterView.assignments()) && orders.equals(other.orders);
    }

    boolean isOlderThan(Stamp stamp) {
        return Stamps.isOlder(clusterView.stamp(), stamp);
    }

    /** Returns the rollout whose candidate the cohort may run, or 0. */
    long getCanaryRolloutId(int cohortId) {
        DesiredState desired = clusterView.getDesiredState(cohortId);
        return desired.hasCandidate() && findOrders(desired).isEmpty() ? desired.getRolloutId() : 0;
    }

    DirectiveUpdate createDirectiveUpdate(Placement robot) {
        ClusterSettings settings = clusterView.settings();
        DesiredState desired = clusterView.getDesiredState(robot.cohortId());
        return DirectiveUpdate.newBuilder()
                .addAllSuspendOrders(findOrders(desired))
                .setDirective(Directive.newBuilder()
                        .setClusterId(settings.getClusterId())
                        .setStamp(clusterView.stamp())
                        .setDesired(desired)
                        .setSiteId(robot.siteId())
                        .setCohortId(robot.cohortId())
                        .setHardwareRevision(
                                clusterView.fleet().getCohorts(robot.cohortId()).getHardwareRevision())
                        .setGrantTtlMillis(settings.getGrantTtlMillis())
                        .setLeaseMillis(settings.getLeaseMillis()))
                .build();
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

    private List<SuspendOrder> findOrders(DesiredState desired) {
        return orders.isEmpty()
                ? orders
                : orders.stream()
                        .filter(order -> order.getRolloutId() == desired.getRolloutId())
                        .toList();
    }

    private static Map<String, Integer> indexRobots(FleetTable fleet) {
        Map<String, Integer> robotIds = new HashMap<>(fleet.getRobotNamesCount() * 4 / 3 + 1);
        for (int robotId = 0; robotId < fleet.getRobotNamesCount(); robotId++) {
            robotIds.put(fleet.getRobotNames(robotId), robotId);
        }
        return robotIds;
    }
}
