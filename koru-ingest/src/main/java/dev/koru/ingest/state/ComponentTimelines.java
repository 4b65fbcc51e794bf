package dev.koru.ingest.state;

import dev.koru.protocol.wire.RobotStatus;

/** Dates the models of the components other than "main", for the incidents that servers post. */
final class ComponentTimelines {
    private ComponentTimelines() {}

    /** Adds a status that the robot sent at {@code sendMillis} on the log clock. */
    static void addStatus(PartitionState state, RobotState robot, long bootId, RobotStatus status, long sendMillis) {
        for (ComponentCounters.Component component : state.components.listOthers()) {
            RobotStatus own = status.getComponentStatusesMap().get(component.name());
            if (own != null) {
                robot.setComponentTimeline(
                        component.name(),
                        robot.getTimeline(component.name())
                                .withRuns(runs -> runs.addOrderedStatus(
                                        bootId,
                                        own,
                                        state.toEpochSeconds(sendMillis),
                                        state.toEpochSeconds(state.clockMillis),
                                        robot.cohortId,
                                        false)));
            }
        }
    }
}
