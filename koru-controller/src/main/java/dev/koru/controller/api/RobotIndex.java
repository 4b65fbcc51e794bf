package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Robot;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.protocol.wire.FleetTable;
import java.util.List;

/** Finds robots by name.  It scans an array of hash codes, which takes only 4 bytes per robot. Thread-safe. */
final class RobotIndex {
    private List<Long> indexedVersion = List.of();
    private int[] nameHashes = {};

    /** Returns the robot of the inventory with this name, or throws {@link ApiException}. */
    Robot getRobot(ControllerState state, String robotName) {
        Robot robot = getCurrentOrRetiredRobot(state, robotName);
        if (robot.cohortId() == Cohorts.RETIRED) {
            throw createNotFound(robotName);
        }
        return robot;
    }

    /** Like {@link #getRobot}, but also finds a retired robot, whose cohort id is {@link Cohorts#RETIRED}. */
    synchronized Robot getCurrentOrRetiredRobot(ControllerState state, String robotName) {
        FleetTable table = state.getInventory().getTable();
        List<Long> version =
                List.of(state.getStamp().getGeneration(), state.getInventory().getRevision());
        if (!version.equals(indexedVersion)) {
            nameHashes = table.getRobotNamesList().stream()
                    .mapToInt(String::hashCode)
                    .toArray();
            indexedVersion = version;
        }
        int hash = robotName.hashCode();
        for (int robotId = 0; robotId < nameHashes.length; robotId++) {
            if (nameHashes[robotId] == hash && table.getRobotNames(robotId).equals(robotName)) {
                boolean revoked = state.getRevocations().getRobotNamesList().contains(robotName);
                return new Robot(robotId, robotName, table.getRobotCohortIds(robotId), revoked);
            }
        }
        throw createNotFound(robotName);
    }

    private static ApiException createNotFound(String robotName) {
        return ApiException.notFound("robot " + Validation.quote(robotName) + " is not in the inventory");
    }
}
