package dev.koru.simulator.measurement;

import dev.koru.controller.gate.SavedRollouts;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.Rollouts;
import dev.koru.count.CountedCohort;
import dev.koru.count.EventCounter;
import dev.koru.gate.offline.OfflineGate;
import dev.koru.gate.proto.GatePlan;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.GateStep;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.wire.HealthSignal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The production gate with no pipeline in front of it: it has the cluster's plan and draws, and gets each report at the
 * moment at which its robot could first send it. It sees the built-in incidents only. Not thread-safe.
 */
public final class ReferenceGate {
    /** Connects the gate to the run. */
    public interface Listener {
        /** Returns the scripted onset of a rollout's harm, or {@link Long#MAX_VALUE} while it is unknown. */
        long getOnsetMillis(String rolloutName);

        /** Receives the first rollback of each rollout. */
        void onAlarm(String rolloutName, long timeMillis, Evidence evidence);
    }

    /** A check can scan all cohorts, so a large fleet has one per several milliseconds. An alarm gets the time of their first signal. */
    private static final int COHORTS_PER_MILLISECOND = 3_000;

    private static final int ALL_COHORTS = -1;

    private record QueuedSignal(HealthSignal signal, long arrivalIndex) {}

    private final Map<String, Integer> robotIndexes = new HashMap<>();
    private final Set<String> alarmedRollouts = new HashSet<>();
    private final Map<String, Map<Integer, Long>> withdrawalsByRollout = new ConcurrentHashMap<>();
    private final PriorityQueue<QueuedSignal> signals = new PriorityQueue<>(
            Comparator.<QueuedSignal>comparingLong(queued -> queued.signal().getTimeMillis())
                    .thenComparingLong(QueuedSignal::arrivalIndex));
    private final int[] cohortIdByRobot;
    private final long originEpochMillis;
    private final Listener listener;
    private final OfflineGate gate;
    private @Nullable String rolloutName;
    private long arrivalCount;
    private long checkDelayMillis;
    private long uncheckedSinceMillis = Long.MAX_VALUE;

    /** {@code originEpochMillis} is the controllers' wall time at time 0 of the signals. */
    public ReferenceGate(FleetLayout layout, long originEpochMillis, Listener listener) {
        this.originEpochMillis = originEpochMillis;
        this.listener = listener;
        IntStream.range(0, layout.getRobotCount())
                .forEach(index -> robotIndexes.put(layout.getRobotName(index), index));
        cohortIdByRobot = new int[layout.getRobotCount()];
        gate = new OfflineGate(List.of(), new int[0], List.of(), originEpochMillis);
        gate.setAdvanceAllowed(false);
    }

    /** Follows the cluster's decisions for the component that {@code state} has selected. A rollout stays configured after its rollback, because the reference may alarm later. */
    public void applyState(ControllerState state) throws IOException {
        configureCohorts(state);
        checkDelayMillis = state.getInventory().getTable().getCohortsCount() / COHORTS_PER_MILLISECOND;
        List<RolloutRecord> rollouts = state.getRolloutsList().stream()
                .filter(rollout -> ComponentStates.isSelected(state, rollout))
                .toList();
        if (!rollouts.isEmpty() && Rollouts.isMonitored(rollouts.get(rollouts.size() - 1))) {
            RolloutRecord rollout = rollouts.get(rollouts.size() - 1);
            rolloutName = rollout.getName();
            gate.follow(GatePlan.parseFrom(rollout.getGatePlan()), SavedRollouts.describeRollout(state, rollout));
        }
    }

    /** Queues {@code newSignals}, and counts all signals up to {@code watermarkMillis} in time order. */
    public void addSignals(List<HealthSignal> newSignals, long watermarkMillis) {
        newSignals.forEach(signal -> signals.add(new QueuedSignal(signal, arrivalCount++)));
        while (!signals.isEmpty() && signals.element().signal().getTimeMillis() <= watermarkMillis) {
            HealthSignal signal = signals.remove().signal();
            applySignal(signal);
            uncheckedSinceMillis = Math.min(uncheckedSinceMillis, signal.getTimeMillis());
            if (signal.getTimeMillis() >= uncheckedSinceMillis + checkDelayMillis
                    && (signals.isEmpty() || signals.element().signal().getTimeMillis() > signal.getTimeMillis())) {
                checkAlarm(signal.getTimeMillis());
                uncheckedSinceMillis = Long.MAX_VALUE;
            }
        }
    }

