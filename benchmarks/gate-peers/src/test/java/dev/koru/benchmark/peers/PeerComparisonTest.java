package dev.koru.benchmark.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PeerComparisonTest {
    private static final String FLEET = """
            fleet: {robots: 500}
            history: {duration: 2d}
            rollout: {stages: [{percent: 25}, {percent: 100}]}
            """;
    private static final String HELD_STAGE = FLEET + "evaluation: {last_stage: 1, stage_holds: [1h]}\n";

    private static ComparisonReport comparePeers(
            Map<String, Scenario> goodScenarios, String harmfulScenario, Duration... stageDurations) {
        return new PeerComparison(
                        new TreeMap<>(goodScenarios),
                        Map.of("harm", ScenarioLoader.parse(harmfulScenario)),
                        List.of(stageDurations),
                        200,
                        new TrialRunner(1, 20, 20, () -> {}))
                .runComparison();
    }

    @Test
    void tunedPeersDetectHarmAndRarelyAlarmOnNewGoodTrials() {
        ComparisonReport report = comparePeers(
                Map.of(
                        "good", ScenarioLoader.parse(HELD_STAGE),
                        "surge", ScenarioLoader.parse(HELD_STAGE + "scripted_nuisance: [{factor: 8}]")),
                HELD_STAGE + "effects: [{factor: 10}]",
                Duration.ofHours(1));

        assertThat(report.listBestEntries())
                .extracting(ComparisonReport.Entry::name)
                .containsOnly(
                        "koru", "interval_threshold", "mann_whitney_judge", "mixture_sprt", "page_cusum", "combined");
        assertThat(report.results().get(0).falseRollbacks())
                .containsEntry("surge", new ComparisonReport.FalseRollbacks(20, 0));
        assertThat(report.results())
                .as("a rule that compares with history alarms in a surge")
                .anySatisfy(entry -> assertThat(entry.falseRollbacks())
                        .hasEntrySatisfying(
                                "surge",
                                counts -> assertThat(counts.rollbackCount()).isGreaterThan(10)));
        assertThat(report.results())
                .allSatisfy(entry -> assertThat(entry.computeFalseRate()).isLessThanOrEqualTo(0.08));
        assertThat(report.listBestEntries())
                .allSatisfy(entry -> assertThat(entry.harms())
                        .hasEntrySatisfying(
                                "all",
                                harms -> assertThat(harms.detectionP50Seconds()).isBetween(2.0, 600.0)));
    }

    @Test
    void peersMissHarmThatStartsAfterTheirSchedule() {
        ComparisonReport report = comparePeers(
                Map.of("good", ScenarioLoader.parse(FLEET)),
                FLEET + "evaluation: {watch_duration: 6h}\neffects: [{factor: 10, stage: 2, onset: 1h}]",
                Duration.ofMinutes(10),
                Duration.ofMinutes(10));

        assertThat(report.results())
                .allSatisfy(entry -> assertThat(entry.harms())
                        .hasEntrySatisfying(
                                "all",
                                harms -> assertThat(harms.missCount())
                                        .isEqualTo(entry.name().equals("koru") ? 0 : 20)));
    }
}
