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
    private static final int SMALL_COHORT_COUNT = 400;
    private static final int LARGE_COHORT_COUNT = 4000;
    private static final int LARGE_ROLLOUT_COUNT = 6;
    private static final int COHORTS_PER_SITE = 8;
    private static final int COHORT_SIZE = 8;
    private static final int HARMFUL_STAGE = 2;
    private static final int STAGE_SECONDS = 10;
    private static final int HARMFUL_EVENT_PERIOD_SECONDS = 29;
    private static final int NORMAL_EVENT_PERIOD_SECONDS = 3607;
    private static final long KNOWN_GOOD_MODEL_ID = 1;
    private static final long CANDIDATE_MODEL_ID = 2;

    private final int robotCount;
    private final OfflineGate gate;
    private final List<GateStep.Rollback> rollbacks = new ArrayList<>();
    private int second;

    GateWarmUp(int cohortCount) {
        robotCount = cohortCount * COHORT_SIZE;
        gate = new OfflineGate(
                IntStream.range(0, cohortCount)
                        .mapToObj(id -> new GateCohort(id, id / COHORTS_PER_SITE, "r1", "task-" + id % 2, COHORT_SIZE))
                        .toList(),
                IntStream.range(0, robotCount)
                        .map(robotId -> robotId / COHORT_SIZE)
                        .toArray(),
                List.of(),
                0);
    }

    /** Loads the classes. */
    public static void runSmallRollout() {
        new GateWarmUp(SMALL_COHORT_COUNT).runRollout();
    }

    /** Takes about 4 s, and compiles the passes over all cohorts that a rollback makes. See journal/gate-thread.md. */
    public static void runLargeRollouts() {
        for (int index = 0; index < LARGE_ROLLOUT_COUNT; index++) {
            new GateWarmUp(LARGE_COHORT_COUNT).runRollout();
        }
    }

    List<GateStep.Rollback> runRollout() {
        runStage(NORMAL_EVENT_PERIOD_SECONDS);
        gate.start(GateSpec.newBuilder().setCandidateModelId(CANDIDATE_MODEL_ID).build(), 1);
        for (int stage = 0; stage < HARMFUL_STAGE; stage++) {
            runStage(NORMAL_EVENT_PERIOD_SECONDS);
            gate.getSummaries().createSnapshot();
            gate.explain();
            gate.forceAdvance();
        }
        runStage(HARMFUL_EVENT_PERIOD_SECONDS);
        return rollbacks;
    }

    private void runStage(int canaryEventPeriodSeconds) {
        for (int index = 0; index < STAGE_SECONDS; index++) {
            long nowMillis = ++second * 1000L;
            gate.advanceTime(nowMillis).ifPresent(step -> rollbacks.addAll(step.getRollbacksList()));
            for (int robotId = 0; robotId < robotCount; robotId++) {
                boolean canary = gate.isOnCandidate(robotId / COHORT_SIZE);
                int periodSeconds = canary ? canaryEventPeriodSeconds : NORMAL_EVENT_PERIOD_SECONDS;
                int takeoverCount = (second * robotCount + robotId) % periodSeconds == 0 ? 1 : 0;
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
