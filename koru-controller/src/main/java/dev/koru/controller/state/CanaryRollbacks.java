package dev.koru.controller.state;

import dev.koru.cluster.ComponentAssignments;
import dev.koru.cluster.RecoveredRevocations;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ViewUpdate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * Extends a lost rollback that only a view returns. That rollback revoked its model only in the cohorts that had it, although no
 * baseline could have given it to the others. The leader applies these rules before it proposes, so they are no log rules.
 */
public final class CanaryRollbacks {
    private CanaryRollbacks() {}

    /**
     * Returns the cohorts in which a baseline of {@code digest} would declare a promotion that no robot or gateway has reported,
     * although its canaries have revoked the model since the restore.
     *
     * @param reportingCohorts those with a robot that last reported the model
     */
    public static BitSet findUnprovenCohorts(ControllerState state, String digest, BitSet reportingCohorts) {
        BitSet revoking = StartValidator.findRevokingCohorts(state, digest);
        boolean isRolledBack = !revoking.isEmpty()
                && Rollouts.findLatest(state, digest)
                        .map(latest -> LostPromotions.isInterrupted(state, latest)
                                && latest.getState() == RolloutRecord.State.ROLLED_BACK
                                && Cohorts.subtract(Rollouts.getExposedCohorts(latest), revoking)
                                        .isEmpty())
                        .orElse(true);
        BitSet lacking = Cohorts.subtract(
                Lineages.findCohorts(state.getLineages(), lineage -> LostPromotions.lacksPromotion(lineage, digest)),
                revoking);
        // A robot that missed the rollback still reports the promotion that it undid.
        BitSet promoted = Cohorts.subtract(ReportedPromotions.findCohorts(state, digest), revoking);
        if (!isRolledBack || lacking.intersects(reportingCohorts) || !promoted.isEmpty()) {
            return new BitSet();
        }
        return Cohorts.unite(
                lacking,
                Cohorts.subtract(findFirstAssignments(state, digest), Cohorts.unite(revoking, reportingCohorts)));
    }

    /** Returns the cohorts with robots and without any history, unless {@code digest} is in the history of another one. */
    private static BitSet findFirstAssignments(ControllerState state, String digest) {
        return Fallbacks.findOccupied(state, lineage -> Lineages.hasModel(lineage, digest))
                        .isEmpty()
                ? Fallbacks.findOccupied(state, lineage -> lineage.getPromotionsCount() == 0)
                : new BitSet();
    }

    /**
     * Returns {@code view} with further revocations, for each cohort whose baseline has declared the lost promotion of a model that
     * {@code view} has rolled back and assigns nowhere. A later view or reported promotion shows a retry, and prevents that.
     */
    static ViewUpdate extendRevocations(ControllerState state, ViewUpdate view) {
        if (RecoveredRevocations.containsLaterStamp(state.getRevocations(), view.getStamp())) {
            return view;
        }
        SortedMap<String, Assignments> byComponent = ComponentAssignments.splitAssignments(view.getAssignments());
        byComponent.replaceAll((component, assignments) -> extendAssignments(
                ComponentStates.selectComponent(state, component),
                view.toBuilder().setAssignments(assignments).build()));
        Assignments extended = ComponentAssignments.joinAssignments(byComponent);
        return extended.equals(view.getAssignments())
                ? view
                : view.toBuilder().setAssignments(extended).build();
    }

    private static Assignments extendAssignments(ControllerState state, ViewUpdate view) {
        Set<String> rejectedDigests = listRejectedDigests(view.getAssignments());
        rejectedDigests.removeIf(digest -> ReportedPromotions.hasModelAfter(state, digest, view.getStamp()));
        BitSet declared = Lineages.findCohorts(
                state.getLineages(),
                lineage -> Lineages.findKnownGood(lineage)
                        .filter(promotion -> rejectedDigests.contains(promotion.getDigest())
                                && isLostPromotion(state, lineage, promotion))
                        .isPresent());
        Map<List<String>, Integer> earlierIdsByName = Cohorts.indexCohorts(view.getFleet());
        Assignments.Builder assignments = view.getAssignments().toBuilder();
        Map<DesiredState, Integer> addedIndexes = new HashMap<>();
        declared.stream().forEach(cohortId -> {
            Integer earlierId =
                    earlierIdsByName.get(Cohorts.getNames(state.getInventory().getTable(), cohortId));
            DesiredState earlier = earlierId == null
                    ? DesiredState.getDefaultInstance()
                    : DesiredStates.getState(view.getAssignments(), earlierId);
            String digest = Lineages.findKnownGood(Lineages.getLineage(state.getLineages(), cohortId))
                    .orElseThrow()
                    .getDigest();
            // A view that has no known-good model, as after an earlier restore, does not show what the robots ran.
            if (earlierId != null
                    && earlier.hasKnownGood()
                    && !earlier.getRevokedDigestsList().contains(digest)) {
                int index = addedIndexes.computeIfAbsent(
                        earlier.toBuilder().addRevokedDigests(digest).build(),
                        extended -> assignments.addStates(extended).getStatesCount() - 1);
                assignments.setCohortStateIndexes(earlierId, index);
            }
        });
        return assignments.build();
    }

    private static boolean isLostPromotion(ControllerState state, Lineage lineage, Lineage.Promotion promotion) {
        return RecoveryControl.isLateBaseline(lineage, promotion)
                || state.getRolloutsList().stream()
                        .anyMatch(rollout -> rollout.getId() == promotion.getRolloutId()
                                && LostPromotions.mayHaveLostPromotion(state, rollout));
    }

    /** Lists the models that some cohort has revoked, and that no cohort runs, prefetches or can return to. */
    private static Set<String> listRejectedDigests(Assignments assignments) {
        Set<String> digests = new HashSet<>();
        assignments.getStatesList().forEach(desired -> digests.addAll(desired.getRevokedDigestsList()));
        for (DesiredState desired : assignments.getStatesList()) {
            Stream.concat(
                            Stream.of(desired.getKnownGood(), desired.getCandidate(), desired.getPrefetch()),
                            desired.getFallbacksList().stream())
                    .map(ModelManifest::getDigest)
                    .forEach(digests::remove);
            desired.getOlderFallbackDigestsList().forEach(digests::remove);
        }
        return digests;
    }
}
