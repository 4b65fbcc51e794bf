package dev.koru.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RevertOrderOrBuilder;
import java.util.Collections;

/** The scope of a revert order. Agents, gateways and the history checker share it; {@code specs/revert-scope.pml} checks it. */
public final class RevertOrders {
    /** The largest order without its command. A robot's message has room for the orders that it may carry. */
    public static final int MAX_ORDER_BYTES = 12 * 1024;

    private RevertOrders() {}

    /** Loading the classes of an order during the first rollback would delay it, and discard the compiled code that parses frames. */
    public static void loadClasses() {
        try {
            RevertOrder unused = RevertOrder.parseFrom(RevertOrder.newBuilder()
                    .setDigest("digest")
                    .addStableCohortIds(1)
                    .build()
                    .toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("cannot parse a serialized order", e);
        }
    }

    public static boolean coversCohort(RevertOrderOrBuilder order, int stableCohortId) {
        return order.getStableCohortIdsCount() == 0
                || Collections.binarySearch(order.getStableCohortIdsList(), stableCohortId) >= 0;
    }

    /** Returns whether {@code order} forbids the model {@code digest} that {@code rolloutId} assigned or promoted. */
    public static boolean matchesModel(RevertOrder order, String digest, long rolloutId) {
        return order.getDigest().equals(digest) && (order.getRolloutId() == 0 || order.getRolloutId() == rolloutId);
    }

    /** Returns the rollout that promoted {@code digest} as a fallback of {@code desired}, or 0. */
    public static long getFallbackRolloutId(DesiredState desired, String digest) {
        for (int index = 0; index < desired.getFallbackRolloutIdsCount(); index++) {
            if (desired.getFallbacks(index).getDigest().equals(digest)) {
                return desired.getFallbackRolloutIds(index);
            }
        }
        return 0;
    }

    /**
     * Returns the id of the request that {@code order} describes. It is the same on every node. It differs after a restore,
     * which can bring back a rollout whose earlier order is settled. The first generation keeps the ids of earlier releases.
     */
    public static long computeId(RevertOrderOrBuilder order) {
        RevertOrder request = RevertOrder.newBuilder()
                .setDigest(order.getDigest())
                .setRolloutId(order.getRolloutId())
                .addAllStableCohortIds(order.getStableCohortIdsList())
                .setActor(order.getActor())
                .setIdempotencyKey(order.getIdempotencyKey())
                .setGeneration(order.getGeneration() > 1 ? order.getGeneration() : 0)
                .setComponent(order.getComponent())
                .build();
        return ModelDigests.toModelId(ModelDigests.computeDigest(request.toByteArray())) | 1;
    }

    /** Like the other overload, for "main" in the first generation. */
    public static RevertOrder.Builder createSuspension(String clusterId, String digest, long rolloutId, String reason) {
        return createSuspension(clusterId, Components.MAIN, digest, rolloutId, reason, 1);
    }

    /** Returns the unsigned order that suspends a rollout. Only its id has {@code generation}. */
    public static RevertOrder.Builder createSuspension(
            String clusterId, String component, String digest, long rolloutId, String reason, long generation) {
        RevertOrder.Builder order = RevertOrder.newBuilder()
                .setClusterId(clusterId)
                .setComponent(component)
                .setDigest(digest)
                .setRolloutId(rolloutId)
                .setReason(reason);
        return order.setOrderId(computeId(order.clone().setGeneration(generation)));
    }
}
