package dev.koru.controller.state;

import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Stamp;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Applies a rollback that a restore lost and that returns after the baseline. The baseline was declared without knowing of
 * it, so the rollback prevails.
 */
final class LateRollbacks {
    private LateRollbacks() {}

    /**
     * Takes each cohort off the known-good models that an earlier generation had revoked in it.
     *
     * @param earlierIds for each cohort, its id in {@code assignments}, or -1
     */
    static void applyView(Transaction transaction, Stamp stamp, Assignments assignments, int[] earlierIds) {
        ControllerState.Builder state = transaction.getState();
        Set<Long> laterRolloutIds = findLaterRolloutIds(transaction, stamp);
        Map<Integer, BitSet> cohortsByState = new TreeMap<>();
        IntStream.range(0, earlierIds.length)
                .filter(cohortId -> earlierIds[cohortId] >= 0)
                .forEach(cohortId -> cohortsByState
                        .computeIfAbsent(
                                assignments.getCohortStateIndexes(earlierIds[cohortId]), absent -> new BitSet())
                        .set(cohortId));
        cohortsByState.forEach((index, cohortIds) -> Lineages.changeCohorts(
                state, cohortIds::get, lineage -> addFallback(state, lineage, assignments.getStates(index))));
        // Each pass removes one known-good model, and the fallback that replaces it may be revoked too.
        for (int pass = 0; pass < Lineages.MAX_PROMOTION_COUNT; pass++) {
            BitSet revoked = new BitSet();
            cohortsByState.forEach((index, cohortIds) -> revoked.or(Cohorts.intersect(
                    cohortIds,
                    Lineages.findCohorts(
                            state.getLineages(),
                            lineage -> isRevoked(lineage, assignments.getStates(index))
                                    && !laterRolloutIds.contains(Lineages.getPromotingRolloutId(lineage))))));
            if (!withdrawKnownGood(transaction, revoked)) {
                break;
            }
        }
    }

    /**
     * Returns the rollouts that started in a later generation than that of {@code stamp}.
     */
    static Set<Long> findLaterRolloutIds(Transaction transaction, Stamp stamp) {
        ControllerState.Builder state = transaction.getState();
        Set<Long> rolloutIds = state.getDecisionsList().stream()
                .filter(decision -> decision.getKind() == DecisionRecord.Kind.START
                        && decision.getStamp().getGeneration() > stamp.getGeneration())
                .filter(decision -> !LostPromotions.isInterrupted(state, state.getRollouts(decision.getRolloutIndex()))
                        || (transaction.supports(ControllerFeature.REPORTED_PROMOTIONS)
                                && !LostPromotions.isLostStart(decision)))
                .map(decision -> state.getRollouts(decision.getRolloutIndex()))
                .filter(rollout -> !rollout.getReconstructed())
                .map(RolloutRecord::getId)
                .collect(Collectors.toCollection(HashSet::new));
        // The start decision of a lost rollout does not show its generation.
        Stream.concat(state.getRolloutsList().stream(), state.getLostRolloutsList().stream())
                .filter(rollout -> rollout.getStartGeneration() > stamp.getGeneration())
                .forEach(rollout -> rolloutIds.add(rollout.getId()));
        state.getReturnedRolloutsList().stream()
                .filter(summary -> summary.getStartGeneration() > stamp.getGeneration())
                .forEach(summary -> rolloutIds.add(summary.getId()));
        return rolloutIds;
    }

    /** Applies the order of a rollout that the backup lacks to the baselines that have declared its promotion. */
    static void applyOrder(Transaction transaction, String digest, IntPredicate cohortFilter) {
        BitSet declared = ReconstructedRollouts.findDeclaredCohorts(transaction.getState(), digest);
        withdrawKnownGood(transaction, Cohorts.toSet(declared.stream().filter(cohortFilter)));
    }

    /** Like any rollback, omits the cohorts without a fallback. Returns whether there were others. */
    private static boolean withdrawKnownGood(Transaction transaction, BitSet cohortIds) {
        ControllerState.Builder state = transaction.getState();
        Map<Long, BitSet> cohortsByRollout = new TreeMap<>();
        Cohorts.intersect(
                        cohortIds,
                        Lineages.findCohorts(
                                state.getLineages(),
                                lineage -> !Lineages.listFallbacks(lineage).isEmpty()))
                .stream()
                .forEach(cohortId -> cohortsByRollout
                        .computeIfAbsent(
                                Lineages.getPromotingRolloutId(Lineages.getLineage(state.getLineages(), cohortId)),
                                absent -> new BitSet())
                        .set(cohortId));
        cohortsByRollout.forEach((rolloutId, members) -> {
            if (rolloutId == 0) {
                Lineages.changeCohorts(state, members::get, lineage -> withdrawBaseline(state, lineage));
            } else {
                RollbackControl.rollBack(
                        transaction,
                        RollBack.newBuilder()
                                .setRollout(HexFormat.of().toHexDigits(rolloutId))
                                .addAllCohortIds(Cohorts.toList(members))
                                .build());
            }
        });
        RolloutReconciler.reconcileRollouts(transaction);
        return !cohortsByRollout.isEmpty();
    }

    private static Lineage withdrawBaseline(ControllerState.Builder state, Lineage lineage) {
        String digest = Lineages.findKnownGood(lineage).orElseThrow().getDigest();
        ModelControl.clearDefault(state, digest);
        return RevokedFallbacks.removeFromLineage(
                state, Lineages.addRevocation(Lineages.demoteKnownGood(lineage), digest));
    }

    /** Gives a cohort whose only model is revoked the one to which the lost rollback returned it, if that is usable. */
    private static Lineage addFallback(ControllerState.Builder state, Lineage lineage, DesiredState earlier) {
        String digest = earlier.getKnownGood().getDigest();
        boolean isUsable = Models.findIndex(state, digest).stream()
                .mapToObj(state::getModels)
                .anyMatch(model -> !model.getRecalled() && !model.getDeleted());
        return isRevoked(lineage, earlier)
                        && lineage.getPromotionsCount() == 1
                        && Lineages.getPromotingRolloutId(lineage) == 0
                        && isUsable
                        && !lineage.getRevokedDigestsList().contains(digest)
                ? lineage.toBuilder()
                        .addPromotions(0, Lineage.Promotion.newBuilder().setDigest(digest))
                        .build()
                : lineage;
    }

    private static boolean isRevoked(Lineage lineage, DesiredState earlier) {
        return Lineages.findKnownGood(lineage)
                .filter(promotion -> earlier.getRevokedDigestsList().contains(promotion.getDigest()))
                .isPresent();
    }
}
