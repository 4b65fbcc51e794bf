package dev.koru.server;

import dev.koru.gate.decision.DataFreshness;
import dev.koru.gate.decision.RolloutGate;
import dev.koru.gate.decision.Verdict;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.history.HistoryRow;
import dev.koru.gate.monitor.MonitoredCohort;
import dev.koru.gate.monitor.MonitoredRollout;
import dev.koru.gate.monitor.PartitionMonitor;
import dev.koru.gate.plan.CohortProfile;
import dev.koru.gate.plan.GatePlan;
import dev.koru.gate.plan.GatePlanner;
import dev.koru.gate.plan.StageSpec;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Runs a bad rollout on a synthetic fleet, so that the JVM loads and compiles the gate before a real one needs it. Rollouts are
 * rare, and uncompiled code stalls a partition for about an election timeout (journal/replay-freshness.md). It shares no state with
 * the node, so any thread may run it.
 */
final class GateWarmUp {

    private static final int COHORT_COUNT = 400;
    private static final int COHORTS_PER_SITE = 8;
    private static final int COHORT_SIZE = 8;
    private static final int ROBOT_COUNT = COHORT_COUNT * COHORT_SIZE;
    private static final int HARMFUL_STAGE = 2;
    private static final int STAGE_SECONDS = 10;
    private static final int HARMFUL_EVENT_PERIOD_SECONDS = 3;
    private static final int NORMAL_EVENT_PERIOD_SECONDS = 3600;
    private static final long ROLLOUT_ID = 1;
    private static final long KNOWN_GOOD_MODEL_ID = 1;
    private static final long CANDIDATE_MODEL_ID = 2;

    private final GatePlan plan = GatePlan.fromBytes(createPlan().toBytes());
    private final RolloutGate gate = new RolloutGate(plan);
    private final PartitionMonitor monitor = new PartitionMonitor();
    private Set<Integer> canaryCohortIds = Set.of();
    private int second;

    /** Returns the last verdict, which is a rollback. */
    Verdict runRollout() {
        for (int stage = 0; stage <= HARMFUL_STAGE; stage++) {
            startStage(stage);
            for (int index = 0; index < STAGE_SECONDS; index++) {
                runSecond(stage == HARMFUL_STAGE ? HARMFUL_EVENT_PERIOD_SECONDS : NORMAL_EVENT_PERIOD_SECONDS);
            }
            monitor.createSnapshot();
            gate.createCheckpoint();
        }
        return gate.explain(new DataFreshness(1, 0)).verdict();
    }

    private void startStage(int stage) {
        canaryCohortIds = Set.copyOf(plan.getCanaryCohortIds(stage));
        List<MonitoredCohort> cohorts = IntStream.range(0, COHORT_COUNT)
                .mapToObj(id -> new MonitoredCohort(
                        id,
                        id / COHORTS_PER_SITE,
                        getModelId(id),
                        IntStream.range(id * COHORT_SIZE, (id + 1) * COHORT_SIZE)
                                .boxed()
                                .toList()))
                .toList();
        monitor.configure(
                cohorts, List.of(new MonitoredRollout(ROLLOUT_ID, plan, CANDIDATE_MODEL_ID, stage, Set.of())));
        gate.configure(stage, Set.of());
    }

    private void runSecond(int canaryEventPeriodSeconds) {
        long nowMillis = ++second * 1000L;
        for (int robotId = 0; robotId < ROBOT_COUNT; robotId++) {
            long modelId = getModelId(robotId / COHORT_SIZE);
            int periodSeconds = modelId == CANDIDATE_MODEL_ID ? canaryEventPeriodSeconds : NORMAL_EVENT_PERIOD_SECONDS;
            int takeoverCount = (second * ROBOT_COUNT + robotId) % periodSeconds == 0 ? 1 : 0;
            monitor.addSummary(robotId, nowMillis, 1000, modelId, takeoverCount, 0, 0, 0, 1, false);
        }
        monitor.advanceWatermark(nowMillis);
        gate.acceptScores(0, second, monitor.getScores(ROLLOUT_ID));
    }

    private long getModelId(int cohortId) {
        return canaryCohortIds.contains(cohortId) ? CANDIDATE_MODEL_ID : KNOWN_GOOD_MODEL_ID;
    }

    private static GatePlan createPlan() {
        List<CohortProfile> cohorts = IntStream.range(0, COHORT_COUNT)
                .mapToObj(id ->
                        new CohortProfile(id, id / COHORTS_PER_SITE, "r1", "task-" + id % 2, COHORT_SIZE, true, true))
                .toList();
        int workingSeconds = COHORT_SIZE * 86_400;
        int eventCount = workingSeconds / NORMAL_EVENT_PERIOD_SECONDS;
        List<HistoryRow> history = IntStream.range(0, FleetHistory.MAX_AGE_DAYS * COHORT_COUNT)
                .mapToObj(index -> new HistoryRow(
                        index % COHORT_COUNT,
                        index / COHORT_COUNT * FleetHistory.DAY_MILLIS,
                        workingSeconds,
                        eventCount,
                        eventCount,
                        eventCount,
                        eventCount,
                        workingSeconds,
                        0))
                .toList();
        return GatePlanner.createPlan(cohorts, FleetHistory.fromRows(history), StageSpec.DEFAULTS, false, 1);
    }
}
