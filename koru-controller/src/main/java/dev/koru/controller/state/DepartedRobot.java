package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Departures;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A robot that an import took out of a cohort after the cohort had received a model that is now withdrawn from it, or
 * that may have brought the model into a cohort from which it is withdrawn.
 *
 * @param formerCohortId the cohort that it left
 * @param stamp the robot may have the model until it confirms a directive with this stamp
 */
public record DepartedRobot(int robotId, int formerCohortId, Stamp stamp) {
    /** Returns the robots by id. {@code withdrawals} are those of {@code rollout}. {@code statuslessIds} have no status in their partition. */
    public static Map<Integer, DepartedRobot> findRobots(
            ControllerState state, RolloutRecord rollout, List<Withdrawal> withdrawals, Set<Integer> statuslessIds) {
        Map<Integer, DepartedRobot> robots = new TreeMap<>();
        if (withdrawals.isEmpty() || state.getInventory().getDeparturesCount() == 0) {
            return robots;
        }
        Map<Integer, Stamp> withdrawalStamps = new HashMap<>();
        withdrawals.forEach(withdrawal -> withdrawal.cohortIds().stream()
                .forEach(cohortId -> withdrawalStamps.put(cohortId, withdrawal.stamp())));
        Map<Integer, Stamp> assignmentStamps = new HashMap<>();
        List<DecisionRecord> decisions = Withdrawal.listDecisions(state, rollout);
        decisions.forEach(decision -> Withdrawal.getAssignedCohorts(state, decision).stream()
                .forEach(cohortId -> assignmentStamps.putIfAbsent(cohortId, decision.getStamp())));

        for (Departures departures : state.getInventory().getDeparturesList()) {
            for (int index = 0; index < departures.getRobotIdsCount(); index++) {
                // A restore may have lost the decision that assigned the model.
                Stamp assigned = assignmentStamps.getOrDefault(
                        departures.getCohortIds(index), decisions.get(0).getStamp());
                Stamp withdrawn = withdrawalStamps.get(departures.getCohortIds(index));
                int robotId = departures.getRobotIds(index);
                if (withdrawn != null && !Stamps.isOlder(departures.getStamp(), assigned)) {
                    Stamp left = Stamps.isOlder(withdrawn, departures.getStamp()) ? withdrawn : departures.getStamp();
                    Stamp current = withdrawalStamps.getOrDefault(
                            state.getInventory().getTable().getRobotCohortIds(robotId), left);
                    robots.put(
                            robotId,
                            new DepartedRobot(
                                    robotId,
                                    departures.getCohortIds(index),
                                    Stamps.isOlder(left, current) ? current : left));
                } else if (statuslessIds.contains(robotId)) {
                    Stamp current =
                            withdrawalStamps.get(state.getInventory().getTable().getRobotCohortIds(robotId));
                    if (current != null) {
                        robots.putIfAbsent(
                                robotId, new DepartedRobot(robotId, departures.getCohortIds(index), current));
                    }
                }
            }
        }
        return robots;
    }
}
