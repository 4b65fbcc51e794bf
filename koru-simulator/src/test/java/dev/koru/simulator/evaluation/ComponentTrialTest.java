package dev.koru.simulator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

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
    void unknownComponentIsRefused() {
        assertThatThrownBy(() -> runTrial("effects: [{component: gripping, factor: 10}]"))
                .hasMessageContaining(
                        "effects[0] names the component 'gripping', but components has [perception, grasping]");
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
