package dev.koru.controller.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.api.ApiException;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.CommandOrBuilder;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Origin;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.RevertOrder;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Saves revert orders. {@code specs/revert-scope.pml} checks the rules. */
public final class OrderControl {
    private OrderControl() {}

    /** Returns whether {@code command} takes a model off robots. */
    public static boolean isRevert(CommandOrBuilder command) {
        return command.hasRollBack() || command.hasRecallModel();
    }

    public static boolean isSettled(ControllerState state, long orderId) {
        return state.getRevocations().getSettledOrderIdsList().contains(orderId);
    }

    /** Returns the command that saves {@code order}. */
    public static Command createCommand(ControllerState state, RevertOrder order) {
        Command.Builder command = parseRevert(order.getCommand()).orElseGet(() -> reconstructCommand(state, order));
        if (order.getGeneration() != 0 && predatesRestore(state, order)) {
            // The earlier generation may have saved the recall, with fallbacks that the restore has erased.
            command.setConfirmed(true);
            // The request's names can have another meaning now, so its repetition must not count as saved.
            command.getOriginBuilder().clearIdempotencyKey();
        }
        if (!hasRequestedTarget(state, command.getOperation().getTarget(), order)) {
            // The issuer has resolved a name in entries that were never committed, so the request is still to be saved.
            command.getOriginBuilder().clearIdempotencyKey();
        }
        return command.setRevertOrder(order.toBuilder().clearCommand()).build();
    }

    /** Returns whether {@code state} has the rollout of {@code order}, or its recalled model as {@code requestedName}. */
    private static boolean hasRequestedTarget(ControllerState state, String requestedName, RevertOrder order) {
        return order.getRolloutId() != 0
                ? findRollout(state, order).isPresent()
                : Models.findIndex(state, requestedName).stream()
                        .anyMatch(index ->
                                state.getModels(index).getManifest().getDigest().equals(order.getDigest()));
    }

    /** An order without a generation counts as one of the first. */
    static boolean predatesRestore(ControllerStateOrBuilder state, RevertOrder order) {
        return Math.max(1, order.getGeneration()) < state.getStamp().getGeneration();
    }

    /** Returns whether an earlier generation may have saved {@code command} while its token was valid. */
    static boolean isReturnedOrder(ControllerState state, Command command) {
        RevertOrder order = command.getRevertOrder();
        return command.hasRevertOrder()
                && (order.getGeneration() != 0 || ControllerFeature.ORDER_GENERATIONS.isSupportedBy(state))
                && predatesRestore(state, order);
    }

    /** Settles the order of {@code command}, if it has one. A rejected order is settled too, or robots would obey it for ever. */
    public static ControllerState settleOrder(ControllerState state, Command command) {
        long orderId = command.getRevertOrder().getOrderId();
        return !command.hasRevertOrder() || isSettled(state, orderId)
                ? state
                : state.toBuilder()
                        .setRevocations(state.getRevocations().toBuilder().addSettledOrderIds(orderId))
                        .build();
    }

    /** Controllers without a majority can accept different reverts under one idempotency key, and robots have obeyed each. */
    static Command removeConflictingKey(ControllerState state, Command command) {
        if (!command.hasRevertOrder() || !ControllerFeature.CONFLICTING_ORDER_KEYS.isSupportedBy(state)) {
            return command;
        }
        try {
            AuditLog.containsRequest(state, command);
            return command;
        } catch (ApiException conflict) {
            return command.toBuilder()
                    .setOrigin(command.getOrigin().toBuilder().clearIdempotencyKey())
                    .build();
        }
    }

    static boolean isRepeatedOrder(ControllerState state, Command command) {
        return command.hasRevertOrder()
                && isSettled(state, command.getRevertOrder().getOrderId());
    }

    /** Saves an order by its digest and returns true, if a restore has erased its target. */
    static boolean trySaveByDigest(Transaction transaction, Command command) {
        ControllerState.Builder state = transaction.getState();
        RevertOrder order = command.getRevertOrder();
        if (!command.hasRevertOrder()
                || (order.getRolloutId() == 0
                        ? Models.findIndex(state, order.getDigest()).isPresent()
                        : findRollout(state, order).isPresent())) {
            return false;
        }
        if (order.getRolloutId() == 0) {
            RecoveryControl.recallUnregisteredModel(state, order.getDigest());
        } else if (state.getRecoveredOrderIdsList().contains(order.getOrderId())) {
            // A later view has returned what remains of this rollback, which a retry may have superseded.
            return true;
        }
        BitSet earlierHolders = Lineages.findCohorts(
                state.getLineages(),
                lineage ->
                        ClearedHistories.hasModelFromOtherDecision(lineage, order.getDigest(), order.getRolloutId()));
        BitSet listed = Cohorts.toSet(findCohortIds(state, order));
        BitSet retried = ReportedPromotions.findRetriedCohorts(state, order);
        IntPredicate isListed =
                cohortId -> (order.getStableCohortIdsCount() == 0 || listed.get(cohortId)) && !retried.get(cohortId);
        revokeUnassignedModel(state, order.getDigest(), isListed.and(cohortId -> !earlierHolders.get(cohortId)));
        if (transaction.supports(ControllerFeature.LATE_ROLLBACKS) && predatesRestore(state, order)) {
            LateRollbacks.applyOrder(transaction, order.getDigest(), isListed);
        }
        if (transaction.supports(ControllerFeature.INHERITED_RETURNED_ROLLBACKS)
                && predatesRestore(state, order)
                && order.getRolloutId() != 0
                && order.getStableCohortIdsCount() == 0
                && retried.isEmpty()) {
            LostCohorts.deferRollback(state, order.getDigest());
        }
        return true;
    }

