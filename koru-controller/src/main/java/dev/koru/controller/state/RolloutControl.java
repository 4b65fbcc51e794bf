package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.proto.ChangeRollout;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StartRollout;
import java.util.BitSet;

/** Applies the commands that start a rollout and move it forward. {@link RollbackControl} has the opposite direction. */
final class RolloutControl {
    private RolloutControl() {}

    static void startRollout(Transaction transaction, StartRollout command) {
        ControllerState.Builder state = transaction.getState();
        long nowMillis = transaction.getOrigin().getEpochMillis();
        RolloutRecord.Builder rollout =
                command.getRollout().toBuilder().setStartEpochMillis(nowMillis).setStageStartEpochMillis(nowMillis);
        StartValidator.checkStart(
                state,
                rollout.getName(),
                rollout.getModel().getDigest(),
                Rollouts.getTargetCohorts(rollout),
                command.getRetry());
        state.addRollouts(rollout);
        transaction.saveDecision(
                state.getRolloutsCount() - 1, rollout, DecisionRecord.Kind.START, Rollouts.getCanaryCohorts(rollout));
    }

    static void changeRollout(Transaction transaction, ChangeRollout command) {
        int index = Rollouts.getIndex(transaction.getState(), command.getRollout());
        RolloutRecord.Builder rollout = transaction.getState().getRollouts(index).toBuilder();
        Rollouts.checkActive(rollout);
        switch (command.getChangeCase()) {
            case ADVANCE_FROM_REVISION -> advanceStage(transaction, index, rollout, command.getAdvanceFromRevision());
            case APPROVE_AT_REVISION -> approveStage(transaction, index, rollout, command.getApproveAtRevision());
            case PAUSED -> setPaused(transaction, index, rollout, command.getPaused());
            case NOTICE_KEY -> recordNotice(transaction, index, rollout, command.getNoticeKey());
            case GATE_CHECKPOINT ->
                transaction.getState().setRollouts(index, rollout.setGateCheckpoint(command.getGateCheckpoint()));
            case CHANGE_NOT_SET -> throw ApiException.invalid("the command has no change");
        }
    }

    private static void advanceStage(
            Transaction transaction, int index, RolloutRecord.Builder rollout, long expectedRevision) {
        Rollouts.checkAdvance(rollout, expectedRevision);
        if (rollout.getStageIndex() == rollout.getStagesCount() - 1) {
            promoteModel(transaction, index, rollout);
            return;
        }
        BitSet addedCohorts = Rollouts.getNextCohorts(rollout);
        rollout.setStageIndex(rollout.getStageIndex() + 1)
                .setStageApproved(false)
                .setStageStartEpochMillis(transaction.getOrigin().getEpochMillis());
        transaction.saveDecision(index, rollout, DecisionRecord.Kind.ADVANCE, addedCohorts);
    }

    private static void promoteModel(Transaction transaction, int index, RolloutRecord.Builder rollout) {
        BitSet canaries = Rollouts.getCanaryCohorts(rollout);
        Lineages.changeCohorts(
                transaction.getState(),
                canaries::get,
                lineage -> Lineages.promoteModel(lineage, rollout.getModel().getDigest(), rollout.getId()));
        rollout.setState(RolloutRecord.State.PROMOTED).clearGatePlan().clearGateCheckpoint();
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
        }
    }
}
