package dev.koru.simulator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.gate.offline.OfflineGate;
import dev.koru.gate.state.ConcurrentRollouts;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComponentTrialTest {
    private static final String FLEET = """
            fleet: {robots: 600, sites: 12}
            history: {duration: 1d}
            nuisance: {enabled: false}
            rollout: {stages: [{percent: 50}, {percent: 100}]}
            evaluation: {stage_timeout: 2h}
            components: [{name: perception}, {name: grasping, start: 5m}]
            """;

    @Test
    void effectFollowsOnlyTheCandidateOfItsComponent() {
        TrialResult result = runTrial("effects: [{component: grasping, kind: crash}]");

        assertThat(result.rollbacks())
                .extracting(TrialResult.Rollback::component)
                .containsOnly("grasping");
        assertThat(result.hasFalseRollback()).isFalse();
        assertThat(result.wrongComponent()).isFalse();
        assertThat(result.harm().escaped()).isFalse();
    }

    @Test
    void jointEffectNeedsBothCandidates() {
        String joint = "effects: [{component: perception, with_component: grasping, factor: 100}]";
        GateTrial trial = runFirstTrial(joint, GateTrial::startTrial);
        TrialResult result = trial.finishTrial();

        assertThat(result.harm().escaped()).isFalse();
        assertThat(result.wrongComponent()).isFalse();
        assertThat(trial.getDecisionLog().lines().filter(line -> line.contains("rollback")))
                .isNotEmpty()
                .allMatch(line ->
                        Integer.parseInt(line.substring(0, line.indexOf(" s")).strip()) > 300);
    }

    @Test
    void harmlessComponentsOutlastTheGrossHarmOfAnother() {
        List<TrialResult> results = runSmallFleet(List.of());

        assertThat(results).noneMatch(TrialResult::wrongComponent);
        assertThat(results.stream().flatMap(result -> result.rollbacks().stream()))
                .extracting(TrialResult.Rollback::component)
                .hasSize(results.size())
                .containsOnly("grasping");
    }

    @Test
    void rollbackOfOneComponentDoesNotExcuseLaterHarmOfAnother() {
        assertBothAreRolledBack(runTwoHarmfulComponents("added_per_hour: 3600, onset: 15s"));
    }

    @Test
    void simultaneouslyHarmfulComponentsAreRolledBack() {
        assertBothAreRolledBack(runTwoHarmfulComponents("added_per_hour: 1200"));
    }

    @Test
    void harmlessComponentOutlastsTwoHarmfulOnes() {
        List<TrialResult> results = runTwoHarmfulComponents("added_per_hour: 1200");

        assertThat(results).noneMatch(TrialResult::wrongComponent);
    }

    @ParameterizedTest
    @ValueSource(strings = {"added_per_hour: 3600", "kind: freeze"})
    void onlyTheHarmfulOneOfThreeWatchedModelsIsRolledBack(String effect) {
        List<TrialResult> results = runScenario(
                "watch-flood",
                5,
                List.of(
                        "evaluation.watch_duration=1h",
                        "effects=[{component: grasping, stage: 2, onset: 10m, " + effect + "}]"));

        assertThat(results)
                .allSatisfy(result -> assertThat(result.rollbacks())
                        .extracting(TrialResult.Rollback::component)
                        .containsOnly("grasping"));
    }

    @Test
    void drawnHarmIsTheSameWithoutTheOtherComponents() {
        String scenario = """
                fleet: {robots: 100, sites: 4}
                history: {duration: 0s}
                rollout: {allow_unwatched: true, stages: [{percent: 100}]}
                evaluation: {warm_up: 1m, drawn_harm: {min_factor: 3, max_factor: 10}}
                """;
        TrialRunner runner = new TrialRunner(1, 6, 6, () -> {});
        List<List<List<String>>> effects = runner.runTrials(
                List.of(
                        ScenarioLoader.parse(scenario),
                        ScenarioLoader.parse(scenario + "components: [{name: a}, {name: b}, {name: c}]")),
                setup -> GateTrial.startTrial(setup)
                        .getDecisionLog()
                        .lines()
                        .filter(line -> line.contains("effect "))
                        .map(line -> line.substring(line.indexOf("effect ")))
                        .toList());

        assertThat(effects.get(1)).noneMatch(List::isEmpty).isEqualTo(effects.get(0));
    }

    @Test
    void narrowFirstStagesAvoidEachOther() {
        FleetModel model = FleetModel.create(ScenarioLoader.parse("""
                fleet: {robots: 320, sites: 8, cohorts: 40}
                rollout: {allow_unwatched: true, stages: [{percent: 5}, {percent: 100}]}
                """), 1);
        ConcurrentRollouts rollouts = new ConcurrentRollouts();
        List<Integer> canaryIds = new ArrayList<>();
        for (String component : List.of("perception", "grasping", "navigation")) {
            OfflineGate gate = GateInputs.createGate(model, 0);
            gate.joinRollouts(rollouts, component);
            // With one seed, independent draws would be equal.
            canaryIds.addAll(
                    gate.start(GateInputs.createSpec(model), 1).getAdvance().getAddedCohortIdsList());
        }

        assertThat(canaryIds).hasSize(6).doesNotHaveDuplicates();
    }

    @Test
    void unknownComponentIsRefused() {
        assertThatThrownBy(() -> runTrial("effects: [{component: gripping, factor: 10}]"))
                .hasMessageContaining(
                        "effects[0] names the component 'gripping', but components has [perception, grasping]");
    }

    private static void assertBothAreRolledBack(List<TrialResult> results) {
        assertThat(results)
                .allSatisfy(result -> assertThat(result.rollbacks())
                        .extracting(TrialResult.Rollback::component)
                        .contains("grasping", "navigation"));
    }

    private static List<TrialResult> runTwoHarmfulComponents(String navigationEffect) {
        return runSmallFleet(List.of(
                "evaluation.stage_timeout=1h",
                "effects=[{component: grasping, added_per_hour: 3600}, {component: navigation, " + navigationEffect
                        + "}]"));
    }

    private static List<TrialResult> runSmallFleet(List<String> overrides) {
        return runScenario("small-fleet", 40, overrides);
    }

    private static List<TrialResult> runScenario(String name, int trialCount, List<String> overrides) {
        Scenario scenario = ScenarioLoader.load(Path.of("../scenarios/gate/components/" + name + ".yaml"), overrides);
        return new TrialRunner(1, trialCount, 1, () -> {})
                .runTrials(List.of(scenario), GateTrial::runTrial)
                .get(0);
    }

    private static TrialResult runTrial(String effects) {
        return runFirstTrial(effects, GateTrial::runTrial);
    }

    private static <T> T runFirstTrial(String effects, Function<TrialSetup, T> trial) {
        Scenario scenario = ScenarioLoader.parse(FLEET + effects);
        return new TrialRunner(1, 1, 1, () -> {})
                .runTrials(List.of(scenario), trial)
                .get(0)
                .get(0);
    }
}