    /** Revokes a model, except in the cohorts to which a later decision has assigned it. */
    static void revokeUnassignedModel(ControllerState.Builder state, String digest, IntPredicate cohortFilter) {
        Lineages.changeCohorts(
                state,
                cohortFilter,
                lineage -> Lineages.hasModel(lineage, digest) ? lineage : Lineages.addRevocation(lineage, digest));
    }

    /** Returns the rollback of {@code command} with the current ids of its cohorts, or empty if it has none left. */
    static Optional<RollBack> resolveRollback(ControllerState state, Command command) {
        RevertOrder order = command.getRevertOrder();
        if (!order.getRequest().isEmpty()) {
            return RollbackScope.resolveOrderedRequest(state, command.getRollBack(), order);
        }
        return order.getStableCohortIdsCount() == 0
                ? Optional.of(RollbackScope.resolveCohorts(state, command.getRollBack()))
                : RollbackScope.replaceCohorts(command.getRollBack(), findCohortIds(state, order));
    }

    private static List<Integer> findCohortIds(ControllerStateOrBuilder state, RevertOrder order) {
        return StableIds.findCohortIds(state.getInventory().getTable(), order.getStableCohortIdsList());
    }

    private static Optional<Command.Builder> parseRevert(ByteString command) {
        try {
            return Optional.of(Command.newBuilder().mergeFrom(command)).filter(OrderControl::isRevert);
        } catch (InvalidProtocolBufferException e) {
            return Optional.empty();
        }
    }

    /**
     * An order has no command if the operator key signed it, or if only a robot kept it. Unless it has a request, the result
     * has no idempotency key, because a repetition of the original request would conflict with it.
     */
    private static Command.Builder reconstructCommand(ControllerState state, RevertOrder order) {
        boolean suspension = order.getActor().isEmpty() || order.getEmergency();
        Optional<Command.Builder> request = parseRevert(order.getRequest());
        // After a restore, the key may belong to another request.
        boolean keepsKey =
                request.isPresent() && !order.getIdempotencyKey().isEmpty() && !predatesRestore(state, order);
        Command.Builder command = Commands.createCommand(Origin.newBuilder()
                        .setActor(order.getActor().isEmpty() ? Commands.SYSTEM_ACTOR : order.getActor())
                        .setOrderEpochMillis(order.getIssueEpochMillis())
                        .setIdempotencyKey(keepsKey ? order.getIdempotencyKey() : ""))
                .setReason(order.getReason());
        if (order.getRolloutId() == 0) {
            String model = request.map(Command.Builder::getRecallModel).orElse(order.getDigest());
            // Below feature level 3, only the issuer knows whether the operator has confirmed.
            return command.setOperation(Commands.createOperation("model.recall", model, order.getReason()))
                    .setConfirmed(request.map(Command.Builder::getConfirmed).orElse(true))
                    .setRecallModel(order.getDigest());
        }
        String rolloutId = Rollouts.formatId(RolloutRecord.newBuilder().setId(order.getRolloutId()));
        RollBack rollback = request.map(Command.Builder::getRollBack)
                .orElseGet(() -> RollBack.newBuilder()
                        .addAllCohortIds(findCohortIds(state, order))
                        .setSuspend(suspension)
                        .build());
        String target = keepsKey
                ? RollbackScope.formatTarget(rollback)
                : findRollout(state, order).map(RolloutRecord::getName).orElse(rolloutId);
        return command.setOperation(Commands.createOperation(
                        suspension ? "rollout.suspend" : "rollout.rollback", target, order.getReason()))
                .setRollBack(rollback.toBuilder().setRollout(rolloutId));
    }

    private static Optional<RolloutRecord> findRollout(ControllerStateOrBuilder state, RevertOrder order) {
        return state.getRolloutsList().stream()
                .filter(rollout -> rollout.getId() == order.getRolloutId())
                .findFirst();
    }
}
