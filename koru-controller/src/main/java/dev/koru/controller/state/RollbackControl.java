package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.RolloutRecordOrBuilder;
import dev.koru.protocol.FeatureLevels;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Applies rollbacks. They name no revision and are accepted in every state of a rollout; a repeated one has no effect. A
 * rollback ends its own rollout only, and omits the cohorts that have no other model.
 */
final class RollbackControl {
    private RollbackControl() {}

    static void rollBack(Transaction transaction, RollBack command) {
        ControllerState.Builder state = transaction.getState();
        int index = Rollouts.getIndex(state, command.getRollout());
        RolloutRecord.Builder rollout = state.getRollouts(index).toBuilder();
        boolean ended = rollout.getState() == RolloutRecord.State.ROLLED_BACK;
        BitSet received = findReceivingCohorts(state, rollout);
        BitSet requested = command.getCohortIdsCount() == 0
                ? received
                : selectCohorts(transaction, rollout.build(), received, command.getCohortIdsList());
        if (ended) {
            // Only a rollout that a restore has ended can still have such cohorts.
            requested = Cohorts.intersect(requested, findUnleasedCohorts(state, rollout));
        }
        if (requested.isEmpty() && (ended || command.getCohortIdsCount() > 0)) {
            return;
        }

        BitSet omitted = Cohorts.intersect(requested, Fallbacks.findDependentCohorts(state, rollout.getId()));
        if (!omitted.isEmpty() && omitted.equals(requested)) {
            throw ApiException.conflict(Fallbacks.describeDependentCohorts(state, rollout, omitted));
        }
        if (!ended
                && omitted.isEmpty()
                && (command.getCohortIdsCount() == 0 || coversRollout(state, rollout, requested))) {
            rollBackRollout(
                    transaction,
                    index,
                    rollout,
                    command.getSuspend() ? DecisionRecord.Kind.SUSPEND : DecisionRecord.Kind.ROLLBACK);
        } else {
            rollBackCohorts(transaction, index, rollout, Cohorts.subtract(requested, omitted));
        }
        savePages(transaction, index, rollout, omitted);
        RolloutReconciler.reconcileRollouts(transaction);
    }

    /** Rolls back whole rollouts of the selected component, even where that leaves no model. */
    static void rollBackMatches(Transaction transaction, Predicate<RolloutRecord> filter, DecisionRecord.Kind kind) {
        for (int index = 0; index < transaction.getState().getRolloutsCount(); index++) {
            RolloutRecord rollout = transaction.getState().getRollouts(index);
            if (rollout.getState() != RolloutRecord.State.ROLLED_BACK
                    && ComponentStates.isSelected(transaction.getState(), rollout)
                    && filter.test(rollout)) {
                rollBackRollout(transaction, index, rollout.toBuilder(), kind);
            }
        }
    }

    /** Returns the cohorts that a rollback of {@code rollout} may name. No rollback shrinks the set, so one can be repeated. */
    static BitSet findSelectableCohorts(ControllerState state, RolloutRecord rollout) {
        BitSet cohortIds = Cohorts.unite(Rollouts.getTargetCohorts(rollout), findReceivingCohorts(state, rollout));
        rollout.getRolledBackCohortIdsList().forEach(cohortIds::set);
        if (rollout.getState() == RolloutRecord.State.ROLLED_BACK
                && ControllerFeature.WITHDRAWN_COHORTS.isSupportedBy(state)) {
            Withdrawal.listWithdrawals(state, rollout).forEach(withdrawal -> cohortIds.or(withdrawal.cohortIds()));
        }
        return cohortIds;
    }

    /** Returns the cohorts that got the model from this rollout, also by inheritance, and were not rolled back since. */
    static BitSet findReceivingCohorts(ControllerStateOrBuilder state, RolloutRecordOrBuilder rollout) {
        return Cohorts.unite(
                Cohorts.subtract(
                        Rollouts.getExposedCohorts(rollout), Cohorts.toSet(rollout.getRolledBackCohortIdsList())),
                findUnleasedCohorts(state, rollout));
    }

    /** Returns the cohorts that have the promotion of this rollout, or may have had it in a decision that a restore lost. */
    private static BitSet findUnleasedCohorts(ControllerStateOrBuilder state, RolloutRecordOrBuilder rollout) {
        return Cohorts.unite(
                Lineages.findPromotedCohorts(state.getLineages(), rollout.getId()),
                RecoveryControl.findUnassignedCohorts(state, rollout));
    }

