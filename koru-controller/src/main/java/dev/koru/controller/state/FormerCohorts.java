package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Departures;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.RevocationExemption;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Tells moved robots of the rollbacks in the cohorts that they left, whose models they may still have. */
public final class FormerCohorts {
    /** {@code lineageIndexes} are those of a cohort's former cohorts. */
    private record Inputs(int stateIndex, BitSet lineageIndexes, List<RevocationExemption> exemptions) {}

    private final LineageTable table;
    private final boolean supportsExemptions;
    private final Map<BitSet, Set<String>> revokedDigests = new HashMap<>();
    private final Map<BitSet, Set<String>> standingDigests = new HashMap<>();

    private FormerCohorts(ControllerStateOrBuilder state) {
        table = state.getLineages();
        supportsExemptions = FeatureLevels.supportsRevocationExemptions(state.getSettings());
    }

    /** Sets {@code former_revoked_model_ids} and {@code revocation_exemptions}. */
    public static Assignments addRevocations(ControllerStateOrBuilder state, Assignments assignments) {
        Map<Integer, Map<Integer, BitSet>> robotsByCohort = findFormerLineages(state);
        return robotsByCohort.isEmpty()
                ? assignments
                : new FormerCohorts(state).extendStates(assignments, robotsByCohort);
    }

    /** Returns, by cohort id and then by the id of each robot that has moved there, the lineage indexes of its former cohorts. */
    private static Map<Integer, Map<Integer, BitSet>> findFormerLineages(ControllerStateOrBuilder state) {
        Map<Integer, Map<Integer, BitSet>> robotsByCohort = new HashMap<>();
        int[] lastCohortIds = state.getInventory().getDeparturesCount() == 0
                ? new int[0]
                : Cohorts.getLastCohortIds(state.getInventory());
        for (Departures departures : state.getInventory().getDeparturesList()) {
            for (int index = 0; index < departures.getRobotIdsCount(); index++) {
                int robotId = departures.getRobotIds(index);
                if (lastCohortIds[robotId] != departures.getCohortIds(index)) {
                    robotsByCohort
                            .computeIfAbsent(lastCohortIds[robotId], absent -> new HashMap<>())
                            .computeIfAbsent(robotId, absent -> new BitSet())
                            .set(state.getLineages().getCohortLineageIndexes(departures.getCohortIds(index)));
                }
            }
        }
        return robotsByCohort;
    }

    private Assignments extendStates(Assignments assignments, Map<Integer, Map<Integer, BitSet>> robotsByCohort) {
        Assignments.Builder extended = assignments.toBuilder().clearStates().clearCohortStateIndexes();
        Map<Inputs, Integer> indexesByInputs = new HashMap<>();
        Map<DesiredState, Integer> indexesByState = new LinkedHashMap<>();
        for (int cohortId = 0; cohortId < assignments.getCohortStateIndexesCount(); cohortId++) {
            int stateIndex = assignments.getCohortStateIndexes(cohortId);
            DesiredState desired = assignments.getStates(stateIndex);
            Map<Integer, BitSet> lineagesByRobot = robotsByCohort.getOrDefault(cohortId, Map.of());
            BitSet lineageIndexes = new BitSet();
            lineagesByRobot.values().forEach(lineageIndexes::or);
            extended.addCohortStateIndexes(indexesByInputs.computeIfAbsent(
                    new Inputs(stateIndex, lineageIndexes, listExemptions(desired, lineagesByRobot, lineageIndexes)),
                    inputs -> indexesByState.computeIfAbsent(
                            extendState(desired, inputs), absent -> indexesByState.size())));
        }
        return extended.addAllStates(indexesByState.keySet()).build();
    }

    private DesiredState extendState(DesiredState desired, Inputs inputs) {
        List<Long> modelIds = findRevokedDigests(inputs.lineageIndexes).stream()
                .filter(digest -> !desired.getRevokedDigestsList().contains(digest))
                .map(ModelDigests::toModelId)
                .sorted()
                .toList();
        return desired.toBuilder()
                .addAllFormerRevokedModelIds(modelIds)
                .addAllRevocationExemptions(inputs.exemptions)
                .build();
    }

    /** The list is empty unless robots have come from cohorts that disagree on a model. */
    private List<RevocationExemption> listExemptions(
            DesiredState desired, Map<Integer, BitSet> lineagesByRobot, BitSet lineageIndexes) {
        if (!supportsExemptions || lineageIndexes.cardinality() < 2) {
            return List.of();
        }
        Set<String> revoked = findRevokedDigests(lineageIndexes);
        Map<String, Set<Integer>> robotsByDigest = new TreeMap<>();
        lineagesByRobot.forEach((robotId, ownIndexes) -> findStandingDigests(ownIndexes).stream()
                .filter(digest -> revoked.contains(digest)
                        && !desired.getRevokedDigestsList().contains(digest))
                .forEach(digest -> robotsByDigest
                        .computeIfAbsent(digest, absent -> new TreeSet<>())
                        .add(robotId)));
        return robotsByDigest.entrySet().stream()
                .map(entry -> RevocationExemption.newBuilder()
                        .setModelId(ModelDigests.toModelId(entry.getKey()))
                        .addAllRobotIds(entry.getValue())
                        .build())
                .toList();
    }

    private Set<String> findRevokedDigests(BitSet lineageIndexes) {
        return revokedDigests.computeIfAbsent(
                lineageIndexes,
                absent -> lineageIndexes.stream()
                        .mapToObj(table::getLineages)
                        .flatMap(lineage -> lineage.getRevokedDigestsList().stream())
                        .collect(Collectors.toSet()));
    }

    /** Returns the models that are in one of the histories, and that none of the lineages revokes. */
    private Set<String> findStandingDigests(BitSet lineageIndexes) {
        return standingDigests.computeIfAbsent(
                lineageIndexes,
                absent -> lineageIndexes.stream()
                        .mapToObj(index -> ClearedHistories.getLastKnownLineage(table.getLineages(index)))
                        .flatMap(lineage -> lineage.getPromotionsList().stream())
                        .map(Lineage.Promotion::getDigest)
                        .filter(digest -> !findRevokedDigests(lineageIndexes).contains(digest))
                        .collect(Collectors.toSet()));
    }
}
