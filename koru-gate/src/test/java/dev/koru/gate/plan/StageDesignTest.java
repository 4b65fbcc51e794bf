package dev.koru.gate.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.Metric;
import dev.koru.gate.Scope;
import dev.koru.gate.TestFleet;
import dev.koru.gate.proto.PlannedCohort;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageDesignTest {
    private static final TestFleet FLEET = new TestFleet(100, 8, 1);

    @Test
    void classIsTrackedOnlyWhileItHasEnoughControls() {
        GatePlan plan = createPlan(id -> id % 25 == 0 ? "sort" : id % 2 == 0 ? "pick" : "tote");

        assertThat(isTracked(plan, 0, "pick")).isTrue();
        assertThat(isTracked(plan, 1, "pick")).isTrue();
        assertThat(isTracked(plan, 2, "pick")).isFalse();
        assertThat(isTracked(plan, 0, "sort")).isFalse();
    }

    @Test
    void taskThatSharesNoSiteWithAnotherIsNotTracked() {
        assertThat(isTracked(createPlan(id -> id < 400 ? "pick" : "tote"), 0, "pick"))
                .isFalse();
    }

    @Test
    void cohortKeepsTheErrorBudgetOfItsFirstStage() {
        GatePlan plan = FLEET.createPlan(StageSpec.DEFAULTS, 1);
        PlannedCohort first = plan.getDesign(0).getCanaries().get(0);
        PlannedCohort later = plan.getDesign(1).sampleCanaries().get(0);
        double weight =
                plan.getDesign(0).createCohortBets(first, Metric.TAKEOVER).getWeight(0);

        assertThat(plan.getDesign(1).createCohortBets(first, Metric.TAKEOVER).getWeight(0))
                .isEqualTo(weight);
        assertThat(plan.getDesign(1).createCohortBets(later, Metric.TAKEOVER).getWeight(0))
                .isLessThan(weight / 100);
    }

    private static GatePlan createPlan(IntFunction<String> tasks) {
        List<CohortProfile> cohorts = IntStream.range(0, FLEET.getCohortCount())
                .mapToObj(id -> new CohortProfile(id, id / 8, "r", tasks.apply(id), TestFleet.COHORT_SIZE, true, true))
                .toList();
        return GatePlanner.createPlan(cohorts, FLEET.createHistory(), StageSpec.DEFAULTS, false, 1);
    }

    private static boolean isTracked(GatePlan plan, int stage, String task) {
        return plan.getDesign(stage)
                .getTrackedClasses()
                .containsClass(plan.getPooledScopes().indexOf(Scope.ofTask(task)));
    }
}
