package dev.koru.simulator.measurement;

import static java.util.Objects.requireNonNull;

import dev.koru.simulator.fleet.FleetLayout;
import java.util.NavigableMap;

/**
 * Finds the site and the worker process of a robot.
 *
 * @param workerNames by the index of the worker's first robot
 */
public record RobotLocator(FleetLayout layout, NavigableMap<Integer, String> workerNames) {
    String getWorkerName(int robotIndex) {
        return requireNonNull(workerNames.floorEntry(robotIndex)).getValue();
    }

    String getSiteName(int robotIndex) {
        return layout.getCohortOfRobot(robotIndex).siteName();
    }
}
