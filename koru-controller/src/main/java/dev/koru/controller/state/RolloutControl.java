package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ChangeRollout;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.RolloutRecordOrBuilder;
import dev.koru.controller.proto.SaveRobotRankings;
import dev.koru.controller.proto.StartRollout;
import dev.koru.protocol.wire.GateStep;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;

/** Applies the commands that start a rollout and move it forward. {@link RollbackControl} has the opposite direction. */
final class RolloutControl {
    private RolloutControl() {}

    static void startRollout(Transaction transaction, StartRollout command) {
        ControllerState.Builder state = transaction.getState();
        long nowMillis = transaction.getOrigin().getEpochMillis();
        RolloutRecord.Builder rollout =
                command.getRollout().toBuilder().setStartEpochMillis(nowMillis).setStageStartEpochMillis(nowMillis);
        if (command.getTakeOver()) {
            takeOverCohorts(transaction, rollout);
        }
        StartValidator.checkStart(
                state,
                rollout.getName(),
                rollout.getModel().getDigest(),
                Rollouts.getTargetCohorts(rollout),
                command.getRetry(),
                false);
        if (command.hasFirstStep()) {
            GateStepControl.saveRecords(rollout, command.getFirstStep());
            addToStage(rollout, command.getFirstStep().getAdvance().getAddedCohortIdsList());
        }
        if (transaction.supports(ControllerFeature.LOST_ROLLOUT_RETRIES)) {
            LostPromotions.removeLostRollouts(state, command.getRollout());
        }
        if (transaction.supports(ControllerFeature.RECONSTRUCTED_ROLLOUTS)) {
            rollout.setStartGeneration(state.getStamp().getGeneration());
            LostCohorts.removeDeferredRollback(state, rollout.getModel().getDigest());
        }
        RolloutQueue.recordStart(state, command);
        state.addRollouts(rollout);
        transaction.saveDecision(
                state.getRolloutsCount() - 1, rollout, DecisionRecord.Kind.START, Rollouts.getCanaryCohorts(rollout));
    }

    static void changeRollout(Transaction transaction, ChangeRollout command) {
        int index = Rollouts.getIndex(transaction.getState(), command.getRollout());
        RolloutRecord.Builder rollout = transaction.getState().getRollouts(index).toBuilder();
        if (!command.hasFrozenSites()) {
            Rollouts.checkActive(rollout);
        }
        if (command.hasExpectedRevision()) {
            Rollouts.checkRevision(rollout, command.getExpectedRevision());
        }
        switch (command.getChangeCase()) {
            case ADVANCE_FROM_REVISION -> {
                Rollouts.checkAdvance(rollout, command.getAdvanceFromRevision());
                advanceStage(transaction, index, rollout);
            }
            case ACKNOWLEDGE_AT_REVISION ->
                acknowledgeRollbacks(transaction, index, rollout, command.getAcknowledgeAtRevision());
            case FROZEN_SITES ->
                transaction
                        .getState()
                        .setRollouts(
                                index,
                                setFrozenSites(rollout, command.getFrozenSites().getSiteIdsList()));
            case APPROVE_AT_REVISION -> approveStage(transaction, index, rollout, command.getApproveAtRevision());
            case PAUSED -> setPaused(transaction, index, rollout, command.getPaused());
            case NOTICE_KEY -> recordNotice(transaction, index, rollout, command.getNoticeKey());
            case GATE_CHECKPOINT ->
                transaction.getState().setRollouts(index, rollout.setGateCheckpoint(command.getGateCheckpoint()));
            case CHANGE_NOT_SET -> throw ApiException.invalid("the command has no change");
        }
        if (transaction.supports(ControllerFeature.ROLLOUT_RECONCILIATION)) {
            RolloutReconciler.reconcileRollouts(transaction);
        }
    }

