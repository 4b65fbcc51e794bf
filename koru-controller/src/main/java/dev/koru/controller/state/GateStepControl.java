package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.ReleaseHolds;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StepRollout;
import dev.koru.protocol.wire.GateStep;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;

/** Applies the steps of the gate. The step count keeps a deposed leader's draw from being applied after a later one. */
final class GateStepControl {
    private GateStepControl() {}

    static void stepRollout(Transaction transaction, StepRollout command) {
        ControllerState.Builder state = transaction.getState();
        int index = Rollouts.getIndex(state, HexFormat.of().toHexDigits(command.getRolloutId()));
        GateStep step = command.getStep();
        try {
            checkStep(state.getRollouts(index), command);
        } catch (ApiException outdated) {
            if (step.getRollbacksCount() == 0) {
                throw outdated;
            }
            applyRollbacks(transaction, index, command);
            return;
        }
        // The notices precede the rollbacks, so that the last decision of an ended rollout is the one that ended it.
        step.getNoticesList().forEach(notice -> saveNotice(transaction, index, notice));
        applyRollbacks(transaction, index, command);
        RolloutRecord.Builder rollout = state.getRollouts(index).toBuilder();
        if (Rollouts.isMonitored(rollout)) {
            rollout.addAllUnfrozenSiteIds(
                    Lists.removeMatches(command.getUnfrozenSiteIdsList(), rollout.getUnfrozenSiteIdsList()::contains));
            rollout.setGateTimeMillis(command.getGateTimeMillis());
            if (command.hasGatePlan()) {
                rollout.setGatePlan(command.getGatePlan());
            }
            if (command.getJoinedCohortIdsCount() > 0) {
                WatchCopies.addCopies(rollout, command.getJoinedCohortIdsList());
            }
            if (step.getReleasedHoldCohortIdsCount() > 0) {
                HoldControl.releaseHolds(
                        state,
                        ReleaseHolds.newBuilder()
                                .setDigest(rollout.getModel().getDigest())
                                .addAllCohortIds(step.getReleasedHoldCohortIdsList())
                                .setLastSequence(command.getLastHoldSequence())
                                .build());
            }
            applyAssignments(transaction, index, rollout, step);
            RolloutReconciler.reconcileRollouts(transaction);
        }
    }

    /** Stores the records of {@code step} and counts it. */
    static void saveRecords(RolloutRecord.Builder rollout, GateStep step) {
        rollout.setGateStepCount(rollout.getGateStepCount() + 1);
        step.getRecordsMap().forEach((key, value) -> {
            if (value.isEmpty()) {
                rollout.removeGateRecords(key);
            } else {
                rollout.putGateRecords(key, value);
            }
        });
    }

    static void endWatch(Transaction transaction, int index, RolloutRecord.Builder rollout) {
        endMonitoring(rollout);
        transaction.saveDecision(index, rollout, DecisionRecord.Kind.WATCH_END, new BitSet());
    }

    /** Discards everything that only the gate needs. */
    static void endMonitoring(RolloutRecord.Builder rollout) {
        rollout.clearGatePlan()
                .clearGateCheckpoint()
                .clearGateRecords()
                .clearCandidateArmCohortIds()
                .clearOldArmCohortIds()
                .clearWatchEndEpochMillis();
    }

    private static void checkStep(RolloutRecord rollout, StepRollout command) {
        GateStep step = command.getStep();
        if (!Rollouts.isMonitored(rollout)) {
            throw ApiException.conflict(Rollouts.describeState(rollout));
        }
        if (command.hasExpectedRevision()) {
            Rollouts.checkRevision(rollout, command.getExpectedRevision());
        }
        if (rollout.getGateStepCount() != step.getExpectedStepCount()) {
            throw ApiException.conflict("the gate of rollout '%s' has saved %d steps, but the command expects %d"
                    .formatted(rollout.getName(), rollout.getGateStepCount(), step.getExpectedStepCount()));
        }
        if (step.hasAdvance() || step.getPromote()) {
            Rollouts.checkAdvance(rollout, rollout.getRevision());
        }
        int nextIndex = step.hasAdvance() ? step.getAdvance().getStageIndex() : rollout.getStageIndex();
        int stageCount = (step.getPromote() ? rollout.getStagesCount() : nextIndex) - rollout.getStageIndex();
        if (stageCount < 0 || stageCount > 1 || nextIndex >= rollout.getStagesCount()) {
            throw ApiException.conflict("the step does not follow stage %d of rollout '%s'"
                    .formatted(rollout.getStageIndex() + 1, rollout.getName()));
        }
        if (stageCount == 1) {
            Rollouts.checkApproval(rollout);
        }
    }

