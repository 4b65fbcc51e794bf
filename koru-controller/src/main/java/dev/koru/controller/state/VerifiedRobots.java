package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.RobotRange;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The robots that count toward the limits of the policy. An operator token can import robots that do not exist, but cannot
 * enroll them, so those that it adds count only from their enrollment.
 */
final class VerifiedRobots {
    private final BitSet unverifiedIds = new BitSet();
    private final int[] countsByCohort;

    VerifiedRobots(ControllerStateOrBuilder state) {
        Inventory inventory = state.getInventory();
        inventory.getUnverifiedRobotsList().stream()
                .flatMapToInt(range -> IntStream.range(range.getFirstRobotId(), range.getEndRobotId()))
                .filter(robotId -> !Enrollments.isEnrolled(state, robotId))
                .forEach(unverifiedIds::set);
        countsByCohort = inventory.getCohortRobotCountsList().stream()
                .mapToInt(Integer::intValue)
                .toArray();
        unverifiedIds.stream()
                .map(inventory.getTable()::getRobotCohortIds)
                .filter(cohortId -> cohortId != Cohorts.RETIRED)
                .forEach(cohortId -> countsByCohort[cohortId]--);
    }

    /** Marks the robots from {@code firstRobotId} on as unverified. */
    static void markUnverified(ControllerState.Builder state, int firstRobotId) {
        Inventory.Builder inventory = state.getInventory().toBuilder();
        RobotRange.Builder range = RobotRange.newBuilder()
                .setFirstRobotId(firstRobotId)
                .setEndRobotId(inventory.getTable().getRobotNamesCount());
        int lastIndex = inventory.getUnverifiedRobotsCount() - 1;
        if (lastIndex >= 0 && inventory.getUnverifiedRobots(lastIndex).getEndRobotId() == firstRobotId) {
            range.setFirstRobotId(inventory.getUnverifiedRobots(lastIndex).getFirstRobotId());
            inventory.removeUnverifiedRobots(lastIndex);
        }
        if (range.getFirstRobotId() < range.getEndRobotId()) {
            state.setInventory(inventory.addUnverifiedRobots(range));
        }
    }

    boolean containsRobot(int robotId) {
        return !unverifiedIds.get(robotId);
    }

    int countRobots(BitSet cohortIds) {
        return cohortIds.stream().map(cohortId -> countsByCohort[cohortId]).sum();
    }

    int countFleet() {
        return IntStream.of(countsByCohort).sum();
    }

    boolean isMajority(BitSet cohortIds) {
        return 2L * countRobots(cohortIds) > countFleet();
    }
}
