package dev.koru.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.rollout.StageSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ScenarioLoaderTest {
    @TempDir
    Path directory;

    static List<Path> listBundledScenarios() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("../scenarios"))) {
            return files.filter(file -> file.toString().endsWith(".yaml")).toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listBundledScenarios")
    void loadsBundledScenario(Path file) {
        assertThat(ScenarioLoader.load(file).description()).isNotBlank();
    }

    @Test
    void fillsInDefaultsOfSectionsAndListElements() {
        Scenario scenario = ScenarioLoader.parse("""
                rates: {by_metric: {pick_failure: 20}}
                nuisance: {drift: {cohort_sigma: 0.2}}
                history:
                effects: [{factor: 3, onset: 1.5m}]
                """);

        assertThat(scenario.nuisance().drift()).isEqualTo(new Nuisance.Drift(0.2, 0.05, 0.05));
        assertThat(scenario.createMetricTable()
                        .getMetric(MetricTable.PICK_FAILURE)
                        .perRobotHour())
                .isEqualTo(20);
        assertThat(scenario.history().duration()).hasDays(7);
        assertThat(scenario.effects().get(0).metrics()).containsExactly("takeover");
        assertThat(scenario.effects().get(0).onset()).hasSeconds(90);
        assertThat(scenario.scriptedNuisance()).isEmpty();
        assertThat(scenario.rollout().stages()).isEqualTo(StageSpec.DEFAULT_STAGES);
    }

    @Test
    void appliesBaseFileThenFileThenOverrides() throws IOException {
        Files.writeString(directory.resolve("base.yaml"), "fleet: {robots: 500, sites: 4}\neffects: [{factor: 2}]");
        Path file =
                Files.writeString(directory.resolve("derived.yaml"), "\uFEFFextends: base.yaml\r\nfleet: {sites: 5}");

        Scenario scenario = ScenarioLoader.load(file, List.of("effects.0.factor=7", "rates.per_robot_hour=6"));

        assertThat(scenario.fleet().robots()).isEqualTo(500);
        assertThat(scenario.fleet().sites()).isEqualTo(5);
        assertThat(scenario.effects().get(0).factor()).isEqualTo(7);
        assertThat(scenario.rates().perRobotHour()).isEqualTo(6);
    }

    @Test
    void rejectsCyclicExtends() throws IOException {
        Path file = Files.writeString(directory.resolve("cycle.yaml"), "extends: cycle.yaml");

        assertThatThrownBy(() -> ScenarioLoader.load(file)).hasMessageContaining("extends is cyclic");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            fleet: {robot: 5}                  | fleet.robot: unknown field
            fleet: {robots: 0}                 | robots must be between 1 and 2000000, but is 0
            fleet: {robots: 5, cohorts: 6}     | cohorts must be between 1 and 5
            history: {duration: 7}             | history.duration: expected a duration with a unit
            effects: [{scope: aisle}]          | effects[0].scope: expected one of fleet, site
            rates: {task_factors: {weld: 2}}   | is not in fleet.tasks
            rollout: {stages: [{percent: 10}]} | the last stage must have percent 100
            effects: [{factor: 3, stage: 9}]   | effects[0].stage is 9, but the rollout has 4 stages
            effects: [{robot_fraction: 0}]     | robot_fraction must be above 0
            effects: [{kind: crash, factor: 9}] | effects[0].factor has no effect with kind crash
            effects: [{mean_interval: 1m}]     | effects[0].mean_interval has no effect with kind rate
            effects: [{metrics: [collision]}]  | effects[0].metrics: expected one of takeover
            metrics: [{name: stuck}]           | is already in use
            {rates: {per_robot_hour: 0}, effects: [{factor: 3}]} | effects[0] cannot occur
            evaluation: {last_stage: 1, watch_duration: 1h} | watch_duration has no effect
            - fleet                            | expected a YAML mapping
            """)
    void namesTheCauseOfAnInvalidScenario(String yaml, String expectedMessage) {
        assertThatThrownBy(() -> ScenarioLoader.parse(yaml))
                .isInstanceOf(ScenarioException.class)
                .hasMessageContaining(expectedMessage);
    }
}
