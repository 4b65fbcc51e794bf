package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.count.CountedCohort;
import dev.koru.count.EventCounter;
import dev.koru.count.FleetCounts;
import dev.koru.count.history.FleetHistory;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.design.Planner;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkLogTest {
    @ParameterizedTest
    @CsvSource({"30, 30, 40", "80, 0, 20"})
    void dividesWorkBetweenTheModelsAtASwitchBetweenTwoSamples(
            int startSeconds, double expectedOldSeconds, double expectedCandidateSeconds) {
        FleetCounts counts = new FleetCounts();
        EventCounter counter = new EventCounter(counts);
        counter.configure(List.of(new CountedCohort(0, SimulatedFleet.OLD_MODEL_ID, List.of(0))));
        counter.setRobotState(0, true, SimulatedFleet.OLD_MODEL_ID);
        RolloutContext context = new RolloutContext(
                Planner.createPlan(
                        createSpec().build(), List.of(new GateCohort(0, 0, "a", "pick", 1)), FleetHistory.EMPTY, 0),
                counts);
        counter.advanceTime(60_000);
        context.assignments.addCanary(0);
        counter.setRobotState(0, true, SimulatedFleet.CANDIDATE_MODEL_ID);
        counter.advanceTime(100_000);

        WorkLog.Interval interval = context.workLog.getInterval(1000L * startSeconds);

        assertThat(interval.getModelSeconds(0, false)).isCloseTo(expectedOldSeconds, within(0.01));
        assertThat(interval.getModelSeconds(0, true)).isCloseTo(expectedCandidateSeconds, within(0.01));
    }
}
