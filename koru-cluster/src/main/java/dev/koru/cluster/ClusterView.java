package dev.koru.cluster;

import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.MonitoredRollouts;
import dev.koru.protocol.wire.RecentMoves;
import dev.koru.protocol.wire.RetiredRobots;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.RobotOverrides;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Topology;
import dev.koru.protocol.wire.ViewUpdate;
import java.util.Optional;
import java.util.function.Function;

/**
 * The committed state at one stamp. Immutable. A section that an update omits keeps its instance, so {@code equals} on
 * an unchanged section is cheap.
 */
public record ClusterView(
        Stamp stamp,
        ClusterSettings settings,
        Topology topology,
        FleetTable fleet,
        Assignments assignments,
        MonitoredRollouts rollouts,
        Revocations revocations,
        RetiredRobots retiredRobots,
        RecentMoves recentMoves,
        RobotOverrides robotOverrides) {
    public static final ClusterView EMPTY = new ClusterView(
            Stamp.getDefaultInstance(),
            ClusterSettings.getDefaultInstance(),
            Topology.getDefaultInstance(),
            FleetTable.getDefaultInstance(),
            Assignments.getDefaultInstance(),
            MonitoredRollouts.getDefaultInstance(),
            Revocations.getDefaultInstance(),
            RetiredRobots.getDefaultInstance(),
            RecentMoves.getDefaultInstance(),
            RobotOverrides.getDefaultInstance());

    public ClusterView applyUpdate(ViewUpdate update) {
        return new ClusterView(
                update.getStamp(),
                update.hasSettings() ? update.getSettings() : settings,
                update.hasTopology() ? update.getTopology() : topology,
                updateFleet(update),
                updateAssignments(update),
                update.hasRollouts() ? update.getRollouts() : rollouts,
                update.hasRevocations() ? update.getRevocations() : revocations,
                update.hasRetiredRobots() || update.hasFleet() ? update.getRetiredRobots() : retiredRobots,
                update.hasRecentMoves() || update.hasFleet() ? update.getRecentMoves() : recentMoves,
                update.hasRobotOverrides() || update.hasFleet() ? update.getRobotOverrides() : robotOverrides);
    }

    /** Returns the update that turns this view into {@code next}. */
    public ViewUpdate computeUpdate(ClusterView next) {
        ViewUpdate.Builder update = ViewUpdate.newBuilder().setStamp(next.stamp);
        findChange(next, ClusterView::settings).ifPresent(update::setSettings);
        findChange(next, ClusterView::topology).ifPresent(update::setTopology);

        findChange(next, ClusterView::revocations).ifPresent(update::setRevocations);
        findChange(next, ClusterView::retiredRobots).ifPresent(update::setRetiredRobots);
        findChange(next, ClusterView::recentMoves).ifPresent(update::setRecentMoves);
        if (hasSameGeneration(next)
                ? !next.robotOverrides.equals(robotOverrides)
                : next.robotOverrides.getSerializedSize() > 0) {
            update.setRobotOverrides(next.robotOverrides);
        }
        if (!hasSameGeneration(next)) {
            return update.setFleet(next.fleet)
                    .setAssignments(next.assignments)
                    .setRollouts(next.rollouts)
                    .build();
        }
        findChange(next, ClusterView::assignments)
                .ifPresent(
                        changed -> update.setAssignmentChange(AssignmentChanges.computeChange(assignments, changed)));
        findChange(next, ClusterView::fleet)
                .ifPresent(changed -> update.setFleetChange(FleetChanges.computeChange(fleet, changed)));
        findChange(next, ClusterView::rollouts).ifPresent(update::setRollouts);
        return update.build();
    }

    public DesiredState getDesiredState(int cohortId) {
        return assignments.getStates(assignments.getCohortStateIndexes(cohortId));
    }

    /** Returns an equal view that uses the instances of {@code other} for the large sections that are equal. */
    ClusterView shareSections(ClusterView other) {
        return new ClusterView(
                stamp,
                settings,
                topology,
                share(fleet, other.fleet),
                share(assignments, other.assignments),
                share(rollouts, other.rollouts),
                revocations,
                share(retiredRobots, other.retiredRobots),
                share(recentMoves, other.recentMoves),
                share(robotOverrides, other.robotOverrides));
    }

    private boolean hasSameGeneration(ClusterView other) {
        return stamp.getGeneration() == other.stamp.getGeneration();
    }

    private <T> Optional<T> findChange(ClusterView next, Function<ClusterView, T> section) {
        return Optional.of(section.apply(next))
                .filter(value -> !hasSameGeneration(next) || !value.equals(section.apply(this)));
    }

    private Assignments updateAssignments(ViewUpdate update) {
        if (update.hasAssignmentChange()) {
            return AssignmentChanges.applyChange(assignments, update.getAssignmentChange());
        }
        return update.hasAssignments() ? update.getAssignments() : assignments;
    }

    private FleetTable updateFleet(ViewUpdate update) {
        if (update.hasFleetChange()) {
            return FleetChanges.applyChange(fleet.toBuilder(), update.getFleetChange())
                    .build();
        }
        return update.hasFleet() ? update.getFleet() : fleet;
    }

    private static <T> T share(T section, T existing) {
        return section.equals(existing) ? existing : section;
    }
}
