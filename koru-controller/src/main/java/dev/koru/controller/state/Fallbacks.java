package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.RolloutRecordOrBuilder;
import dev.koru.protocol.wire.ModelManifest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;

/**
 * The fallback rule: only a confirmed recall leaves a cohort without a model, and operators learn when a promoted model
 * can no longer be rolled back.
 */
final class Fallbacks {
    private Fallbacks() {}

    /** Returns the cohorts that would have no model without the promotion of {@code rolloutId}. */
    static BitSet findDependentCohorts(ControllerStateOrBuilder state, long rolloutId) {
        BitSet dependents = findOccupied(
                state,
                lineage -> lineage.getPromotionsCount() == 1 && Lineages.getPromotingRolloutId(lineage) == rolloutId);
        if (ControllerFeature.RESUMED_HISTORIES.isSupportedBy(state)
                && state.getInterruptedRolloutIdsList().contains(rolloutId)) {
            // Each member had a model. If all of those are revoked, only the promotion that the restore has lost is
            // left.
            RolloutRecord rollout = Rollouts.getRollout(state, HexFormat.of().toHexDigits(rolloutId));
            dependents.or(Cohorts.intersect(
                    Cohorts.intersect(
                            Rollouts.getMemberCohorts(rollout), RecoveryControl.findUnassignedCohorts(state, rollout)),
                    findOccupied(state, Fallbacks::lacksModel)));
        }
        return dependents;
    }

    static String describeDependentCohorts(
            ControllerStateOrBuilder state, RolloutRecordOrBuilder rollout, BitSet cohortIds) {
        return "%s, keep model '%s' because they have no fallback. Roll out another model, or stop them with: koru model recall %2$s --confirm"
                .formatted(
                        Cohorts.describeSet(state.getInventory(), cohortIds),
                        rollout.getModel().getName());
    }

    /** Returns the cohorts whose known-good model the transaction has made impossible to roll back. */
    static BitSet findNewlyUnprotectedCohorts(Transaction transaction) {
        return findNewMatches(transaction.getPreviousState(), transaction.getState(), Fallbacks::isUnprotected);
    }

    /** Returns the cohorts for which the recall that led from {@code before} to {@code after} needs a confirmation. */
    static BitSet findEndangeredCohorts(ControllerState before, ControllerState after) {
        return Cohorts.unite(
                findNewMatches(before, after, Fallbacks::lacksModel),
                findNewMatches(before, after, Fallbacks::isUnprotected));
    }

    /** Returns the cohorts whose known-good model was revoked before the transaction. */
    static BitSet findLiftedCohorts(Transaction transaction) {
        LineageTable before = transaction.getPreviousState().getLineages();
        LineageTable after = transaction.getState().getLineages();
        return Cohorts.toSet(Cohorts.findOccupied(transaction.getPreviousState().getInventory()).stream()
                .filter(cohortId -> Lineages.getLineage(after, cohortId).getLiftedRevocationCount()
                        > Lineages.getLineage(before, cohortId).getLiftedRevocationCount()));
    }

    /** Throws {@link ApiException} if the transaction took a cohort's last model or last fallback without a confirmation. */
    static void checkRecall(Transaction transaction) {
        Inventory inventory = transaction.getState().getInventory();
        List<String> consequences = new ArrayList<>();
        BitSet stopped = findNewMatches(transaction.getPreviousState(), transaction.getState(), Fallbacks::lacksModel);
        if (!stopped.isEmpty()) {
            boolean hadFallback = stopped.intersects(Lineages.findCohorts(
                    transaction.getPreviousState().getLineages(),
                    lineage -> !Lineages.listFallbacks(lineage).isEmpty()));
            consequences.add("stop " + Cohorts.describeSet(inventory, stopped) + ", which have no other model"
                    + (hadFallback ? " than a rolled-back one, to which 'koru rollout rollback' returns them" : ""));
        }
        BitSet unprotected = findNewlyUnprotectedCohorts(transaction);
        if (!unprotected.isEmpty()) {
            consequences.add(
                    "leave " + Cohorts.describeSet(inventory, unprotected) + ", with no model to roll back to");
        }
        transaction.requireConfirmation("the recall", consequences);
    }

    /** Throws {@link ApiException} if a cohort runs {@code model}, may receive it, or would return to it in one rollback. */
    static void checkDeletion(ControllerStateOrBuilder state, ModelManifest model) {
        String digest = model.getDigest();
        BitSet users = findOccupied(
                state,
                lineage -> Lineages.isKnownGood(lineage, digest)
                        || Lineages.listFallbacks(lineage).indexOf(digest) == 0);
        Rollouts.listActive(state).stream()
                .filter(rollout -> Rollouts.hasModel(rollout, digest))
                .forEach(rollout -> users.or(Rollouts.getMemberCohorts(rollout)));
        if (!users.isEmpty()) {
            throw ApiException.conflict("model '%s' is the candidate, known-good model or fallback of %s"
                    .formatted(model.getName(), Cohorts.describeSet(state.getInventory(), users)));
        }
    }

    private static boolean lacksModel(Lineage lineage) {
        return lineage.getPromotionsCount() == 0;
    }

    private static boolean isUnprotected(Lineage lineage) {
        return Lineages.getPromotingRolloutId(lineage) != 0
                && Lineages.listFallbacks(lineage).isEmpty();
    }

    private static BitSet findNewMatches(
            ControllerStateOrBuilder before, ControllerStateOrBuilder after, Predicate<Lineage> filter) {
        return Cohorts.subtract(findOccupied(after, filter), findOccupied(before, filter));
    }

    /** A cleared history counts, because the robots still run and store its models. */
    static BitSet findOccupied(ControllerStateOrBuilder state, Predicate<Lineage> filter) {
        return Cohorts.intersect(
                Lineages.findCohorts(
                        state.getLineages(), lineage -> filter.test(ClearedHistories.getLastKnownLineage(lineage))),
                Cohorts.findOccupied(state.getInventory()));
    }
}
