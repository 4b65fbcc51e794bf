package dev.koru.controller.migration;

import dev.koru.api.ApiException;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.InventoryControl;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Lists;
import dev.koru.controller.state.ModelControl;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.Transaction;
import dev.koru.protocol.wire.FleetTable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The rules of feature level 1 that later levels replaced. They apply only to entries of that level, so that a replay
 * reaches the state that was acknowledged at the time. Their behaviour must never change.
 */
public final class FirstLevelRules {
    private static final int MAX_REVOKED_COUNT = 32;

    private FirstLevelRules() {}

    /** Returns false, and changes nothing, if the current rules also apply to {@code command} at level 1. */
    public static boolean tryApply(Transaction transaction, Command command) {
        ControllerState.Builder state = transaction.getState();
        switch (command.getBodyCase()) {
            case ROLL_BACK -> rollBack(transaction, command.getRollBack());
            case RECALL_MODEL -> {
                String digest = ModelControl.markRecalled(state, command.getRecallModel());
                rollBackMatches(transaction, rollout -> Rollouts.hasModel(rollout, digest), DecisionRecord.Kind.RECALL);
                Lineages.changeAllCohorts(state, lineage -> revokeInLineage(lineage, digest));
            }
            case COMMIT_IMPORT -> {
                InventoryControl.applyFragments(state, command.getCommitImport());
                addNewCohorts(state, transaction.getPreviousState().getInventory());
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Level 1 groups cohorts by equal lineages, so no later field may distinguish them. */
    public static void clearLaterFields(ControllerState.Builder state) {
        if (state.getLineages().getLineagesList().stream()
                .anyMatch(lineage -> lineage.getReverted() || lineage.getLiftedRevocationCount() > 0)) {
            Lineages.changeAllCohorts(
                    state,
                    lineage -> lineage.toBuilder()
                            .clearReverted()
                            .clearLiftedRevocationCount()
                            .build());
        }
    }

    private static void rollBack(Transaction transaction, RollBack command) {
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

    private static void rollBackMatches(
            Transaction transaction, Predicate<RolloutRecord> filter, DecisionRecord.Kind kind) {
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
                lineage -> revokeInLineage(lineage, rollout.getModel().getDigest()).toBuilder()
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

    private static Lineage revokeInLineage(Lineage lineage, String digest) {
        List<String> otherDigests = Lists.removeMatches(lineage.getRevokedDigestsList(), digest::equals);
        return Lineages.revokeModel(
                lineage.toBuilder()
                        .clearRevokedDigests()
                        .addAllRevokedDigests(Lists.takeLast(otherDigests, MAX_REVOKED_COUNT - 1))
                        .build(),
                digest);
    }

    /**
     * Gives each new cohort the lineage of the most robots with its hardware revision and task, or else the default
     * model. A new class therefore never receives a model that was only tested on other classes.
     */
    private static void addNewCohorts(ControllerState.Builder state, Inventory previous) {
        LineageTable.Builder table = state.getLineages().toBuilder();
        FleetTable fleet = state.getInventory().getTable();
        Map<List<String>, Map<Integer, Integer>> robotCountsByClass = new HashMap<>();
        for (int cohortId = 0; cohortId < previous.getCohortRobotCountsCount(); cohortId++) {
            robotCountsByClass
                    .computeIfAbsent(Cohorts.getClassKey(fleet, cohortId), absent -> new TreeMap<>())
                    .merge(
                            table.getCohortLineageIndexes(cohortId),
                            previous.getCohortRobotCounts(cohortId),
                            Integer::sum);
        }
        int defaultIndex = table.getLineagesCount();
        table.addLineages(createDefaultLineage(state));
        for (int cohortId = previous.getCohortRobotCountsCount(); cohortId < fleet.getCohortsCount(); cohortId++) {
            table.addCohortLineageIndexes(
                    robotCountsByClass.getOrDefault(Cohorts.getClassKey(fleet, cohortId), Map.of()).entrySet().stream()
                            .max(Map.Entry.comparingByValue())
                            .map(Map.Entry::getKey)
                            .orElse(defaultIndex));
        }
        // The identity change removes the default lineage if it is unused or a duplicate.
        Lineages.changeAllCohorts(state.setLineages(table), UnaryOperator.identity());
    }

    /** A robot can bring a recalled model into a new cohort. */
    private static Lineage createDefaultLineage(ControllerState.Builder state) {
        Lineage lineage = Lineage.getDefaultInstance();
        for (ModelRecord model : state.getModelsList()) {
            if (model.getRecalled()) {
                lineage = revokeInLineage(lineage, model.getManifest().getDigest());
            }
        }
        return state.getDefaultModelDigest().isEmpty()
                ? lineage
                : Lineages.promoteModel(lineage, state.getDefaultModelDigest(), 0);
    }
}