    /** Returns those of {@code cohortIds} that are not rolled back yet. An order can name cohorts that a restore has erased. */
    private static BitSet selectCohorts(
            Transaction transaction, RolloutRecord rollout, BitSet received, List<Integer> cohortIds) {
        BitSet rolledBack = Cohorts.subtract(Cohorts.toSet(rollout.getRolledBackCohortIdsList()), received);
        BitSet members = findSelectableCohorts(transaction.getState().build(), rollout);
        for (int cohortId : cohortIds) {
            if (cohortId < 0 || !(members.get(cohortId) || transaction.hasRevertOrder())) {
                throw ApiException.invalid(
                        "cohort " + cohortId + " is not a target of rollout '" + rollout.getName() + "'");
            }
        }
        return Cohorts.subtract(Cohorts.intersect(Cohorts.toSet(cohortIds), members), rolledBack);
    }

    /** Returns whether {@code cohortIds} include the last canary or, before the first draw, the last target. */
    private static boolean coversRollout(
            ControllerStateOrBuilder state, RolloutRecordOrBuilder rollout, BitSet cohortIds) {
        BitSet assigned = Cohorts.unite(
                Rollouts.getCanaryCohorts(rollout), Lineages.findPromotedCohorts(state.getLineages(), rollout.getId()));
        return Cohorts.subtract(assigned.isEmpty() ? Rollouts.getMemberCohorts(rollout) : assigned, cohortIds)
                .isEmpty();
    }

    private static void rollBackRollout(
            Transaction transaction, int index, RolloutRecord.Builder rollout, DecisionRecord.Kind kind) {
        BitSet cohortIds = findReceivingCohorts(transaction.getState(), rollout);
        GateStepControl.endMonitoring(rollout.setState(RolloutRecord.State.ROLLED_BACK));
        withdrawModel(transaction, index, rollout, kind, cohortIds);
    }

    private static void rollBackCohorts(
            Transaction transaction, int index, RolloutRecord.Builder rollout, BitSet cohortIds) {
        BitSet rolledBack = Cohorts.unite(Cohorts.toSet(rollout.getRolledBackCohortIdsList()), cohortIds);
        rollout.clearRolledBackCohortIds().addAllRolledBackCohortIds(Cohorts.toList(rolledBack));
        Arms.clearArms(rollout, cohortIds);
        withdrawModel(transaction, index, rollout, DecisionRecord.Kind.COHORT_ROLLBACK, cohortIds);
    }

    private static void withdrawModel(
            Transaction transaction,
            int index,
            RolloutRecord.Builder rollout,
            DecisionRecord.Kind kind,
            BitSet cohortIds) {
        String digest = rollout.getModel().getDigest();
        Set<Long> earlierRolloutIds = transaction.getState().getRolloutsList().stream()
                .limit(index)
                .map(RolloutRecord::getId)
                .collect(Collectors.toSet());
        ControllerState.Builder state = transaction.getState();
        Lineages.changeCohorts(state, cohortIds::get, lineage -> {
            Lineage withdrawn = Lineages.withdrawRollout(lineage, rollout.getId(), digest, earlierRolloutIds);
            if (FeatureLevels.supportsRevokedFallbackRemoval(state.getSettings())
                    && Lineages.hasPromotion(lineage, rollout.getId())) {
                withdrawn = Lineages.revokeEarlierModel(withdrawn, digest, earlierRolloutIds);
            }
            return RevokedFallbacks.removeFromLineage(state, withdrawn);
        });
        ModelControl.clearDefault(transaction.getState(), digest);
        transaction.saveDecision(index, rollout, kind, cohortIds);
    }

    private static void savePages(Transaction transaction, int index, RolloutRecord.Builder rollout, BitSet omitted) {
        ControllerState.Builder state = transaction.getState();
        if (!omitted.isEmpty()) {
            transaction
                    .withReason(Fallbacks.describeDependentCohorts(state, rollout, omitted))
                    .saveDecision(index, rollout, DecisionRecord.Kind.PAGE, omitted);
        }
        BitSet lifted = transaction.supports(ControllerFeature.LIFTED_REVOCATION_PAGES)
                ? Fallbacks.findLiftedCohorts(transaction)
                : new BitSet();
        if (!lifted.isEmpty()) {
            transaction
                    .withReason(Cohorts.describeSet(state.getInventory(), lifted)
                            + ", return to a model that was rolled back, because they have no other.")
                    .saveDecision(index, rollout, DecisionRecord.Kind.PAGE, lifted);
        }
        BitSet unprotected = Fallbacks.findNewlyUnprotectedCohorts(transaction);
        if (!unprotected.isEmpty()) {
            transaction
                    .withReason(Cohorts.describeSet(state.getInventory(), unprotected)
                            + ", have no further model to roll back to.")
                    .saveDecision(index, rollout, DecisionRecord.Kind.PAGE, unprotected);
        }
    }
}
