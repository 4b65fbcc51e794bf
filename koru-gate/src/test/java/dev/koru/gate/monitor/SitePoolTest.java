package dev.koru.gate.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.gate.Metric;
import dev.koru.gate.TestFleet;
import dev.koru.gate.TestRollout;
import dev.koru.gate.decision.RolloutGate;
import dev.koru.gate.plan.CohortProfile;
import dev.koru.gate.plan.GatePlan;
import dev.koru.gate.plan.GatePlanner;
import dev.koru.gate.plan.StageSpec;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites of three cohorts, where an event on a canary can at most triple a bet's wealth without the pool. */
class SitePoolTest {
    private static final TestFleet FLEET = new TestFleet(40, 3, 4);
    private static final List<StageSpec> STAGES = List.of(StageSpec.ofFraction(0.05), StageSpec.ofFraction(0.05));
    private static final double MAX_SITE_SCORE = Math.log(3);

    /** With one hardware revision, the first task in alphabetical order. */
    private static final int FIRST_TASK_SCOPE = 2;

    private final EventMonitor monitor = new EventMonitor();
    private final double[] eventCounts =
            new SplittableRandom(1).doubles(FLEET.getCohortCount()).toArray();
    private GatePlan plan = createPlan(site -> true, site -> true);
    private long nowMillis;

    @Test
    void otherSitesAddEvidenceOnceTheLevelsAreKnown() {
        startStage(0);
        runEvents(120, cohort -> 1);
        assertThat(scoreCanaryEvent(GatePlan.FLEET_SCOPE)).isLessThan(MAX_SITE_SCORE);

        runEvents(3600, cohort -> 1);
        assertThat(scoreCanaryEvent(GatePlan.FLEET_SCOPE)).isGreaterThan(1.38 * MAX_SITE_SCORE);

        startStage(1);
        runEvents(120, cohort -> 1);
        assertThat(scoreCanaryEvent(GatePlan.FLEET_SCOPE)).isLessThan(MAX_SITE_SCORE);
    }

    @Test
    void siteLeavesThePoolDuringItsShock() {
        startStage(0);
        runEvents(3600, cohort -> 1);
        int siteId = plan.getCanaryCohortIds(0).get(0) / 3;
        runEvents(
                180,
                cohort -> cohort / 3 == siteId && !plan.getCanaryCohortIds(0).contains(cohort) ? 5 : 1);

        assertThat(scoreCanaryEvent(GatePlan.FLEET_SCOPE)).isLessThan(MAX_SITE_SCORE);
    }

    @Test
    void sitesThatTheRolloutDoesNotTargetAreNoControls() {
        plan = createPlan(site -> site == 0, site -> true);
        startStage(0);
        runEvents(3600, cohort -> 1);

        assertThat(scoreCanaryEvent(GatePlan.FLEET_SCOPE)).isLessThan(MAX_SITE_SCORE);
    }

