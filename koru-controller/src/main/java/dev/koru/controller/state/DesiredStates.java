package dev.koru.controller.state;

import dev.koru.cluster.ComponentAssignments;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ModelManifest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives what each cohort must run from its lineage and the rollouts. */
public final class DesiredStates {
    private static final int MAX_FALLBACK_COUNT = 2;

    /** The part of a cohort in a rollout. */
    private enum Arm {
        /** Runs the rollout's model under a lease. */
        NEW,
        /** Stores the rollout's model, and runs the one before it. */
        OLD,
        /** Has the rollout's model as its known-good one. */
        PROMOTED
    }

    private record Participation(int rolloutIndex, Arm arm, boolean frozen) {}

    /** Everything that determines a cohort's desired state. */
    private record Inputs(
            int lineageIndex,
            @Nullable Participation promoted,
            int prefetchIndex,
            @Nullable Participation active) {}

    private DesiredStates() {}

    /** Returns the assignments of all components, as a view has them. */
    public static Assignments buildViewAssignments(ControllerState state) {
        SortedMap<String, Assignments> byComponent = new TreeMap<>();
        ComponentStates.selectEach(state)
                .forEach(scoped -> byComponent.put(scoped.getSelectedComponent(), buildAssignments(scoped)));
        return ComponentAssignments.joinAssignments(byComponent);
    }

    /** Returns the assignments of the selected component. */
    public static Assignments buildAssignments(ControllerStateOrBuilder state) {
        LineageTable table = state.getLineages();
        Participation[] promoted = new Participation[table.getCohortLineageIndexesCount()];
        Participation[] active = new Participation[promoted.length];
        for (int index = 0; index < state.getRolloutsCount(); index++) {
            RolloutRecord rollout = state.getRollouts(index);
            if (!ComponentStates.isSelected(state, rollout)) {
                continue;
            }
            if (Rollouts.isActive(rollout)) {
                addParticipations(state, index, active);
            } else if (Rollouts.isWatched(rollout) || rollout.getFrozenSiteIdsCount() > 0) {
                addParticipations(state, index, promoted);
            }
        }
        int[] prefetchIndexes = Prefetches.indexCohorts(state, promoted.length);
        Assignments.Builder assignments = Assignments.newBuilder();
        Map<Inputs, Integer> indexesByInputs = new HashMap<>();
        Map<DesiredState, Integer> indexesByState = new LinkedHashMap<>();
        for (int cohortId = 0; cohortId < promoted.length; cohortId++) {
            assignments.addCohortStateIndexes(indexesByInputs.computeIfAbsent(
                    new Inputs(
                            table.getCohortLineageIndexes(cohortId),
                            promoted[cohortId],
                            prefetchIndexes[cohortId],
                            active[cohortId]),
                    inputs -> indexesByState.computeIfAbsent(
                            buildState(state, inputs), absent -> indexesByState.size())));
        }
        return assignments.addAllStates(indexesByState.keySet()).build();
    }

    public static DesiredState getState(Assignments assignments, int cohortId) {
        return assignments.getStates(assignments.getCohortStateIndexes(cohortId));
    }

    /** Returns the cohorts to which a standing decision assigns the model, including those that a probe has in its old arm. */
    public static BitSet findAssignedCohorts(ControllerStateOrBuilder state, String digest) {
        BitSet cohortIds = Lineages.findCohorts(state.getLineages(), lineage -> Lineages.isKnownGood(lineage, digest));
        Rollouts.listActive(state).stream()
                .filter(rollout -> Rollouts.hasModel(rollout, digest))
                .forEach(rollout -> cohortIds.or(
                        Cohorts.unite(Rollouts.getCanaryCohorts(rollout), Rollouts.getCohortsWithArms(rollout))));
        return cohortIds;
    }

    /** Returns the digest of the model that should run, or empty if the robots keep the model that they have. */
    public static Optional<String> findDesiredDigest(DesiredState desired) {
        return Optional.of(getDesiredModel(desired).getDigest()).filter(digest -> !digest.isEmpty());
    }

    /** Returns the model that should run, or the default instance if there is none. */
    public static ModelManifest getDesiredModel(DesiredState desired) {
        return desired.hasCandidate() ? desired.getCandidate() : desired.getKnownGood();
    }

    /** Returns the fallbacks that robots store ahead of time. */
    static List<String> listStoredFallbacks(Lineage lineage) {
        return Lineages.listFallbacks(lineage).stream()
                .limit(MAX_FALLBACK_COUNT)
                .toList();
    }

