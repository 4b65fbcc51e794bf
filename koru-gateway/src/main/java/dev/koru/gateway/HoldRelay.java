package dev.koru.gateway;

import dev.koru.protocol.Components;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.HoldReports;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the robots' holds to the controllers until the leader has saved them. One batch is in flight, so a whole fleet that
 * reconnects costs a few log entries per gateway. Runs on the gateway's control event loop, unless a method is marked thread-safe.
 */
final class HoldRelay {
    static final int MAX_BATCH_HOLD_COUNT = 4096;

    /** Bounds a batch's bytes, because each group has a reason. */
    private static final int MAX_BATCH_GROUP_COUNT = 256;

    /** Further holds of a robot are dropped, and it repeats them later. */
    private static final int MAX_HOLDS_PER_ROBOT = HoldLimits.MAX_HOLD_COUNT * Components.MAX_COUNT;

    private static final long BATCH_DELAY_MILLIS = 100;
    private static final long RETRY_DELAY_MILLIS = 1000;

    private final EventLoop eventLoop;
    private final RandomGenerator random;
    private final Supplier<FleetView> view;
    private final Consumer<ControllerRequest> controllers;
    private final DeadlineTimer sendTimer;
    private final Map<Integer, List<Hold>> holdsByRobotId = new LinkedHashMap<>();
    private long generation;
    private @Nullable HoldReports batch;

    HoldRelay(
            EventLoop eventLoop,
            RandomGenerator random,
            Supplier<FleetView> view,
            Consumer<ControllerRequest> controllers) {
        this.eventLoop = eventLoop;
        this.random = random;
        this.view = view;
        this.controllers = controllers;
        sendTimer = new DeadlineTimer(eventLoop, this::sendBatch);
    }

    /**
     * Queues the holds of a robot that has {@code robotId} in {@code robotGeneration}. Thread-safe.
     *
     * @throws IllegalArgumentException if they exceed {@link HoldLimits}
     */
    void addHolds(int robotId, long robotGeneration, List<Hold> received) {
        HealthReport.checkRange("the number of holds", received.size(), HoldLimits.MAX_HOLD_COUNT);
        List<Hold> holds = received.stream().map(HoldLimits::validateHold).toList();
        eventLoop.execute(() -> {
            discardEarlierGeneration();
            if (robotGeneration != generation) {
                return;
            }
            List<Hold> queued = holdsByRobotId.computeIfAbsent(robotId, absent -> new ArrayList<>(1));
            for (Hold hold : holds) {
                if (queued.size() < MAX_HOLDS_PER_ROBOT && !queued.contains(hold)) {
                    queued.add(hold);
                }
            }
            if (!sendTimer.isPending()) {
                sendTimer.setDelay(BATCH_DELAY_MILLIS);
            }
        });
    }

    void onBatchSaved(long batchId) {
        if (batch != null && batch.getBatchId() == batchId) {
            batch = null;
            sendTimer.setDelay(BATCH_DELAY_MILLIS);
        }
    }

    private void sendBatch() {
        discardEarlierGeneration();
        if (batch == null && holdsByRobotId.isEmpty()) {
            return;
        }
        sendTimer.setDelay(RETRY_DELAY_MILLIS);
        if (FeatureLevels.supportsHolds(view.get().getClusterView().settings())) {
            batch = batch == null ? takeBatch() : batch;
            controllers.accept(
                    ControllerRequest.newBuilder().setHoldReports(batch).build());
        }
    }

    /** A restore can reassign the ids of robots. They repeat their holds. */
    private void discardEarlierGeneration() {
        if (generation != view.get().getGeneration()) {
            generation = view.get().getGeneration();
            holdsByRobotId.clear();
            batch = null;
        }
    }

    private HoldReports takeBatch() {
        Map<Hold, HoldReports.Group.Builder> groups = new LinkedHashMap<>();
        int holdCount = 0;
        for (Iterator<Map.Entry<Integer, List<Hold>>> robots =
                        holdsByRobotId.entrySet().iterator();
                robots.hasNext() && holdCount < MAX_BATCH_HOLD_COUNT && groups.size() < MAX_BATCH_GROUP_COUNT;
                robots.remove()) {
            Map.Entry<Integer, List<Hold>> robot = robots.next();
            for (Hold hold : robot.getValue()) {
                groups.computeIfAbsent(
                                hold.toBuilder().clearHoldId().build(),
                                shared -> HoldReports.Group.newBuilder().setHold(shared))
                        .addRobotIds(robot.getKey())
                        .addHoldIds(hold.getHoldId());
                holdCount++;
            }
        }
        HoldReports.Builder reports =
                HoldReports.newBuilder().setBatchId(random.nextLong()).setGeneration(generation);
        groups.values().forEach(reports::addGroups);
        return reports.build();
    }
}
