package dev.koru.controller.state;

import com.google.protobuf.ByteString;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RevertOrderOrBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Creates the revert order of a command. {@code specs/revert-scope.pml} checks the rules. */
public final class OrderBuilder {
    /** Robots receive this much of a reason, so that an order and its directive fit in one packet. */
    private static final int MAX_REASON_CODE_POINTS = 120;
    /** A longer list of cohorts is only in the stable ids, so that it does not count twice against the size of an order. */
    private static final int MAX_REDUNDANT_REQUEST_BYTES = 1024;

    private OrderBuilder() {}

    /** Like {@link #tryCreateOrder}, if no other order is unsettled. */
    public static RevertOrder.Builder createOrder(ControllerState state, Command command) {
        return tryCreateOrder(state, state, command).orElseThrow();
    }

    /**
     * Returns the unsigned order for a rollback or recall. It has ids and digests instead of names, which a restore frees.
     * It leaves out the cohorts whose robots would lose their last stored model, unless the command is a confirmed recall.
     * The result is empty if that needs more than an order can express.
     *
     * @param published the state whose fallbacks the robots store
     * @param state {@code published} after the unsettled orders
     * @throws ApiException if {@code command} is invalid in {@code state}
     */
    public static Optional<RevertOrder.Builder> tryCreateOrder(
            ControllerState published, ControllerState state, Command command) {
        ControllerState scoped = ComponentStates.selectByCommand(state, command);
        return tryCreateScopedOrder(
                ComponentStates.selectComponent(published, scoped.getSelectedComponent()), scoped, command);
    }

    private static Optional<RevertOrder.Builder> tryCreateScopedOrder(
            ControllerState published, ControllerState state, Command command) {
        BitSet exhausted = findExhaustedCohorts(published, state, Commands.applyCommand(state, command));
        RevertOrder.Builder order = RevertOrder.newBuilder()
                .setClusterId(state.getSettings().getClusterId())
                .setComponent(state.getSelectedComponent())
                .setActor(command.getOrigin().getActor())
                .setIdempotencyKey(command.getOrigin().getIdempotencyKey())
                .setReason(abbreviateReason(command.getReason()));
        Command.Builder resolved =
                command.toBuilder().setFeatureLevel(Math.max(FeatureLevels.MIN_WRITTEN, command.getFeatureLevel()));
        Command.Builder request = Command.newBuilder().setConfirmed(command.getConfirmed());
        boolean needsRequest = true;
        if (command.hasRollBack()) {
            RollBack rollback = command.getRollBack();
            RolloutRecord rollout = Rollouts.getRollout(state, rollback.getRollout());
            BitSet cohortIds =
                    Cohorts.toSet(RollbackScope.resolveCohorts(state, rollback).getCohortIdsList());
            BitSet covered = cohortIds.isEmpty() ? RollbackControl.findReceivingCohorts(state, rollout) : cohortIds;
            // Robots that know that they have no fallback ignore the order by themselves.
            exhausted.or(Cohorts.subtract(
                    Fallbacks.findDependentCohorts(state, rollout.getId()),
                    Fallbacks.findDependentCohorts(published, rollout.getId())));
            boolean narrowed = covered.intersects(exhausted);
            if (narrowed) {
                cohortIds = Cohorts.subtract(covered, exhausted);
                if (cohortIds.isEmpty()) {
                    return Optional.empty();
                }
            }
            resolved.getRollBackBuilder().setRollout(Rollouts.formatId(rollout));
            request.setRollBack(rollback);
            needsRequest =
                    narrowed || rollback.hasSelector() || rollback.getSerializedSize() <= MAX_REDUNDANT_REQUEST_BYTES;
            order.setDigest(rollout.getModel().getDigest())
                    .setRolloutId(rollout.getId())
                    .addAllStableCohortIds(cohortIds.stream()
                            .map(cohortId -> StableIds.getStableCohortId(
                                    state.getInventory().getTable(), cohortId))
                            .sorted()
                            .boxed()
                            .toList());
        } else if (exhausted.isEmpty() || command.getConfirmed()) {
            order.setDigest(Models.getModel(state, command.getRecallModel())
                    .getManifest()
                    .getDigest());
            resolved.setRecallModel(order.getDigest());
            request.setRecallModel(command.getRecallModel());
        } else {
            return Optional.empty();
        }
        order.setGeneration(state.getStamp().getGeneration())
                .setRequest(needsRequest ? request.build().toByteString() : ByteString.EMPTY)
                .setIssueEpochMillis(command.getOrigin().getOrderEpochMillis())
                .setIssueIndex(state.getStamp().getIndex());
        return Optional.of(order.setOrderId(RevertOrders.computeId(order))
                .setCommand(resolved.build().toByteString()));
    }