    private static void advanceStage(Transaction transaction, int index, RolloutRecord.Builder rollout) {
        if (transaction.supports(ControllerFeature.APPROVAL_BEFORE_ADVANCE)) {
            Rollouts.checkApproval(rollout);
        }
        int nextIndex = rollout.getStageIndex() + 1;
        if (nextIndex == rollout.getStagesCount()) {
            promoteModel(transaction, index, rollout);
        } else {
            beginStage(
                    transaction,
                    index,
                    rollout,
                    GateStep.Advance.newBuilder().setStageIndex(nextIndex).build());
        }
    }

    /** With the index of the current stage, {@code advance} only adds canaries to that stage. */
    static void beginStage(
            Transaction transaction, int index, RolloutRecord.Builder rollout, GateStep.Advance advance) {
        BitSet undrawn = Rollouts.getNextCohorts(rollout);
        boolean isNextStage = advance.getStageIndex() > rollout.getStageIndex();
        if (isNextStage) {
            rollout.setStageIndex(advance.getStageIndex())
                    .setStageApproved(false)
                    .setStageStartEpochMillis(transaction.getOrigin().getEpochMillis());
        }
        addToStage(rollout, advance.getAddedCohortIdsList());
        transaction.saveDecision(
                index,
                rollout,
                isNextStage ? DecisionRecord.Kind.ADVANCE : DecisionRecord.Kind.DRAW,
                Cohorts.intersect(undrawn, Rollouts.getReachedCohorts(rollout)));
    }

    /** The last stage has every member, whatever was drawn. */
    private static void addToStage(RolloutRecord.Builder rollout, List<Integer> drawnCohortIds) {
        RolloutRecord.Stage stage = rollout.getStages(rollout.getStageIndex());
        BitSet added = Rollouts.getNextCohorts(rollout);
        if (rollout.getStageIndex() < rollout.getStagesCount() - 1) {
            added.and(Cohorts.toSet(drawnCohortIds));
        }
        added.or(Cohorts.toSet(stage.getAddedCohortIdsList()));
        rollout.setStages(
                rollout.getStageIndex(),
                stage.toBuilder().clearAddedCohortIds().addAllAddedCohortIds(Cohorts.toList(added)));
    }

    /** Removes members without a revocation. The rollout is cancelled when its last member leaves. */
    static void excludeCohorts(Transaction transaction, int index, RolloutRecord.Builder rollout, BitSet cohortIds) {
        BitSet excluded = Cohorts.unite(Cohorts.toSet(rollout.getExcludedCohortIdsList()), cohortIds);
        rollout.clearExcludedCohortIds().addAllExcludedCohortIds(Cohorts.toList(excluded));
        Arms.clearArms(rollout, cohortIds);
        if (Rollouts.getMemberCohorts(rollout).isEmpty()) {
            GateStepControl.endMonitoring(rollout.setState(RolloutRecord.State.CANCELLED));
        }
        transaction.saveDecision(index, rollout, DecisionRecord.Kind.EXCLUDE, cohortIds);
    }

    private static void takeOverCohorts(Transaction transaction, RolloutRecordOrBuilder successor) {
        Transaction takeover = transaction.withReason("Rollout " + successor.getName() + " took the cohorts over.");
        BitSet targets = Rollouts.getTargetCohorts(successor);
        for (int index = 0; index < transaction.getState().getRolloutsCount(); index++) {
            RolloutRecord rollout = transaction.getState().getRollouts(index);
            BitSet overlap = Rollouts.isActive(rollout) && ComponentStates.isSelected(transaction.getState(), rollout)
                    ? Cohorts.intersect(Rollouts.getMemberCohorts(rollout), targets)
                    : new BitSet();
            if (!overlap.isEmpty()) {
                excludeCohorts(takeover, index, rollout.toBuilder(), overlap);
            }
        }
    }

