package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Departures;
import dev.koru.controller.proto.LineageTable;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells moved robots of the rollbacks in the cohorts that they left, whose models they may still have. */
public final class FormerCohorts {
    /** {@code lineageIndexes} are those of a cohort's former cohorts. */
    private record Inputs(int stateIndex, BitSet lineageIndexes) {}

    private FormerCohorts() {}

    /** Sets {@code former_revoked_model_ids}. */
    public static Assignments addRevocations(ControllerStateOrBuilder state, Assignments assignments) {
        Map<Integer, BitSet> lineagesByCohort = findFormerLineages(state);
        if (lineagesByCohort.isEmpty()) {
            return assignments;
        }
        Assignments.Builder extended = assignments.toBuilder().clearStates().clearCohortStateIndexes();
        Map<Inputs, Integer> indexesByInputs = new HashMap<>();
        Map<DesiredState, Integer> indexesByState = new LinkedHashMap<>();
        BitSet noLineages = new BitSet();
        for (int cohortId = 0; cohortId < assignments.getCohortStateIndexesCount(); cohortId++) {
            extended.addCohortStateIndexes(indexesByInputs.computeIfAbsent(
                    new Inputs(
                            assignments.getCohortStateIndexes(cohortId),
                            lineagesByCohort.getOrDefault(cohortId, noLineages)),
                    inputs -> indexesByState.computeIfAbsent(
                            extendState(
                                    assignments.getStates(inputs.stateIndex),
                                    state.getLineages(),
                                    inputs.lineageIndexes),
                            absent -> indexesByState.size())));
        }
        return extended.addAllStates(indexesByState.keySet()).build();
    }

    private static Map<Integer, BitSet> findFormerLineages(ControllerStateOrBuilder state) {
        Map<Integer, BitSet> lineagesByCohort = new HashMap<>();
        int[] lastCohortIds = state.getInventory().getDeparturesCount() == 0
                ? new int[0]
                : Cohorts.getLastCohortIds(state.getInventory());
        for (Departures departures : state.getInventory().getDeparturesList()) {
            for (int index = 0; index < departures.getRobotIdsCount(); index++) {
                int cohortId = lastCohortIds[departures.getRobotIds(index)];
                if (cohortId != departures.getCohortIds(index)) {
                    lineagesByCohort
                            .computeIfAbsent(cohortId, absent -> new BitSet())
                            .set(state.getLineages().getCohortLineageIndexes(departures.getCohortIds(index)));
                }
            }
        }
        return lineagesByCohort;
    }

    private static DesiredState extendState(DesiredState desired, LineageTable table, BitSet lineageIndexes) {
        List<Long> modelIds = lineageIndexes.stream()
                .mapToObj(table::getLineages)
                .flatMap(lineage -> lineage.getRevokedDigestsList().stream())
                .filter(digest -> !desired.getRevokedDigestsList().contains(digest))
                .map(ModelDigests::toModelId)
                .distinct()
                .sorted()
                .toList();
        return desired.toBuilder().addAllFormerRevokedModelIds(modelIds).build();
    }
}