    /** Describes the cohorts that {@code command} selects in {@code state}, and that keep the model despite its {@code order}. */
    public static List<String> describeOmissions(
            ControllerState clusterState, Command command, RevertOrderOrBuilder order) {
        ControllerState state = ComponentStates.selectByCommand(clusterState, command);
        List<String> omissions = new ArrayList<>();
        if (!command.hasRollBack()) {
            return omissions;
        }
        ControllerState after = Commands.applyCommand(state, command);
        BitSet omitted = RollbackScope.findOmittedCohorts(after, command.getRollBack());
        if (!omitted.isEmpty()) {
            omissions.add(Cohorts.describeSet(state.getInventory(), omitted)
                    + ", keep the model, because they have no fallback or another decision assigns it");
        }
        BitSet delayed = Cohorts.toSet(Cohorts.subtract(
                        DesiredStates.findAssignedCohorts(state, order.getDigest()),
                        DesiredStates.findAssignedCohorts(after, order.getDigest()))
                .stream()
                .filter(cohortId -> state.getInventory().getCohortRobotCounts(cohortId) > 0
                        && !RevertOrders.coversCohort(
                                order,
                                StableIds.getStableCohortId(state.getInventory().getTable(), cohortId))));
        if (!delayed.isEmpty()) {
            omissions.add(Cohorts.describeSet(state.getInventory(), delayed)
                    + ", keep the model until the rollback is saved, because their robots store no further fallback");
        }
        return omissions;
    }

    /**
     * Returns whether {@code command} is the rollback of a rollout whose cohorts have only robots that never enrolled. It is
     * false if {@code state} lacks the rollout, as when its start depends on a revert at the end of the log.
     */
    public static boolean lacksEnrolledRobots(ControllerState state, Command command) {
        if (!command.hasRollBack()
                || Rollouts.findIndex(state, command.getRollBack().getRollout()).isEmpty()) {
            return false;
        }
        RolloutRecord rollout = Rollouts.getRollout(state, command.getRollBack().getRollout());
        return Enrollments.excludesCohorts(
                state,
                Cohorts.unite(
                        Rollouts.getExposedCohorts(rollout),
                        RollbackControl.findReceivingCohorts(
                                ComponentStates.selectComponent(state, rollout), rollout)));
    }

    static String abbreviateReason(String reason) {
        return reason.codePointCount(0, reason.length()) <= MAX_REASON_CODE_POINTS
                ? reason
                : reason.substring(0, reason.offsetByCodePoints(0, MAX_REASON_CODE_POINTS)) + "...";
    }

    /** Returns the cohorts that move from {@code before} to a known-good model that {@code published} does not name. */
    private static BitSet findExhaustedCohorts(
            ControllerState published, ControllerState before, ControllerState after) {
        LineageTable table = published.getLineages();
        if (table.equals(before.getLineages())) {
            return new BitSet();
        }
        BitSet occupied = Cohorts.intersect(
                Cohorts.findOccupied(published.getInventory()), Cohorts.findOccupied(before.getInventory()));
        return Cohorts.toSet(occupied.stream().filter(cohortId -> {
            Lineage stored = Lineages.getLineage(table, cohortId);
            return Lineages.findKnownGood(Lineages.getLineage(after.getLineages(), cohortId))
                    .map(Lineage.Promotion::getDigest)
                    .filter(digest -> !Lineages.isKnownGood(Lineages.getLineage(before.getLineages(), cohortId), digest)
                            && !Lineages.isKnownGood(stored, digest)
                            && !DesiredStates.listStoredFallbacks(stored).contains(digest))
                    .isPresent();
        }));
    }
}