    @Test
    void taskOfAFewSitesIsComparedWithThoseSitesOnly() {
        plan = createPlan(site -> true, site -> site < 10);
        startStage(0);
        runEvents(3600, cohort -> 1);

        assertThat(scoreCanaryEvent(FIRST_TASK_SCOPE)).isCloseTo(0.9, within(0.2));
        assertThat(scoreCanaryEvent(FIRST_TASK_SCOPE + 1)).isGreaterThan(1.4 * MAX_SITE_SCORE);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.5, 3, 10})
    void fleetWideSurgeRaisesNoAlarm(double factor) {
        startStage(0);
        runEvents(3600, cohort -> 1);
        RolloutGate gate = new RolloutGate(plan);
        for (int second = 0; second < 3600; second++) {
            runEvents(1, cohort -> factor);
            gate.acceptScores(0, nowMillis, monitor.getScores(TestRollout.ID));
        }

        assertThat(gate.hasAlarm()).isFalse();
    }

    @Test
    void snapshotsDoNotChangeThePoolsScores() {
        TestFleet fleet = new TestFleet(8, 4, 20);
        List<TestRollout> rollouts = List.of(new TestRollout(fleet, STAGES, 1), new TestRollout(fleet, STAGES, 1));
        rollouts.forEach(
                rollout -> rollout.monitors.forEach(partition -> partition.importHistory(fleet.createHistory())));
        for (int step = 0; step < 60; step++) {
            rollouts.forEach(rollout -> rollout.runUntilAlarm(10));
            rollouts.get(1)
                    .monitors
                    .replaceAll(partition -> PartitionMonitor.fromSnapshot(
                            partition.createSnapshot().toByteArray()));
        }

        assertThat(rollouts.get(1).gate.createCheckpoint())
                .isEqualTo(rollouts.get(0).gate.createCheckpoint());
    }

    private static GatePlan createPlan(IntPredicate targetedSites, IntPredicate firstTaskSites) {
        List<CohortProfile> cohorts = IntStream.range(0, FLEET.getCohortCount())
                .mapToObj(id -> new CohortProfile(
                        id,
                        id / 3,
                        "r",
                        firstTaskSites.test(id / 3) ? "pick" : "tote",
                        TestFleet.COHORT_SIZE,
                        targetedSites.test(id / 3),
                        true))
                .toList();
        return GatePlanner.createPlan(cohorts, FLEET.createHistory(), STAGES, false, 1);
    }

    private void startStage(int stage) {
        List<MonitoredCohort> cohorts = IntStream.range(0, FLEET.getCohortCount())
                .mapToObj(id -> FLEET.toMonitoredCohort(
                        id, plan.getCanaryCohortIds(stage).contains(id) ? 2 : 1))
                .toList();
        monitor.configure(cohorts, List.of(new MonitoredRollout(TestRollout.ID, plan, 2, stage, Set.of())));
        if (stage == 0) {
            monitor.importHistory(FLEET.createHistory());
            cohorts.forEach(cohort ->
                    cohort.robotIds().forEach(id -> monitor.setRobotState(id, true, cohort.desiredModelId())));
        }
    }

    /** Adds evenly spaced takeovers on all robots but the first of each cohort, which therefore stays at risk. */
    private void runEvents(int seconds, IntToDoubleFunction factorByCohort) {
        for (int second = 0; second < seconds; second++) {
            nowMillis += 1000;
            monitor.advanceTime(nowMillis);
            for (int cohort = 0; cohort < FLEET.getCohortCount(); cohort++) {
                int previousCount = (int) eventCounts[cohort];
                eventCounts[cohort] += factorByCohort.applyAsDouble(cohort)
                        * FLEET.eventsPerRobotHour()
                        * TestFleet.COHORT_SIZE
                        / 3600;
                if ((int) eventCounts[cohort] > previousCount) {
                    monitor.addEvent(
                            cohort * TestFleet.COHORT_SIZE + 1 + previousCount % (TestFleet.COHORT_SIZE - 1),
                            Metric.TAKEOVER);
                }
            }
        }
    }

    /** Returns what a takeover on the first canary of {@code scope} adds to the score of its largest bet. */
    private double scoreCanaryEvent(int scope) {
        int canaryId = plan.getCanaryCohortIds(0).stream()
                .filter(id -> plan.findCohort(id).getScopesList().contains(scope))
                .findFirst()
                .orElseThrow();
        // An event on a control at the same site brings the score up to date.
        monitor.addEvent((canaryId / 3 * 3 + (canaryId + 1) % 3) * TestFleet.COHORT_SIZE, Metric.TAKEOVER);
        double previousScore = readScore(scope);
        monitor.addEvent(canaryId * TestFleet.COHORT_SIZE, Metric.TAKEOVER);

        return readScore(scope) - previousScore;
    }

    private double readScore(int scope) {
        return monitor.getScores(TestRollout.ID)
                .getPooledScores(scope * Metric.COUNT)
                .getRollbackScores(3);
    }
}
