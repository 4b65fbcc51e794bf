package dev.koru.simulator.evaluation;

import dev.koru.simulator.scenario.Disturbance;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioException;

/** Rejects scenarios whose harm does not occur in trials, because their results would be those of a good model. */
public final class HarmChecks {
    private HarmChecks() {}

    public static void requireReachableStages(String scenarioName, Scenario scenario) {
        for (int index = 0; index < scenario.effects().size(); index++) {
            Disturbance effect = scenario.effects().get(index);
            if (effect.stage() > scenario.countEvaluatedStages()) {
                throw new ScenarioException("%s: effects[%d].stage is %d, but evaluation.last_stage is %d"
                        .formatted(scenarioName, index, effect.stage(), scenario.countEvaluatedStages()));
            }
        }
    }

    /** Trials that the gate ended early, by a rollback or a hold, do not show a fault of the scenario. */
    public static void requireHarm(Scenario scenario, EvaluationSummary summary) {
        if (summary.harmedCount() == 0
                && summary.promotionCount() > 0
                && scenario.effects().stream().anyMatch(scenario::isHarmful)) {
            throw new ScenarioException(summary.scenario()
                    + ": the effects harmed no robot in any trial. Either they select no robots, or their onset is after"
                    + " the end of the trial; evaluation.stage_holds and evaluation.watch_duration lengthen a trial");
        }
    }
}
