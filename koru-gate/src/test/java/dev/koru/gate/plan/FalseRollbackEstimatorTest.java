package dev.koru.gate.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.TestFleet;
import dev.koru.gate.history.FleetHistory;
import org.junit.jupiter.api.Test;

class FalseRollbackEstimatorTest {
    private static final TestFleet FLEET = new TestFleet(300, 8, 1);

    @Test
    void stableHistoryIsWithinTheErrorBudget() {
        assertThat(computeEstimates(FLEET, FLEET.createHistory()).falseRollbackRate())
                .isBetween(ErrorBudget.TOTAL / 10, ErrorBudget.TOTAL);
    }

    @Test
    void rareBadDaysThatTheMarginsDoNotCoverRaiseTheEstimate() {
        FleetHistory history = FLEET.createHistory((cohort, day) -> (cohort.id() * 7 + day) % 499 == 0 ? 1500 : 288);

        assertThat(computeEstimates(FLEET, history).falseRollbackRate()).isGreaterThan(0.05);
    }

    @Test
    void tooFewCohortDaysGiveAnExplanationInsteadOfARate() {
        TestFleet fleet = new TestFleet(2, 4, 1);
        PlanEstimates estimates = computeEstimates(fleet, fleet.createHistory());

        assertThat(estimates.falseRollbackRate()).isNull();
        assertThat(estimates.notes().get(0)).contains("too short", "200 cohort-days", "budget is 0.25%");
    }

    private static PlanEstimates computeEstimates(TestFleet fleet, FleetHistory history) {
        return GatePlanner.createPlan(fleet.listCohorts(), history, StageSpec.DEFAULTS, false, 1)
                .computeEstimates(history);
    }
}
