package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import java.util.BitSet;
import java.util.List;

/** Handles an order that the log rejects. Its sender may have been told that no further command is needed. */
public final class RejectedOrders {
    private RejectedOrders() {}

    /**
     * Returns the state after {@code rejection} of {@code command}. A rejected order pages, and a recall
     * that only lacks its confirmation still takes the model off the cohorts that need none.
     */
    public static ControllerState applyRejection(ControllerState state, Command command, ApiException rejection) {
        String digest = command.getRevertOrder().getDigest();
        if (!command.hasRevertOrder()
                || !ControllerFeature.REJECTED_ORDER_PAGES.isSupportedBy(state)
                || Models.findIndex(state, digest).isEmpty()) {
            return state;
        }
        // Without its key, a repetition of the request is refused instead of being taken as saved.
        Command.Builder keyless = command.toBuilder();
        keyless.getOriginBuilder().clearIdempotencyKey();
        if (command.hasRecallModel() && !command.getConfirmed()) {
            try {
                return ComponentStates.selectComponent(
                        savePartialRecall(ComponentStates.selectByModel(state, digest), keyless.build(), rejection),
                        state.getSelectedComponent());
            } catch (ApiException otherCause) {
                // A confirmation would not have helped, so nothing of the recall is saved.
            }
        }
        Transaction transaction = new Transaction(state, keyless.build());
        transaction
                .withReason("The majority has rejected a %s, so the robots keep the model or return to it: %s"
                        .formatted(command.hasRecallModel() ? "recall" : "rollback", rejection.getMessage()))
                .saveModelDecision(DecisionRecord.Kind.PAGE, digest, new BitSet());
        return transaction.getState().build();
    }

    private static ControllerState savePartialRecall(
            ControllerState previous, Command command, ApiException rejection) {
        String digest = command.getRevertOrder().getDigest();
        BitSet omitted = Fallbacks.findEndangeredCohorts(
                previous,
                Commands.applyCommand(
                        previous, command.toBuilder().setConfirmed(true).build()));
        BitSet covered = Cohorts.subtract(
                Fallbacks.findOccupied(previous, lineage -> Lineages.hasModel(lineage, digest)), omitted);
        Transaction transaction = new Transaction(previous, command);
        ControllerState.Builder state = transaction.getState();
        Lineages.changeCohorts(state, covered::get, lineage -> Lineages.removeRevokedFallbacks(lineage, digest));
        for (RolloutRecord rollout : previous.getRolloutsList()) {
            if (Rollouts.hasModel(rollout, digest) && rollout.getState() != RolloutRecord.State.ROLLED_BACK) {
                BitSet received = RollbackControl.findReceivingCohorts(state, rollout);
                RollBack.Builder rollback = RollBack.newBuilder().setRollout(Rollouts.formatId(rollout));
                List<Integer> cohortIds = Cohorts.toList(Cohorts.intersect(received, covered));
                if (Rollouts.isActive(rollout) || !received.intersects(omitted)) {
                    RollbackControl.rollBack(transaction, rollback.build());
                } else if (!cohortIds.isEmpty()) {
                    RollbackControl.rollBack(
                            transaction, rollback.addAllCohortIds(cohortIds).build());
                }
            }
        }
        Lineages.changeCohorts(state, covered::get, lineage -> Lineages.revokeModel(lineage, digest));
        RolloutReconciler.reconcileRollouts(transaction);
        RequirementControl.rollBackDependents(transaction);
        if (!state.build().equals(previous)) {
            ModelControl.clearDefault(state, digest);
            AuditLog.appendRecord(
                    state,
                    command.toBuilder()
                            .setOperation(command.getOperation().toBuilder().setAction("model.recall_partially"))
                            .build());
        }
        transaction
                .withReason(
                        "The majority has rejected a recall, and has taken the model only off the cohorts that need no confirmation: "
                                + rejection.getMessage())
                .saveModelDecision(DecisionRecord.Kind.PAGE, digest, omitted);
        return state.build();
    }
}
