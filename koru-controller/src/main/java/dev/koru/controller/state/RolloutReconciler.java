package dev.koru.controller.state;

import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.RolloutRecord;
import java.util.BitSet;

/** Adapts the monitored rollouts to changed lineages, within the entry that changed them. */
final class RolloutReconciler {
    private RolloutReconciler() {}

    static void reconcileRollouts(Transaction transaction) {
        ControllerState.Builder state = transaction.getState();
        if (state.getLineages().equals(transaction.getPreviousState().getLineages())) {
            return;
        }
        for (int index = 0; index < state.getRolloutsCount(); index++) {
            RolloutRecord rollout = state.getRollouts(index);
            if (!ComponentStates.isSelected(state, rollout)) {
                continue;
            }
            if (Rollouts.isActive(rollout)) {
                reconcileTargets(transaction, index, rollout);
            } else if (Rollouts.isWatched(rollout)) {
                reconcileWatch(transaction, index, rollout);
            }
        }
    }

    /** A candidate needs a different known-good model to revert to. */
    private static void reconcileTargets(Transaction transaction, int index, RolloutRecord rollout) {
        LineageTable table = transaction.getState().getLineages();
        BitSet cohortIds =
                Cohorts.toSet(Rollouts.getMemberCohorts(rollout).stream().filter(cohortId -> {
                    Lineage lineage = Lineages.getLineage(table, cohortId);
                    return lineage.getPromotionsCount() == 0
                            || Lineages.isKnownGood(lineage, rollout.getModel().getDigest());
                }));
        if (!cohortIds.isEmpty()) {
            RolloutControl.excludeCohorts(
                    transaction.withReason("The cohorts no longer have another known-good model to revert to."),
                    index,
                    rollout.toBuilder(),
                    cohortIds);
        }
    }

    /** A cohort leaves its probe when either of the two models changes. */
    private static void reconcileWatch(Transaction transaction, int index, RolloutRecord rollout) {
        ControllerState.Builder state = transaction.getState();
        BitSet revertible = Rollouts.getRevertibleCohorts(state, rollout);
        BitSet changed = Cohorts.toSet(Rollouts.getCohortsWithArms(rollout).stream()
                .filter(cohortId -> !revertible.get(cohortId)
                        || !getOldModel(state, cohortId, index)
                                .equals(getOldModel(transaction.getPreviousState(), cohortId, index))));
        RolloutRecord.Builder reconciled = rollout.toBuilder();
        if (!changed.isEmpty()) {
            Arms.clearArms(reconciled, changed);
            state.setRollouts(index, reconciled);
        }
        if (revertible.isEmpty() && !isAwaitingBaseline(transaction, rollout)) {
            GateStepControl.endWatch(
                    transaction.withReason("No cohort that has a fallback runs the model any longer."),
                    index,
                    reconciled);
        }
    }

    /**
     * Returns whether a restore has cleared a history that a baseline can resume with the rollout's promotion. A restore is no
     * log entry, so it needs no feature level.
     */
    private static boolean isAwaitingBaseline(Transaction transaction, RolloutRecord rollout) {
        ControllerState.Builder resumed = transaction.getState().clone();
        boolean isRestore = resumed.getStamp().getGeneration()
                != transaction.getPreviousState().getStamp().getGeneration();
        Lineages.changeAllCohorts(
                resumed,
                lineage -> ClearedHistories.keepLastFallback(
                        resumed, lineage, ClearedHistories.getLastKnownLineage(lineage)));
        return (isRestore || transaction.supports(ControllerFeature.RESUMABLE_ROLLOUTS))
                && !Rollouts.getRevertibleCohorts(resumed, rollout).isEmpty();
    }

    /** Returns the digest of the model that the old arm of the rollout at {@code index} runs. */
    private static String getOldModel(ControllerStateOrBuilder state, int cohortId, int index) {
        Lineage lineage = Lineages.getLineage(state.getLineages(), cohortId);
        return Rollouts.isActive(state.getRollouts(index))
                ? Lineages.findKnownGood(lineage).orElseThrow().getDigest()
                : Lineages.listFallbacks(lineage).get(0);
    }
}
