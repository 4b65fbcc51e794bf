package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Applies rollbacks. They name no revision and succeed in every state; a repeated one has no effect. */
final class RollbackControl {
    private RollbackControl() {}

    static void rollBack(Transaction transaction, RollBack command) {
        int index = Rollouts.getIndex(transaction.getState(), command.getRollout());
        if (command.getCohortIdsCount() > 0) {
            rollBackCohorts(transaction, index, command.getCohortIdsList(), DecisionRecord.Kind.ROLLBACK);
        } else {
            rollBackRollout(
                    transaction,
                    index,
                    command.getSuspend() ? DecisionRecord.Kind.SUSPEND : DecisionRecord.Kind.ROLLBACK);
        }
    }

    static void rollBackMatches(Transaction transaction, Predicate<RolloutRecord> filter, DecisionRecord.Kind kind) {
        for (int index = 0; index < transaction.getState().getRolloutsCount(); index++) {
            if (filter.test(transaction.getState().getRollouts(index))) {
                rollBackRollout(transaction, index, kind);
            }
        }
    }

    private static void rollBackRollout(Transaction transaction, int index, DecisionRecord.Kind kind) {
        RolloutRecord rollout = transaction.getState().getRollouts(index);
        if (rollout.getState() != RolloutRecord.State.ROLLED_BACK) {
            RolloutRecord.Builder ended = rollout.toBuilder()
                    .setState(RolloutRecord.State.ROLLED_BACK)
                    .clearGatePlan()
                    .clearGateCheckpoint();
            BitSet cohortIds = Rollouts.getCanaryCohorts(rollout);
            if (rollout.getState() == RolloutRecord.State.PROMOTED) {
                cohortIds.or(Lineages.findPromotedCohorts(transaction.getState().getLineages(), rollout.getId()));
            }
            revokeModel(transaction, index, ended, kind, cohortIds);
        }
    }

    /** A cohort of a later stage is withdrawn from that stage. A rollback of the last canary ends the rollout. */
    private static void rollBackCohorts(
            Transaction transaction, int index, List<Integer> cohortIds, DecisionRecord.Kind endingKind) {
        RolloutRecord rollout = transaction.getState().getRollouts(index);
        BitSet targets = Rollouts.getTargetCohorts(rollout);
        for (int cohortId : cohortIds) {
            if (cohortId < 0 || !targets.get(cohortId)) {
                throw ApiException.invalid(
                        "cohort " + cohortId + " is not a target of rollout '" + rollout.getName() + "'");
            }
        }
        BitSet rolledBack = Cohorts.toSet(rollout.getRolledBackCohortIdsList());
        BitSet added = Cohorts.toSet(cohortIds);
        added.andNot(rolledBack);
        if (added.isEmpty()) {
            return;
        }
        rolledBack.or(added);
        RolloutRecord.Builder changed =
                rollout.toBuilder().clearRolledBackCohortIds().addAllRolledBackCohortIds(Cohorts.toList(rolledBack));
        if (Rollouts.getCanaryCohorts(changed).isEmpty()) {
            rollBackRollout(transaction, index, endingKind);
        } else {
            revokeModel(transaction, index, changed, DecisionRecord.Kind.COHORT_ROLLBACK, added);
        }
    }

    private static void revokeModel(
            Transaction transaction,
            int index,
            RolloutRecord.Builder rollout,
            DecisionRecord.Kind kind,
            BitSet cohortIds) {
        Lineages.changeCohorts(
                transaction.getState(),
                cohortIds::get,
                lineage -> Lineages.revokeModel(lineage, rollout.getModel().getDigest()).toBuilder()
                        .setWithdrawnRolloutId(rollout.getId())
                        .build());
        transaction.saveDecision(index, rollout, kind, cohortIds);
        ModelControl.clearDefault(transaction.getState(), rollout.getModel().getDigest());
        withdrawCohorts(
                transaction,
                rollout.getModel().getDigest(),
                cohortIds,
                kind == DecisionRecord.Kind.RECALL ? kind : DecisionRecord.Kind.ROLLBACK);
    }

    /** Rolls the cohorts back in every other rollout of the model, which would otherwise assign it to them again. */
    private static void withdrawCohorts(
            Transaction transaction, String digest, BitSet cohortIds, DecisionRecord.Kind endingKind) {
        for (int index = 0; index < transaction.getState().getRolloutsCount(); index++) {
            RolloutRecord other = transaction.getState().getRollouts(index);
            if (Rollouts.hasModel(other, digest)) {
                BitSet shared = Rollouts.getTargetCohorts(other);
                shared.and(cohortIds);
                rollBackCohorts(transaction, index, Cohorts.toList(shared), endingKind);
            }
        }
    }
}
