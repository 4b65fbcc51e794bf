package dev.koru.controller.state;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.CommandOrBuilder;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.RevertOrder;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Converts between commands and revert orders, and saves orders. {@code specs/revert-scope.pml} checks the rules. */
public final class OrderControl {
    /** Robots receive this much of a reason, so that an order and its directive fit in one packet. */
    private static final int MAX_REASON_CODE_POINTS = 120;

    private OrderControl() {}

    /** Returns whether {@code command} takes a model off robots. */
    public static boolean isRevert(CommandOrBuilder command) {
        return command.hasRollBack() || command.hasRecallModel();
    }

    public static boolean isSettled(ControllerState state, long orderId) {
        return state.getRevocations().getSettledOrderIdsList().contains(orderId);
    }

    /**
     * Returns the unsigned order for a rollback or recall. It has ids and digests instead of names, which a restore frees.
     *
     * @throws ApiException if {@code command} is invalid in {@code state}
     */
    public static RevertOrder.Builder createOrder(ControllerState state, Command command) {
        Commands.applyCommand(state, command);
        RevertOrder.Builder order = RevertOrder.newBuilder()
                .setClusterId(state.getSettings().getClusterId())
                .setActor(command.getOrigin().getActor())
                .setIdempotencyKey(command.getOrigin().getIdempotencyKey())
                .setReason(abbreviateReason(command.getReason()));
        Command.Builder resolved =
                command.toBuilder().setFeatureLevel(Math.max(FeatureLevels.MIN_WRITTEN, command.getFeatureLevel()));
        if (command.hasRollBack()) {
            RolloutRecord rollout =
                    Rollouts.getRollout(state, command.getRollBack().getRollout());
            resolved.getRollBackBuilder().setRollout(Rollouts.formatId(rollout));
            order.setDigest(rollout.getModel().getDigest())
                    .setRolloutId(rollout.getId())
                    .addAllStableCohortIds(command.getRollBack().getCohortIdsList().stream()
                            .map(cohortId -> StableIds.getStableCohortId(
                                    state.getInventory().getTable(), cohortId))
                            .distinct()
                            .sorted()
                            .toList());
        } else {
            order.setDigest(Models.getModel(state, command.getRecallModel())
                    .getManifest()
                    .getDigest());
            resolved.setRecallModel(order.getDigest());
        }
        return order.setOrderId(RevertOrders.computeId(order))
                .setCommand(resolved.build().toByteString());
    }

    /** Returns the command that saves {@code order}. */
    public static Command createCommand(ControllerState state, RevertOrder order) {
        return parseIssuedCommand(order)
                .orElseGet(() -> reconstructCommand(state, order))
                .setRevertOrder(order.toBuilder().clearCommand())
                .build();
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
        }
        BitSet earlierHolders = Lineages.findCohorts(
                state.getLineages(),
                lineage ->
                        ClearedHistories.hasModelFromOtherDecision(lineage, order.getDigest(), order.getRolloutId()));
        BitSet listed = Cohorts.toSet(findCohortIds(state, order));
        revokeUnassignedModel(
                state,
                order.getDigest(),
                cohortId -> (order.getStableCohortIdsCount() == 0 || listed.get(cohortId))
                        && !earlierHolders.get(cohortId));
        return true;
    }

    /** Revokes a model, except in the cohorts to which a later decision has assigned it. */
    static void revokeUnassignedModel(ControllerState.Builder state, String digest, IntPredicate cohortFilter) {
        Lineages.changeCohorts(
                state,
                cohortFilter,
                lineage -> Lineages.hasModel(lineage, digest) ? lineage : Lineages.addRevocation(lineage, digest));
    }

    /** Returns the rollback of {@code command} with the current ids of its order's cohorts, or empty if a restore has erased them all. */
    static Optional<RollBack> resolveRollback(ControllerStateOrBuilder state, Command command) {
        if (command.getRevertOrder().getStableCohortIdsCount() == 0) {
            return Optional.of(command.getRollBack());
        }
        return Optional.of(findCohortIds(state, command.getRevertOrder()))
                .filter(cohortIds -> !cohortIds.isEmpty())
                .map(cohortIds -> command.getRollBack().toBuilder()
                        .clearCohortIds()
                        .addAllCohortIds(cohortIds)
                        .build());
    }

    private static List<Integer> findCohortIds(ControllerStateOrBuilder state, RevertOrder order) {
        return StableIds.findCohortIds(state.getInventory().getTable(), order.getStableCohortIdsList());
    }

    private static Optional<Command.Builder> parseIssuedCommand(RevertOrder order) {
        try {
            return Optional.of(Command.newBuilder().mergeFrom(order.getCommand()))
                    .filter(OrderControl::isRevert);
        } catch (InvalidProtocolBufferException e) {
            return Optional.empty();
        }
    }

    /** An order has no command if the operator key signed it, or if only a robot kept it. The result has no idempotency key,
     * because a repetition of the original request would conflict with it.
     */
    private static Command.Builder reconstructCommand(ControllerState state, RevertOrder order) {
        boolean suspension = order.getActor().isEmpty();
        Command.Builder command = Commands.createCommand(suspension ? Commands.SYSTEM_ACTOR : order.getActor())
                .setReason(order.getReason());
        if (order.getRolloutId() == 0) {
            // The issuer has required a confirmation if one was needed.
            return command.setOperation(Commands.createOperation("model.recall", order.getDigest(), order.getReason()))
                    .setConfirmed(true)
                    .setRecallModel(order.getDigest());
        }
        String rolloutId = Rollouts.formatId(RolloutRecord.newBuilder().setId(order.getRolloutId()));
        return command.setOperation(Commands.createOperation(
                        suspension ? "rollout.suspend" : "rollout.rollback",
                        findRollout(state, order).map(RolloutRecord::getName).orElse(rolloutId),
                        order.getReason()))
                .setRollBack(RollBack.newBuilder()
                        .setRollout(rolloutId)
                        .addAllCohortIds(findCohortIds(state, order))
                        .setSuspend(suspension));
    }

    private static Optional<RolloutRecord> findRollout(ControllerStateOrBuilder state, RevertOrder order) {
        return state.getRolloutsList().stream()
                .filter(rollout -> rollout.getId() == order.getRolloutId())
                .findFirst();
    }

    private static String abbreviateReason(String reason) {
        return reason.codePointCount(0, reason.length()) <= MAX_REASON_CODE_POINTS
                ? reason
                : reason.substring(0, reason.offsetByCodePoints(0, MAX_REASON_CODE_POINTS)) + "...";
    }
}