    private static void acknowledgeRollbacks(
            Transaction transaction, int index, RolloutRecord.Builder rollout, long expectedRevision) {
        Rollouts.checkRevision(rollout, expectedRevision);
        if (!Rollouts.hasUnacknowledgedRollback(rollout)) {
            throw ApiException.conflict("rollout '" + rollout.getName() + "' has no cohort rollback to acknowledge");
        }
        transaction.saveDecision(
                index,
                rollout.setAcknowledgedRollbackCount(rollout.getRolledBackCohortIdsCount()),
                DecisionRecord.Kind.ACKNOWLEDGE,
                new BitSet());
    }

    /** An override lasts until its site's window ends. */
    private static RolloutRecord.Builder setFrozenSites(RolloutRecord.Builder rollout, List<Integer> siteIds) {
        List<Integer> unfrozen = rollout.getUnfrozenSiteIdsList().stream()
                .filter(siteIds::contains)
                .toList();
        return rollout.clearFrozenSiteIds()
                .addAllFrozenSiteIds(siteIds)
                .clearUnfrozenSiteIds()
                .addAllUnfrozenSiteIds(unfrozen);
    }

    static void promoteModel(Transaction transaction, int index, RolloutRecord.Builder rollout) {
        BitSet canaries = Rollouts.getCanaryCohorts(rollout);
        Lineages.changeCohorts(
                transaction.getState(),
                canaries::get,
                lineage -> Lineages.promoteModel(lineage, rollout.getModel().getDigest(), rollout.getId()));
        rollout.setState(RolloutRecord.State.PROMOTED);
        if (rollout.getWatchMillis() > 0) {
            rollout.setWatchEndEpochMillis(transaction.getOrigin().getEpochMillis() + rollout.getWatchMillis());
        } else {
            GateStepControl.endMonitoring(rollout);
        }
        transaction.saveDecision(index, rollout, DecisionRecord.Kind.PROMOTE, canaries);
    }

    private static void approveStage(
            Transaction transaction, int index, RolloutRecord.Builder rollout, long expectedRevision) {
        Rollouts.checkRevision(rollout, expectedRevision);
        if (!Rollouts.isAwaitingApproval(rollout)) {
            throw ApiException.conflict("stage %d of rollout '%s' is not awaiting approval"
                    .formatted(rollout.getStageIndex() + 1, rollout.getName()));
        }
        transaction.saveDecision(index, rollout.setStageApproved(true), DecisionRecord.Kind.APPROVE, new BitSet());
    }

    private static void setPaused(Transaction transaction, int index, RolloutRecord.Builder rollout, boolean paused) {
        RolloutRecord.State newState = paused ? RolloutRecord.State.PAUSED : RolloutRecord.State.RUNNING;
        if (rollout.getState() != newState) {
            transaction.saveDecision(
                    index,
                    rollout.setState(newState),
                    paused ? DecisionRecord.Kind.PAUSE : DecisionRecord.Kind.RESUME,
                    new BitSet());
        }
    }

    private static void recordNotice(Transaction transaction, int index, RolloutRecord.Builder rollout, String key) {
        if (!rollout.getNoticeKeysList().contains(key)) {
            transaction.saveDecision(index, rollout.addNoticeKeys(key), DecisionRecord.Kind.NOTICE, new BitSet());
            int decisionIndex = transaction.getState().getDecisionsCount() - 1;
            transaction
                    .getState()
                    .setDecisions(
                            decisionIndex,
                            transaction.getState().getDecisions(decisionIndex).toBuilder()
                                    .setNoticeKey(key));
        }
    }

    /** The first rankings are final. */
    static void saveRankings(Transaction transaction, SaveRobotRankings command) {
        ControllerState.Builder state = transaction.getState();
        int index = Rollouts.getIndex(state, HexFormat.of().toHexDigits(command.getRolloutId()));
        if (!state.getRollouts(index).hasRobotRankings()) {
            state.setRollouts(index, state.getRollouts(index).toBuilder().setRobotRankings(command.getRankings()));
        }
    }
}
