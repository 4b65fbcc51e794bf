package dev.koru.controller.service;

import dev.koru.cluster.NodeContext;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.SuspendOrder;
import dev.koru.security.Signatures;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves each authentic suspend order as a rollback. Gateways repeat an order until it is saved. */
final class SuspendOrderHandler {
    private static final Logger LOG = LoggerFactory.getLogger(SuspendOrderHandler.class);

    private final NodeContext context;
    private final Replica replica;
    private final Set<Long> pendingRolloutIds = new HashSet<>();

    SuspendOrderHandler(NodeContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
    }

    void handleOrder(SuspendOrder order) {
        if (replica.isLeader() && !pendingRolloutIds.contains(order.getRolloutId())) {
            replica.getState().getRolloutsList().stream()
                    .filter(rollout -> rollout.getId() == order.getRolloutId()
                            && rollout.getState() != RolloutRecord.State.ROLLED_BACK)
                    .findFirst()
                    .ifPresent(rollout -> saveOrder(order, rollout));
        }
    }

    private void saveOrder(SuspendOrder order, RolloutRecord rollout) {
        if (!order.getClusterId().equals(context.clusterId()) || !Signatures.isAuthentic(order, context.trustRoots())) {
            LOG.warn(
                    "Ignoring a suspend order for rollout {} that this cluster's operator did not sign",
                    rollout.getName());
            return;
        }
        pendingRolloutIds.add(rollout.getId());
        Command command = Commands.createCommand(Commands.SYSTEM_ACTOR)
                .setOperation(Commands.createOperation("rollout.suspend", rollout.getName(), order.getReason()))
                .setReason(order.getReason())
                .setRollBack(RollBack.newBuilder()
                        .setRollout(Rollouts.formatId(rollout))
                        .setSuspend(true))
                .build();
        replica.propose(command).whenComplete((state, failure) -> pendingRolloutIds.remove(rollout.getId()));
    }
}
