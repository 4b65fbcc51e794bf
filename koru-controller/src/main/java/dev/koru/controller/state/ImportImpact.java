package dev.koru.controller.state;

import dev.koru.api.fleet.ImportPreview;
import dev.koru.api.fleet.ModelChange;
import dev.koru.cluster.ComponentAssignments;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.protocol.wire.Assignments;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The effect of an import on robots. An import is no decision, so one that changes their model needs a confirmation. */
public final class ImportImpact {
    private static final int MAX_ROUTINE_ROBOT_COUNT = 100;
    private static final int MAX_ROUTINE_PERCENT = 10;

    private final Inventory before;
    private final Inventory after;
    private final SortedMap<String, Assignments> assignmentsByComponent;
    private final ModelChanges changes;
    private int addedCount;
    private int movedCount;
    private int retiredCount;

    public ImportImpact(ControllerState stateBefore, ControllerState stateAfter) {
        before = stateBefore.getInventory();
        after = stateAfter.getInventory();
        assignmentsByComponent = ComponentAssignments.splitAssignments(DesiredStates.buildViewAssignments(stateAfter));
        changes = new ModelChanges(after.getTable());
        compareRobots(ComponentAssignments.splitAssignments(DesiredStates.buildViewAssignments(stateBefore)));
    }

    public ImportPreview createPreview() {
        Map<String, BitSet> cohortsByModel = new TreeMap<>();
        Cohorts.subtract(Cohorts.findOccupied(after), Cohorts.findOccupied(before)).stream()
                .forEach(cohortId -> listModelNames(cohortId)
                        .forEach(model -> cohortsByModel
                                .computeIfAbsent(model, absent -> new BitSet())
                                .set(cohortId)));
        List<ImportPreview.NewCohorts> newCohorts = new ArrayList<>();
        cohortsByModel.forEach((model, cohortIds) -> newCohorts.add(new ImportPreview.NewCohorts(
                model.isEmpty() ? null : model,
                cohortIds.cardinality(),
                Cohorts.countRobots(after, cohortIds),
                Cohorts.formatName(after.getTable(), cohortIds.nextSetBit(0)))));
        return new ImportPreview(
                Cohorts.summarizeFleet(after),
                addedCount,
                movedCount,
                retiredCount,
                newCohorts,
                changes.listChanges(),
                !listConsequences().isEmpty());
    }

    /** Lists the effects that need a confirmation, as verb phrases. */
    List<String> listConsequences() {
        List<String> consequences = new ArrayList<>(changes.describeChanges());
        if (retiredCount > getRoutineLimit(before)) {
            consequences.add("retire " + retiredCount + " of "
                    + Cohorts.summarizeFleet(before).robotCount() + " robots");
        }
        return consequences;
    }

    List<ModelChange> listChanges() {
        return changes.listChanges();
    }

    static int getRoutineLimit(Inventory inventory) {
        return getRoutineLimit(Cohorts.summarizeFleet(inventory).robotCount());
    }

    static int getRoutineLimit(int fleetRobotCount) {
        return Math.min(MAX_ROUTINE_ROBOT_COUNT, Math.max(1, fleetRobotCount * MAX_ROUTINE_PERCENT / 100));
    }

    private void compareRobots(Map<String, Assignments> previousByComponent) {
        int[] sources = Cohorts.getLastCohortIds(before);
        addedCount = after.getTable().getRobotCohortIdsCount() - sources.length;
        for (int robotId = 0; robotId < sources.length; robotId++) {
            int previousCohortId = before.getTable().getRobotCohortIds(robotId);
            int cohortId = after.getTable().getRobotCohortIds(robotId);
            if (cohortId == previousCohortId) {
                continue;
            }
            if (cohortId == Cohorts.RETIRED) {
                retiredCount++;
                continue;
            }
            if (previousCohortId == Cohorts.RETIRED) {
                addedCount++;
            } else {
                movedCount++;
            }
            if (sources[robotId] != Cohorts.RETIRED) {
                int sourceId = sources[robotId];
                assignmentsByComponent.forEach((component, assignments) -> changes.addRobots(
                        getModelName(Objects.requireNonNull(previousByComponent.get(component)), sourceId),
                        getModelName(assignments, cohortId),
                        cohortId,
                        1));
            }
        }
    }

    /** Lists the cohort's model of each component that has one, or else one empty name. */
    private List<String> listModelNames(int cohortId) {
        List<String> names = assignmentsByComponent.values().stream()
                .map(assignments -> getModelName(assignments, cohortId))
                .filter(name -> !name.isEmpty())
                .toList();
        return names.isEmpty() ? List.of("") : names;
    }

    private static String getModelName(Assignments assignments, int cohortId) {
        return DesiredStates.getDesiredModel(DesiredStates.getState(assignments, cohortId))
                .getName();
    }
}
