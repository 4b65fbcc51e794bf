package dev.koru.gate.offline;

import dev.koru.gate.design.GateCohort;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.wire.GateStep;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs a bad rollout on a synthetic fleet, so that the JVM loads and compiles the gate before a real one needs it. Rollouts are
 * rare, and uncompiled code stalls a replica for about an election timeout (journal/replay-freshness.md). It shares no state with
 * the node, so any thread may run it.
 */
public final class GateWarmUp {
    private static final int COHORT_COUNT = 400;
    private static final int COHORTS_PER_SITE = 8;
    private static final int COHORT_SIZE = 8;
    private static final int ROBOT_COUNT = COHORT_COUNT * COHORT_SIZE;

    /** The optimizing compiler takes a method with a loop after 600 calls. */
    private static final int HARMFUL_TICK_COUNT = 1500;

    private static final int TICK_MILLIS = 7;
    private static final int ROBOT_STRIDE = 101;
    private static final int HARMFUL_STAGE = 2;
    private static final int STAGE_SECONDS = 10;
    private static final int HARMFUL_EVENT_PERIOD_SECONDS = 29;
    private static final int NORMAL_EVENT_PERIOD_SECONDS = 3607;
    private static final long KNOWN_GOOD_MODEL_ID = 1;
    private static final long CANDIDATE_MODEL_ID = 2;

    private final OfflineGate gate = new OfflineGate(
            IntStream.range(0, COHORT_COUNT)
                    .mapToObj(id -> new GateCohort(id, id / COHORTS_PER_SITE, "r1", "task-" + id % 2, COHORT_SIZE))
                    .toList(),
            IntStream.range(0, ROBOT_COUNT)
                    .map(robotId -> robotId / COHORT_SIZE)
                    .toArray(),
            List.of(),
            0);
    private final List<GateStep.Rollback> rollbacks = new ArrayList<>();
    private int second;

    /** Loads the classes. */
    public static void runOneRollback() {
        new GateWarmUp().runRollout();
    }

    /** Takes about 2 s, and compiles the passes over all cohorts that a rollback makes. See journal/gate-thread.md. */
    public static void runManyRollbacks() {
        new GateWarmUp().repeatRollback();
    }

    /** Returns the rollbacks of the ticks with harm. None is saved, so the gate raises its alarm again. */
    List<GateStep.Rollback> repeatRollback() {
        startHarmfulStage();
        int[] canaryIds = IntStream.range(0, ROBOT_COUNT)
                .filter(robotId -> gate.isOnCandidate(robotId / COHORT_SIZE))
                .toArray();
        runStage(NORMAL_EVENT_PERIOD_SECONDS);
        for (int tick = 1; tick <= HARMFUL_TICK_COUNT; tick++) {
            long nowMillis = second * 1000L + (long) tick * TICK_MILLIS;
            int robotId = canaryIds[(int) ((long) tick * ROBOT_STRIDE % canaryIds.length)];
            gate.getSummaries().addSummary(robotId, CANDIDATE_MODEL_ID, nowMillis, 0, 1, 1, 0, 0, 0, 0, 0);
            gate.peekStep(nowMillis).ifPresent(step -> rollbacks.addAll(step.getRollbacksList()));
        }
        return rollbacks;
    }

    List<GateStep.Rollback> runRollout() {
        startHarmfulStage();
        runStage(HARMFUL_EVENT_PERIOD_SECONDS);
        return rollbacks;
    }

    private void startHarmfulStage() {
        runStage(NORMAL_EVENT_PERIOD_SECONDS);
        gate.start(GateSpec.newBuilder().setCandidateModelId(CANDIDATE_MODEL_ID).build(), 1);
        for (int stage = 0; stage < HARMFUL_STAGE; stage++) {
            runStage(NORMAL_EVENT_PERIOD_SECONDS);
            gate.getSummaries().createSnapshot();
            gate.explain();
            gate.forceAdvance();
        }
    }

    private void runStage(int canaryEventPeriodSeconds) {
        for (int index = 0; index < STAGE_SECONDS; index++) {
            long nowMillis = ++second * 1000L;
            gate.advanceTime(nowMillis).ifPresent(step -> rollbacks.addAll(step.getRollbacksList()));
            for (int robotId = 0; robotId < ROBOT_COUNT; robotId++) {
                boolean canary = gate.isOnCandidate(robotId / COHORT_SIZE);
                int periodSeconds = canary ? canaryEventPeriodSeconds : NORMAL_EVENT_PERIOD_SECONDS;
                int takeoverCount = (second * ROBOT_COUNT + robotId) % periodSeconds == 0 ? 1 : 0;
                gate.getSummaries()
                        .addSummary(
                                robotId,
                                canary ? CANDIDATE_MODEL_ID : KNOWN_GOOD_MODEL_ID,
                                nowMillis,
                                1000,
                                1000,
                                takeoverCount,
                                0,
                                0,
                                0,
                                1,
                                0);
            }
        }
    }
}