    private static void applyRollbacks(Transaction transaction, int index, StepRollout command) {
        for (int position = 0; position < command.getStep().getRollbacksCount(); position++) {
            GateStep.Rollback rollback = command.getStep().getRollbacks(position);
            Transaction explained = (position < command.getRollbackReasonsCount()
                            ? transaction.withReason(command.getRollbackReasons(position))
                            : transaction)
                    .withEvidence(rollback.hasEvidence() ? List.of(rollback.getEvidence()) : List.of());
            RolloutRecord rollout = transaction.getState().getRollouts(index);
            if (rollback.getUndecided()) {
                excludeUndecided(explained, index, rollout, rollback.getCohortIdsList());
            } else {
                RollbackControl.rollBack(
                        explained,
                        RollBack.newBuilder()
                                .setRollout(Rollouts.formatId(rollout))
                                .addAllCohortIds(rollback.getCohortIdsList())
                                .build());
            }
        }
    }

    /** Harm is not proven, so the model is not revoked. Empty {@code cohortIds} select every cohort. */
    private static void excludeUndecided(
            Transaction transaction, int index, RolloutRecord rollout, List<Integer> cohortIds) {
        BitSet excluded = Rollouts.getMonitoredCohorts(transaction.getState(), rollout);
        if (!cohortIds.isEmpty()) {
            excluded.and(Cohorts.toSet(cohortIds));
        }
        if (excluded.isEmpty()) {
            return;
        }
        if (Rollouts.isWatched(rollout)) {
            Lineages.changeCohorts(transaction.getState(), excluded::get, Lineages::demoteKnownGood);
        }
        RolloutControl.excludeCohorts(transaction, index, rollout.toBuilder(), excluded);
        RolloutReconciler.reconcileRollouts(transaction);
    }

    private static void applyAssignments(
            Transaction transaction, int index, RolloutRecord.Builder rollout, GateStep step) {
        saveRecords(rollout, step);
        Transaction explained = transaction.withEvidence(step.getAdvance().getEvidenceList());
        if (step.hasAdvance()) {
            RolloutControl.beginStage(explained, index, rollout, step.getAdvance());
        }
        Arms.assignArms(transaction, index, rollout, step);
        if (step.getPromote()) {
            RolloutControl.promoteModel(explained, index, rollout);
        }
        if (step.getEndWatch() && Rollouts.isWatched(rollout)) {
            endWatch(transaction.withReason("The watch has lasted its full duration."), index, rollout);
        }
        transaction.getState().setRollouts(index, rollout);
    }

    private static void saveNotice(Transaction transaction, int index, GateStep.Notice notice) {
        BitSet cohortIds = Cohorts.toSet(notice.getCohortIdsList());
        String scope = cohortIds.isEmpty()
                ? ""
                : " This concerns " + Cohorts.describeSet(transaction.getState().getInventory(), cohortIds) + ".";
        Transaction explained = transaction
                .withReason(notice.getMessage() + scope)
                .withEvidence(notice.hasEvidence() ? List.of(notice.getEvidence()) : List.of());
        DecisionRecord.Kind kind = switch (notice.getKind()) {
            case KIND_PROBE_STARTED -> DecisionRecord.Kind.PROBE_START;
            case KIND_PROBE_CLEARED -> DecisionRecord.Kind.PROBE_CLEAR;
            case KIND_PROBE_UNDECIDED -> DecisionRecord.Kind.PROBE_UNDECIDED;
            case KIND_SWAP_STARTED -> DecisionRecord.Kind.SWAP_START;
            case KIND_ALARM -> notice.getPage() ? DecisionRecord.Kind.PAGE : DecisionRecord.Kind.ALARM;
            default -> DecisionRecord.Kind.NOTICE;
        };
        RolloutRecord.Builder rollout = transaction.getState().getRollouts(index).toBuilder();
        explained.saveDecision(index, rollout, kind, cohortIds);
        if (notice.getPage() && kind != DecisionRecord.Kind.PAGE) {
            explained.saveDecision(index, rollout, DecisionRecord.Kind.PAGE, cohortIds);
        }
    }
}
