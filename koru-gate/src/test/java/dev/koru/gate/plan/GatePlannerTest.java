package dev.koru.gate.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.koru.gate.Scope;
import dev.koru.gate.TestFleet;
import dev.koru.gate.TestRollout;
import dev.koru.gate.decision.Verdict;
import dev.koru.gate.history.FleetHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatePlannerTest {
    private static final TestFleet FLEET = new TestFleet(300, 8, 1);

    @Test
    void stagesAreNestedSpreadOverSitesAndLeaveOneHoldbackPerSite() {
        GatePlan plan = FLEET.createPlan(StageSpec.DEFAULTS, 1);

        assertThat(IntStream.range(0, 4)
                        .map(stage -> plan.getCanaryCohortIds(stage).size()))
                .containsExactly(24, 240, 2100, 2400);
        assertThat(plan.getCanaryCohortIds(1))
                .containsAll(plan.getCanaryCohortIds(0))
                .map(id -> id / 8)
                .doesNotHaveDuplicates();
        assertThat(plan.getCanaryCohortIds(0)).filteredOn(id -> id % 4 == 0).hasSize(6);
        assertThat(plan.getHoldbackCohortIds())
                .doesNotContainAnyElementsOf(plan.getCanaryCohortIds(2))
                .map(id -> id / 8)
                .hasSize(300)
                .doesNotHaveDuplicates();
    }

    @Test
    void planDependsOnlyOnItsArgumentsAndSurvivesSerialization() {
        GatePlan plan = FLEET.createPlan(StageSpec.DEFAULTS, 1);

        assertThat(FLEET.createPlan(StageSpec.DEFAULTS, 1).toBytes()).isEqualTo(plan.toBytes());
        assertThat(FLEET.createPlan(StageSpec.DEFAULTS, 2).getCanaryCohortIds(0))
                .isNotEqualTo(plan.getCanaryCohortIds(0));
        assertThat(GatePlan.fromBytes(plan.toBytes()).computeEstimates(FleetHistory.EMPTY))
                .isEqualTo(plan.computeEstimates(FleetHistory.EMPTY));
    }

    @Test
    void unwatchedCohortsAreNamedAndTakePartOnlyIfAllowed() {
        TestFleet fleet = new TestFleet(2, 4, 1);
        List<CohortProfile> cohorts = new ArrayList<>(fleet.listCohorts().subList(0, 5));
        cohorts.add(new CohortProfile(50, 0, "r9", "pick", 10, true, true));

        GatePlan strict = GatePlanner.createPlan(cohorts, fleet.createHistory(), StageSpec.DEFAULTS, false, 1);
        GatePlan allowed = GatePlanner.createPlan(cohorts, fleet.createHistory(), StageSpec.DEFAULTS, true, 1);

        assertThat(strict.getUnwatchedCohorts())
                .containsExactly(
                        new UnwatchedCohort(4, UnwatchedCohort.Reason.NO_CONTROLS),
                        new UnwatchedCohort(50, UnwatchedCohort.Reason.NO_HISTORY));
        assertThat(strict.getCanaryCohortIds(3)).containsExactly(0, 1, 2, 3);
        assertThat(strict.computeEstimates(FleetHistory.EMPTY).notes())
                .anyMatch(note -> note.contains("allow_unwatched"));
        assertThat(allowed.getCanaryCohortIds(0)).doesNotContain(4);
        assertThat(allowed.getCanaryCohortIds(3)).containsExactly(0, 1, 2, 3, 4, 50);
    }

    @Test
    void fleetWithoutHistoryIsRefusedWithTheRemedy() {
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        GatePlanner.createPlan(FLEET.listCohorts(), FleetHistory.EMPTY, StageSpec.DEFAULTS, false, 1))
                .withMessageContainingAll("2400 have no history", "allow_unwatched");
    }

    @Test
    void rolloutToOneTaskToleratesThatTasksDriftInItsFleetTest() {
        List<CohortProfile> cohorts = FLEET.listCohorts().stream()
                .map(cohort -> new CohortProfile(
                        cohort.id(),
                        cohort.siteId(),
                        cohort.hardwareRevision(),
                        cohort.task(),
                        cohort.robotCount(),
                        cohort.task().equals("pick"),
                        true))
                .toList();
        GatePlan oneTask = GatePlanner.createPlan(cohorts, FLEET.createHistory(), StageSpec.DEFAULTS, false, 1);
        GatePlan allTasks = FLEET.createPlan(StageSpec.DEFAULTS, 1);

        assertThat(oneTask.getDesign(1).getPooledDesigns().get(0).variance()).isGreaterThan(0.025 * 0.025);
        assertThat(allTasks.getDesign(1).getPooledDesigns().get(0).variance()).isLessThan(0.012 * 0.012);
        // Stage 3 tracks no class. Most of a canary's controls have another task, so most of the drift remains.
        assertThat(oneTask.getDesign(2).getPooledDesigns().get(0).variance()).isGreaterThan(0.05 * 0.05 / 2);
        assertThat(allTasks.getDesign(2).getPooledDesigns().get(0).variance()).isLessThan(0.02 * 0.02);
    }

    @Test
    void cohortsWithMoreTakeoversPerRobotArePreferredAsCanaries() {
        FleetHistory history = FLEET.createHistory((cohort, day) -> cohort.id() % 8 < 4 ? 400 : 200);

        GatePlan plan =
                GatePlanner.createPlan(FLEET.listCohorts(), history, List.of(StageSpec.ofFraction(0.05)), false, 1);

        assertThat(plan.getCanaryCohortIds(0))
                .hasSize(120)
                .filteredOn(id -> id % 8 < 4)
                .hasSizeBetween(95, 118);
    }

    @Test
    void invalidStagesAreRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> FLEET.createPlan(List.of(), 1));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FLEET.createPlan(List.of(StageSpec.ofFraction(0.5), StageSpec.ofFraction(0.1)), 1))
                .withMessageContaining("Stage 2");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FLEET.createPlan(List.of(StageSpec.ofAll(), StageSpec.ofAll()), 1))
                .withMessageContaining("not the last");
        assertThatIllegalArgumentException().isThrownBy(() -> StageSpec.ofFraction(Double.NaN));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> StageSpec.ofAll().withLimits(1, 2))
                .withMessageContaining("fleetLimit");
    }

    @Test
    void smallFleetIsToldThatItCannotCertifyTightLimits() {
        PlanEstimates estimates =
                new TestFleet(1, 4, 1).createPlan(StageSpec.DEFAULTS, 1).computeEstimates(FleetHistory.EMPTY);

        assertThat(estimates.stages().get(1).expectedDuration()).isNull();
        assertThat(estimates.notes()).anyMatch(note -> note.startsWith("Stage 2 is not expected to pass by itself"));
    }

    @Test
    void smallFleetPassesWithTheLimitsThatItsHoldRecommends() {
        TestFleet fleet = new TestFleet(1, 4, 6);
        TestRollout held = new TestRollout(fleet, List.of(StageSpec.ofFraction(0.5)), 1);
        Matcher limits = Pattern.compile("max_fleet_rate_ratio: (\\S+) and max_class_rate_ratio: (\\S+)")
                .matcher(held.runUntilDecision(7200).toString());
        assertThat(limits.find()).isTrue();

        StageSpec widened = StageSpec.ofFraction(0.5)
                .withLimits(Double.parseDouble(limits.group(1)), Double.parseDouble(limits.group(2)));
        assertThat(new TestRollout(fleet, List.of(widened), 1).runUntilDecision(7200))
                .isInstanceOf(Verdict.Advance.class);
    }

    @Test
    void estimatedDelayOfACohortIncludesItsDebounce() {
        TestFleet fleet = new TestFleet(1, 8, 6);
        List<PlanEstimates.Detection> detections = fleet.createPlan(List.of(StageSpec.ofFraction(0.1)), 0)
                .computeEstimates(FleetHistory.EMPTY)
                .stages()
                .get(0)
                .detections();
        double meanSeconds = measureMeanDelay(fleet, List.of(StageSpec.ofFraction(0.1)), 10);

        assertThat(detections)
                .filteredOn(detection -> detection.scopeKind() == Scope.Kind.COHORT && detection.rateRatio() == 10)
                .singleElement()
                .satisfies(detection -> assertThat(detection.expectedDelay().toSeconds() / meanSeconds)
                        .isBetween(0.75, 1.33));
    }

    @Test
    void metricThatNeverOccursNeedsNoAdvanceTest() {
        GatePlan plan = new TestFleet(8, 4, 0).createPlan(StageSpec.DEFAULTS, 1);

        assertThat(plan.getDesign(0).getPooledDesigns()).noneMatch(StageDesign.PooledDesign::advanceRequired);
        assertThat(plan.computeEstimates(FleetHistory.EMPTY).notes()).anyMatch(note -> note.startsWith("Too rare"));
    }

    @Test
    void estimatedDelayIsNearTheMeasuredOne() {
        TestFleet fleet = new TestFleet(16, 6, 6);
        List<StageSpec> stages = List.of(StageSpec.ofFraction(1 / 6.0));
        double meanSeconds = measureMeanDelay(fleet, stages, 3);

        assertThat(fleet.createPlan(stages, 0)
                        .computeEstimates(FleetHistory.EMPTY)
                        .stages()
                        .get(0)
                        .detections())
                .filteredOn(detection -> detection.scopeKind() == Scope.Kind.FLEET && detection.rateRatio() == 3)
                .singleElement()
                .satisfies(detection -> assertThat(detection.expectedDelay().toSeconds() / meanSeconds)
                        .isBetween(0.7, 2.0));
    }

    private static double measureMeanDelay(TestFleet fleet, List<StageSpec> stages, double rateRatio) {
        return IntStream.range(0, 20)
                .mapToDouble(seed -> {
                    TestRollout rollout = new TestRollout(fleet, stages, seed);
                    rollout.multiplyTakeovers(rollout::isCanary, rateRatio);
                    rollout.idleRobots = robotId -> robotId % 4 == 0;
                    rollout.runUntilAlarm(600);
                    return rollout.getNowMillis() / 1000.0;
                })
                .average()
                .orElseThrow();
    }
}
