package dev.koru.benchmark.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PeerComparisonTest {
    private static final String GOOD_SCENARIO = """
            fleet: {robots: 500}
            history: {duration: 2d}
            rollout: {stages: [{percent: 25}, {percent: 100}]}
            evaluation: {last_stage: 1, stage_holds: [1h]}
            """;

    @Test
    void tunedPeersDetectHarmAndRarelyAlarmOnNewGoodTrials() {
        Scenario harmful = ScenarioLoader.parse(GOOD_SCENARIO + "effects: [{factor: 10}]");

        ComparisonReport report = new PeerComparison(
                        ScenarioLoader.parse(GOOD_SCENARIO),
                        Map.of("surge", ScenarioLoader.parse(GOOD_SCENARIO + "scripted_nuisance: [{factor: 8}]")),
                        Map.of("0s", Map.of("x10", harmful)),
                        new TrialRunner(1, 200, 10, () -> {}),
                        new TrialRunner(1, 20, 200, () -> {}))
                .runComparison();

        assertThat(report.results())
                .extracting(entry -> entry.name().split(" ", -1)[0])
                .containsOnly("koru", "interval_threshold", "mann_whitney_judge", "mixture_sprt");
        assertThat(report.results().get(0).otherFalseRollbackCounts()).containsEntry("surge", 0);
        assertThat(report.results())
                .as("a rule that compares with history alarms in a surge")
                .anySatisfy(entry -> assertThat(entry.otherFalseRollbackCounts().get("surge"))
                        .isGreaterThan(10));
        assertThat(report.results()).allSatisfy(entry -> {
            assertThat(entry.falseRollbackCount()).isLessThanOrEqualTo(16);
            assertThat(entry.delaysByOnset())
                    .hasEntrySatisfying(
                            "0s",
                            delays -> assertThat(delays.geometricMeanSeconds()).isBetween(2.0, 600.0));
        });
    }
}
