package dev.koru.simulator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GateTrialTest {
    private static final String SMALL_FLEET = """
            fleet: {robots: 1500}
            rates: {per_robot_hour: 2}
            history: {duration: 2d}
            rollout: {stages: [{percent: 25}, {percent: 100, min_soak_seconds: 120}]}
            """;

    private static EvaluationSummary evaluateScenario(String yaml, long seed) {
        List<TrialResult> results = new TrialRunner(seed, 6, 6, () -> {})
                .runTrials(List.of(ScenarioLoader.parse(SMALL_FLEET + yaml)), GateTrial::runTrial)
                .get(0);
        return EvaluationSummary.summarizeTrials("test", results);
    }

    @Test
    void promotesAGoodModel() {
        EvaluationSummary summary = evaluateScenario("", 1);

        assertThat(summary.promotionCount()).isEqualTo(6);
        assertThat(summary.promotionP50Seconds())
                .isPositive()
                .isEqualTo(summary.stagePassP50Seconds().get(0));
        assertThat(summary.detectionP50Seconds()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"monitored", "imported"})
    void measuresDetectionFromTheOnsetOfHarm(String historySource) {
        EvaluationSummary summary = evaluateScenario(
                "effects: [{factor: 10, onset: 1h}]\nevaluation: {stage_holds: [2h], history_source: " + historySource
                        + "}",
                1);

        assertThat(summary.rollbackCount()).isEqualTo(6);
        assertThat(summary.falseRollbackCount()).isZero();
        assertThat(summary.detectionP95Seconds()).isBetween(1.0, 120.0);
    }

    @ParameterizedTest
    @CsvSource({"freeze, silence", "crash, crash"})
    void attributesAFailureToItsMetric(String kind, String expectedMetric) {
        EvaluationSummary summary = evaluateScenario("effects: [{kind: " + kind + "}]", 1);

        assertThat(summary.rollbackCount()).isEqualTo(6);
        assertThat(summary.alarmCounts().keySet()).allMatch(alarm -> alarm.endsWith(expectedMetric));
    }

    @Test
    void appliesAnEffectOfAnEarlierStageAtSitesThatGetCanariesLater() {
        Scenario scenario = ScenarioLoader.parse("""
                fleet: {robots: 3000}
                history: {duration: 2d}
                rollout: {stages: [{percent: 1}, {percent: 50}, {percent: 100}]}
                effects: [{factor: 10, onset: 1m}]
                evaluation: {stage_holds: [30s], canary_sites_only: true}
                """);

        List<TrialResult> results = new TrialRunner(1, 4, 4, () -> {})
                .runTrials(List.of(scenario), GateTrial::runTrial)
                .get(0);

        assertThat(results)
                .allSatisfy(result -> assertThat(
                                Objects.requireNonNull(result.harm()).detectionSeconds())
                        .isBetween(1.0, 60.0));
    }

    @Test
    void startsNoProbeThatDelaysTheRateRuleInASwap() {
        Scenario scenario = ScenarioLoader.parse("""
                fleet: {robots: 600}
                rates: {per_robot_hour: 5}
                history: {duration: 6h}
                rollout: {stages: [{percent: 25}, {percent: 100}]}
                effects: [{factor: 10, onset: 1h}]
                evaluation: {stage_holds: [2h]}
                """);

        List<TrialResult> results = new TrialRunner(1, 60, 20, () -> {})
                .runTrials(List.of(scenario), GateTrial::runTrial)
                .get(0);

        assertThat(results)
                .map(result -> Objects.requireNonNull(result.harm()).detectionSeconds())
                .allMatch(seconds -> seconds < 90);
    }

    @Test
    void keepsAGoodModelWhenOneTaskSurgesOnBothModels() {
        Scenario scenario = ScenarioLoader.parse("""
                fleet: {robots: 1500, sites: 30, hardware_revisions: [rev-a], tasks: [a, b, c, d, e, f]}
                history: {duration: 1d}
                scripted_nuisance: [{factor: 8, scope: task, onset: 2m}]
                evaluation: {stage_holds: [20m], last_stage: 1}
                """);

        List<TrialResult> results = new TrialRunner(1, 80, 20, () -> {})
                .runTrials(List.of(scenario), GateTrial::runTrial)
                .get(0);

        assertThat(EvaluationSummary.summarizeTrials("test", results).falseRollbackCount())
                .isZero();
    }

    @Test
    void revertsHarmThatStartsAfterThePromotion() {
        EvaluationSummary summary =
                evaluateScenario("effects: [{factor: 10, stage: 2, onset: 1h}]\nevaluation: {watch_duration: 6h}", 1);

        assertThat(summary.promotionCount()).isEqualTo(6);
        assertThat(summary.rollbackCount()).isEqualTo(6);
        assertThat(summary.escapeCount()).isZero();
        assertThat(summary.exposureCutP50Seconds()).isPositive().isLessThanOrEqualTo(summary.revertP50Seconds());
        assertThat(summary.revertP50Seconds()).isBetween(summary.detectionP50Seconds(), 600.0);
        assertThat(summary.excessIncidentsP50()).isPositive();
        assertThat(summary.excessIncidentsP90()).isGreaterThanOrEqualTo(summary.excessIncidentsP50());
        assertThat(summary.excessIncidentsMean()).isPositive();
    }

    @Test
    void includesTheSwitchTimeInTheRevert() {
        EvaluationSummary summary = evaluateScenario(
                "effects: [{factor: 10}]\nevaluation: {field: {min_switch_time: 40s, max_switch_time: 40s}}", 1);

        assertThat(summary.revertP50Seconds()).isEqualTo(Objects.requireNonNull(summary.detectionP50Seconds()) + 40);
    }

    @Test
    void keepsAGoodModelWhoseControlsAreTakenWhileOneTaskHasLessDemand() {
        Scenario scenario = ScenarioLoader.parse("""
                fleet: {robots: 10000}
                history: {duration: 1h}
                rollout: {stages: [{percent: 25}, {percent: 100}]}
                scripted_nuisance:
                  - {kind: exclusion, drawn_from: controls, onset: 10s}
                  - {metrics: [throughput], factor: 0.8, scope: task}
                evaluation: {stage_timeout: 5m}
                """);

        assertThat(new TrialRunner(1, 4, 4, () -> {})
                        .runTrials(List.of(scenario), GateTrial::runTrial)
                        .get(0))
                .noneMatch(TrialResult::hasFalseRollback);
    }

    @Test
    void countsHeldHarmAsAnEscapeWithoutADelay() {
        EvaluationSummary summary = evaluateScenario("effects: [{factor: 1.1}]\nevaluation: {stage_timeout: 30s}", 1);

        assertThat(summary.escapeCount()).isEqualTo(6);
        assertThat(summary.revertP50Seconds()).isNull();
    }

    @Test
    void rejectsAnOnsetAfterTheEndOfEveryTrial() {
        String yaml = "effects: [{factor: 10, stage: 2, onset: 1d}]";
        EvaluationSummary summary = evaluateScenario(yaml, 1);

        assertThatThrownBy(() -> HarmChecks.requireHarm(ScenarioLoader.parse(SMALL_FLEET + yaml), summary))
                .hasMessageContaining("harmed no robot");
    }

    @Test
    void holdsAStageThatTimesOut() {
        assertThat(evaluateScenario("evaluation: {stage_timeout: 30s}", 1).heldCount())
                .isEqualTo(6);
    }

    @Test
    void countsNoStageAsPassedWhenTheGateDrawsItAgain() {
        String yaml = """
                fleet: {robots: 300}
                history: {duration: 1d}
                scripted_nuisance: [{kind: shutdown, scope: cohort}]
                evaluation: {last_stage: 1, stage_timeout: 3d}
                """;

        GateTrial trial = new TrialRunner(1, 1, 1, () -> {})
                .runTrials(List.of(ScenarioLoader.parse(yaml)), GateTrial::startTrial)
                .get(0)
                .get(0);
        List<Double> passSeconds = trial.finishTrial().passSeconds();

        List<Double> drawSeconds = trial.getDecisionLog()
                .lines()
                .filter(line -> line.contains("stage 1 adds"))
                .map(line -> Double.valueOf(line.substring(0, line.indexOf(" s "))))
                .toList();
        assertThat(drawSeconds).hasSizeGreaterThan(1);
        assertThat(passSeconds).hasSize(1).allMatch(seconds -> seconds > drawSeconds.get(drawSeconds.size() - 1));
    }

    @Test
    void dependsOnlyOnTheSeed() {
        String yaml = "effects: [{factor: 2}]";

        assertThat(evaluateScenario(yaml, 1))
                .isEqualTo(evaluateScenario(yaml, 1))
                .isNotEqualTo(evaluateScenario(yaml, 2));
    }
}
