package dev.koru.simulator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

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
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void harmlessComponentOutlastsTwoHarmfulOnes() {
        List<TrialResult> results = runTwoHarmfulComponents("added_per_hour: 1200");

        assertAll(() -> assertThat(results).noneMatch(TrialResult::wrongComponent));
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
        Scenario scenario = ScenarioLoader.load(Path.of("../scenarios/gate/components/small-fleet.yaml"), overrides);
        return new TrialRunner(1, 40, 1, () -> {})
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
