package dev.koru.cluster;

import dev.koru.protocol.wire.AssignmentChange;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.IntStream;

/** Differences between assignments of one generation, in which cohorts are only appended. */
final class AssignmentChanges {
    private AssignmentChanges() {}

    static Assignments applyChange(Assignments earlier, AssignmentChange change) {
        Assignments.Builder later = Assignments.newBuilder();
        Iterator<DesiredState> addedStates = change.getAddedStatesList().iterator();
        change.getStateOriginsList()
                .forEach(origin -> later.addStates(origin < 0 ? addedStates.next() : earlier.getStates(origin)));
        earlier.getCohortStateIndexesList()
                .forEach(index -> later.addCohortStateIndexes(change.getSuccessorIndexes(index)));
        for (int index = 0; index < change.getCohortIdsCount(); index++) {
            if (change.getCohortIds(index) < earlier.getCohortStateIndexesCount()) {
                later.setCohortStateIndexes(change.getCohortIds(index), change.getCohortStateIndexes(index));
            } else {
                later.addCohortStateIndexes(change.getCohortStateIndexes(index));
            }
        }
        change.getComponentChangesMap()
                .forEach((component, own) ->
                        later.putComponentAssignments(component, applyChange(getComponent(earlier, component), own)));
        return later.build();
    }

    static AssignmentChange computeChange(Assignments earlier, Assignments later) {
        AssignmentChange.Builder change = AssignmentChange.newBuilder();
        Map<DesiredState, Integer> origins = new HashMap<>();
        for (int index = 0; index < earlier.getStatesCount(); index++) {
            origins.put(earlier.getStates(index), index);
        }
        for (DesiredState state : later.getStatesList()) {
            change.addStateOrigins(origins.getOrDefault(state, -1));
            if (!origins.containsKey(state)) {
                change.addAddedStates(state);
            }
        }
        int[] successors = findSuccessors(earlier, later);
        IntStream.of(successors).forEach(change::addSuccessorIndexes);
        for (int cohortId = 0; cohortId < later.getCohortStateIndexesCount(); cohortId++) {
            int index = later.getCohortStateIndexes(cohortId);
            if (cohortId >= earlier.getCohortStateIndexesCount()
                    || index != successors[earlier.getCohortStateIndexes(cohortId)]) {
                change.addCohortIds(cohortId).addCohortStateIndexes(index);
            }
        }
        later.getComponentAssignmentsMap()
                .forEach((component, own) ->
                        change.putComponentChanges(component, computeChange(getComponent(earlier, component), own)));
        return change.build();
    }

    private static Assignments getComponent(Assignments assignments, String component) {
        return assignments.getComponentAssignmentsOrDefault(component, Assignments.getDefaultInstance());
    }

    /** The Boyer-Moore majority vote for each earlier state. Without a majority, any result is correct. */
    private static int[] findSuccessors(Assignments earlier, Assignments later) {
        int[] successors = new int[earlier.getStatesCount()];
        int[] margins = new int[successors.length];
        for (int cohortId = 0; cohortId < earlier.getCohortStateIndexesCount(); cohortId++) {
            int origin = earlier.getCohortStateIndexes(cohortId);
            if (margins[origin] == 0) {
                successors[origin] = later.getCohortStateIndexes(cohortId);
            }
            margins[origin] += successors[origin] == later.getCohortStateIndexes(cohortId) ? 1 : -1;
        }
        return successors;
    }
}