    /**
     * Returns, for a robot's index, when this gate first took its cohort off the candidate after the onset of harm, for a
     * probe or a rollback, or {@link Long#MAX_VALUE}. Thread-safe.
     */
    public IntToLongFunction getWithdrawalMillis(String name) {
        Map<Integer, Long> times = getWithdrawals(name);
        return robotIndex -> Math.min(
                times.getOrDefault(cohortIdByRobot[robotIndex], Long.MAX_VALUE),
                times.getOrDefault(ALL_COHORTS, Long.MAX_VALUE));
    }

    private Map<Integer, Long> getWithdrawals(String name) {
        return withdrawalsByRollout.computeIfAbsent(name, absent -> new ConcurrentHashMap<>());
    }

    private void checkAlarm(long timeMillis) {
        String name = rolloutName;
        if (name != null && !alarmedRollouts.contains(name)) {
            gate.peekStep(originEpochMillis + timeMillis).ifPresent(step -> recordStep(name, step));
        }
    }

    private void recordStep(String name, GateStep step) {
        if (uncheckedSinceMillis >= listener.getOnsetMillis(name)) {
            Map<Integer, Long> times = getWithdrawals(name);
            Stream.concat(
                            step.getOldArmCohortIdsList().stream(),
                            step.getRollbacksList().stream()
                                    .flatMap(rollback -> rollback.getCohortIdsCount() == 0
                                            ? Stream.of(ALL_COHORTS)
                                            : rollback.getCohortIdsList().stream()))
                    .forEach(cohortId -> times.putIfAbsent(cohortId, uncheckedSinceMillis));
        }
        if (step.getRollbacksCount() > 0) {
            alarmedRollouts.add(name);
            listener.onAlarm(name, uncheckedSinceMillis, step.getRollbacks(0).getEvidence());
        }
    }

    private void applySignal(HealthSignal signal) {
        EventCounter events = gate.getEvents();
        int robotIndex = signal.getRobotIndex();
        events.advanceTime(originEpochMillis + signal.getTimeMillis());
        if (signal.getSilent()) {
            events.markSilent(robotIndex);
            return;
        }
        events.setRobotState(robotIndex, signal.getWorking(), signal.getModelId());
        for (int mask = signal.getMetrics(); mask != 0; mask &= mask - 1) {
            int metricId = Integer.numberOfTrailingZeros(mask);
            if (metricId == BuiltInMetrics.CRASH) {
                events.addCrash(robotIndex, signal.getModelId());
            } else {
                events.addIncident(robotIndex, metricId, signal.getModelId(), signal.getAgeMillis());
            }
        }
        events.addSums(cohortIdByRobot[robotIndex], BuiltInMetrics.PICK_FAILURE, 0, signal.getPickAttemptCount());
    }

    /** Layout indexes serve as robot ids. */
    private void configureCohorts(ControllerState state) {
        FleetTable fleet = state.getInventory().getTable();
        Assignments assignments = DesiredStates.buildAssignments(state);
        List<List<Integer>> members = Stream.<List<Integer>>generate(ArrayList::new)
                .limit(fleet.getCohortsCount())
                .toList();
        for (int robotId = 0; robotId < fleet.getRobotNamesCount(); robotId++) {
            Integer robotIndex = robotIndexes.get(fleet.getRobotNames(robotId));
            if (robotIndex != null && fleet.getRobotCohortIds(robotId) >= 0) {
                cohortIdByRobot[robotIndex] = fleet.getRobotCohortIds(robotId);
                members.get(cohortIdByRobot[robotIndex]).add(robotIndex);
            }
        }
        gate.getEvents()
                .configure(IntStream.range(0, members.size())
                        .mapToObj(cohortId -> new CountedCohort(
                                cohortId,
                                ModelDigests.toModelId(DesiredStates.getState(assignments, cohortId)
                                        .getKnownGood()
                                        .getDigest()),
                                members.get(cohortId)))
                        .toList());
    }
}