    private static void addParticipations(
            ControllerStateOrBuilder state, int rolloutIndex, Participation[] participations) {
        RolloutRecord rollout = state.getRollouts(rolloutIndex);
        boolean active = Rollouts.isActive(rollout);
        BitSet members = Rollouts.getMemberCohorts(rollout);
        BitSet unpromoted = active ? members : Rollouts.getCohortsWithArms(rollout);
        BitSet newArm = Rollouts.getCandidateCohorts(rollout);
        Set<Integer> frozenSiteIds = new HashSet<>(rollout.getFrozenSiteIdsList());
        rollout.getUnfrozenSiteIdsList().forEach(frozenSiteIds::remove);
        BitSet copies = active ? new BitSet() : Lineages.findPromotedCohorts(state.getLineages(), rollout.getId());
        Cohorts.unite(members, copies).stream()
                .filter(cohortId -> active
                        || Lineages.getPromotingRolloutId(Lineages.getLineage(state.getLineages(), cohortId))
                                == rollout.getId())
                .forEach(cohortId -> {
                    Arm assignedArm = newArm.get(cohortId) ? Arm.NEW : Arm.OLD;
                    participations[cohortId] = new Participation(
                            rolloutIndex,
                            unpromoted.get(cohortId) ? assignedArm : Arm.PROMOTED,
                            frozenSiteIds.contains(state.getInventory()
                                    .getTable()
                                    .getCohorts(cohortId)
                                    .getSiteId()));
                });
    }

    /** A probe demotes the promoted model to a candidate, so that a suspect model runs under a lease only. */
    private static DesiredState buildState(ControllerStateOrBuilder state, Inputs inputs) {
        Participation promoted = inputs.promoted;
        boolean probed = promoted != null && promoted.arm != Arm.PROMOTED;
        Lineage saved = state.getLineages().getLineages(inputs.lineageIndex);
        Lineage lineage = probed ? Lineages.demoteKnownGood(saved) : saved;
        DesiredState.Builder desired = describeLineage(state, lineage).setReverted(!probed && saved.getReverted());
        desired.setReportsDownloads(FeatureLevels.supportsDownloadControl(state.getSettings()));
        Prefetches.addPrefetch(state, inputs.prefetchIndex, saved, desired);
        if (promoted != null) {
            desired.setWatched(Rollouts.isWatched(state.getRollouts(promoted.rolloutIndex)))
                    .setFrozen(promoted.frozen && !lineage.getReverted());
            addRolloutModel(state, promoted, desired);
        }
        if (inputs.active != null) {
            addRolloutModel(state, inputs.active, desired);
        }
        return desired.build();
    }

    private static DesiredState.Builder describeLineage(ControllerStateOrBuilder state, Lineage lineage) {
        DesiredState.Builder desired = DesiredState.newBuilder()
                .setWithdrawnRolloutId(lineage.getWithdrawnRolloutId())
                .setLiftedRevocationCount(lineage.getLiftedRevocationCount())
                .addAllRevokedDigests(lineage.getRevokedDigestsList());
        Lineages.findKnownGood(lineage)
                .ifPresent(promotion -> desired.setKnownGood(
                        Models.getModel(state, promotion.getDigest()).getManifest()));
        listStoredFallbacks(lineage)
                .forEach(digest -> desired.addFallbacks(
                                Models.getModel(state, digest).getManifest())
                        .addFallbackRolloutIds(Lineages.getRevertibleRolloutId(lineage, digest)));
        Lineages.listFallbacks(lineage).stream()
                .skip(MAX_FALLBACK_COUNT)
                .filter(digest -> !lineage.getRevokedDigestsList().contains(digest))
                .forEach(desired::addOlderFallbackDigests);
        long rolloutId =
                Lineages.getRevertibleRolloutId(lineage, desired.getKnownGood().getDigest());
        return desired.setRolloutId(rolloutId).setKnownGoodRolloutId(rolloutId);
    }

    private static void addRolloutModel(
            ControllerStateOrBuilder state, Participation participation, DesiredState.Builder desired) {
        RolloutRecord rollout = state.getRollouts(participation.rolloutIndex);
        desired.addAllLocalGuards(LocalGuards.listGuards(state, rollout));
        if (Rollouts.hasModel(rollout, desired.getKnownGood().getDigest())) {
            return;
        }
        if (participation.arm == Arm.NEW) {
            if (desired.hasCandidate()) {
                // The cohort returns to the probed model if its old one is revoked, so the robots must keep it.
                desired.setPrefetch(desired.getCandidate());
            }
            desired.setCandidate(rollout.getModel())
                    .setRolloutId(rollout.getId())
                    .setCandidateUnpromoted(
                            Rollouts.isActive(rollout) && FeatureLevels.supportsActivationCounts(state.getSettings()))
                    .setFrozen(participation.frozen);
        } else if (!desired.hasPrefetch()) {
            desired.setPrefetch(rollout.getModel());
        }
    }
}
