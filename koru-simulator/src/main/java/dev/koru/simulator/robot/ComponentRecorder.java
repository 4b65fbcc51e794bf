package dev.koru.simulator.robot;

import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.Grant;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.simulator.wire.PlacedHold;
import dev.koru.simulator.wire.ReceivedDirective;
import dev.koru.simulator.wire.ReceivedGrant;
import dev.koru.simulator.wire.ReceivedOrder;
import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Records the events of one component, as if the robot had no other. */
final class ComponentRecorder {
    /** In a recorded order, stands for the cohorts in which the robot never was. */
    private static final int OTHER_COHORT_ID = -1;

    private final String component;
    private final LongSupplier clock;
    private final RobotHistory.Builder history;
    private final Map<Integer, Integer> cohortIdsByStableId = new HashMap<>(2);
    private @Nullable ReceivedDirective lastDirective;
    private List<Long> lastOrderIds = List.of();
    private final List<Long> holdIds = new ArrayList<>(0);
    private long lastRequestedModelId;

    ComponentRecorder(String robotName, String component, long installedModelId, LongSupplier clock) {
        this.component = component;
        this.clock = clock;
        history = RobotHistory.newBuilder().setRobotName(robotName).setInstalledModelId(installedModelId);
    }

    synchronized RobotHistory.Builder copyHistory() {
        RobotHistory.Builder result = history.clone();
        for (int index = 0; index < result.getEventsCount(); index++) {
            RobotEvent event = result.getEvents(index);
            if (event.getOrder().getCohortIdsCount() > 0) {
                result.setEvents(index, event.toBuilder().setOrder(resolveCohortIds(event.getOrder())));
            }
        }
        return result;
    }

    boolean isCanary() {
        return lastDirective != null && lastDirective.getCandidateModelId() != 0;
    }

    /** Makes the next directive and orders count as new, as they are to a new agent. */
    void forgetMessages() {
        lastDirective = null;
        lastOrderIds = List.of();
    }

    void recordGrantRequest(long modelId) {
        if (modelId != lastRequestedModelId) {
            lastRequestedModelId = modelId;
            addEvent(RobotEvent.newBuilder().setGrantRequestedModelId(modelId));
        }
    }

    /** Another component's grant is only a directive. */
    void recordGrant(Grant grant, OptionalLong nonceSentMillis) {
        if (!grant.getComponent().equals(component)) {
            recordDirective(grant.getDirective(), RobotEvent.getDefaultInstance());
            return;
        }
        ReceivedGrant.Builder received = ReceivedGrant.newBuilder()
                .setModelId(ModelDigests.toModelId(grant.getDigest()))
                .setDirective(summarizeDirective(grant.getDirective()));
        nonceSentMillis.ifPresent(received::setNonceSentMillis);
        addEvent(RobotEvent.newBuilder().setGrant(received));
    }

    void recordDirective(Directive directive, RobotEvent delivery) {
        ReceivedDirective received = summarizeDirective(directive);
        if (!Objects.equals(received, lastDirective)) {
            lastDirective = received;
            lastRequestedModelId = 0;
            addEvent(delivery.toBuilder().setDirective(received));
        }
    }

    void recordOrders(List<RevertOrder> orders, RobotEvent delivery) {
        for (RevertOrder order : orders) {
            if (order.getComponent().equals(component) && !lastOrderIds.contains(order.getOrderId())) {
                addEvent(delivery.toBuilder()
                        .setOrder(ReceivedOrder.newBuilder()
                                .setModelId(ModelDigests.toModelId(order.getDigest()))
                                .setRolloutId(order.getRolloutId())
                                .addAllCohortIds(order.getStableCohortIdsList())
                                .setIssueEpochMillis(order.getIssueEpochMillis())
                                .setIdempotencyKey(order.getIdempotencyKey())));
            }
        }
        lastOrderIds = orders.stream().map(RevertOrder::getOrderId).toList();
    }

    /** Returns false, and records nothing, for a known hold. {@code fallbackModelId} is 0 if it is unknown. */
    boolean recordHold(Hold hold, long fallbackModelId) {
        if (holdIds.contains(hold.getHoldId())) {
            return false;
        }
        holdIds.add(hold.getHoldId());
        long modelId = ModelDigests.toModelId(hold.getDigest());
        addEvent(RobotEvent.newBuilder()
                .setHold(PlacedHold.newBuilder()
                        .setHoldId(hold.getHoldId())
                        .setModelId(modelId)
                        .setReverts(fallbackModelId != 0 && fallbackModelId != modelId)
                        .setFallbackModelId(fallbackModelId)));
        return true;
    }

    synchronized void recordStatus() {
        history.addStatusMillis(clock.getAsLong());
    }

    /** The control process records the start of a switch from its own thread. */
    synchronized void addEvent(RobotEvent.Builder event) {
        history.addEvents(event.setTimeMillis(clock.getAsLong()));
    }

    /** Replaces the order's stable cohort ids by those of the API. */
    private ReceivedOrder resolveCohortIds(ReceivedOrder order) {
        return order.toBuilder()
                .clearCohortIds()
                .addAllCohortIds(order.getCohortIdsList().stream()
                        .map(stableId -> cohortIdsByStableId.getOrDefault(stableId, OTHER_COHORT_ID))
                        .distinct()
                        .toList())
                .build();
    }

    private ReceivedDirective summarizeDirective(Directive directive) {
        cohortIdsByStableId.put(directive.getStableCohortId(), directive.getCohortId());
        DesiredState desired = Components.getDesiredState(directive, component);
        return ReceivedDirective.newBuilder()
                .setStamp(directive.getStamp())
                .setCohortId(directive.getCohortId())
                .setKnownGoodModelId(
                        ModelDigests.toModelId(desired.getKnownGood().getDigest()))
                .setCandidateModelId(
                        ModelDigests.toModelId(desired.getCandidate().getDigest()))
                .setRolloutId(desired.getRolloutId())
                .addAllReleasedHoldIds(desired.getReleasedHoldIdsList())
                .setPinned(desired.getPinned())
                .addAllRevokedModelIds(desired.getRevokedDigestsList().stream()
                        .map(ModelDigests::toModelId)
                        .toList())
                .addAllFallbackModelIds(desired.getFallbacksList().stream()
                        .map(model -> ModelDigests.toModelId(model.getDigest()))
                        .toList())
                .build();
    }
}
