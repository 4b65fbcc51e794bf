package dev.koru.benchmark.peers;

import static dev.koru.simulator.evaluation.SampleStatistics.computeQuantile;

import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.scenario.Disturbance;
import java.util.List;
import java.util.Locale;

/** The outcomes of the gate and of one peer for the same fleet and harm. */
record HarmfulTrial(Outcome gate, Outcome peer) {

    /** Returns the names of the groups that the drawn harm of {@code model} belongs to. */
    static List<String> listDrawnGroups(FleetModel model) {
        return model.drawHarm()
                .map(harm -> List.of(
                        "scope " + harm.scope().name().toLowerCase(Locale.ROOT),
                        "onset " + describeOnset(harm, model.getScenario().countEvaluatedStages())))
                .orElse(List.of());
    }

    static ComparisonReport.Harms summarizeTrials(List<HarmfulTrial> trials) {
        List<Outcome> outcomes = trials.stream().map(HarmfulTrial::peer).toList();
        List<HarmfulTrial> pairs = trials.stream()
                .filter(trial -> !trial.gate().isMiss() && !trial.peer().isMiss())
                .toList();
        return new ComparisonReport.Harms(
                trials.size(),
                (int) outcomes.stream().filter(Outcome::isMiss).count(),
                computeQuantile(outcomes, Outcome::delaySeconds, 0.5),
                computeQuantile(outcomes, Outcome::excessIncidents, 0.5),
                pairs.size(),
                computeQuantile(
                        pairs,
                        trial -> trial.gate().excessIncidents() / trial.peer().excessIncidents(),
                        0.5));
    }

    private static String describeOnset(Disturbance harm, int stageCount) {
        if (harm.stage() == stageCount) {
            return harm.onset().isZero() ? "at the last stage" : "in the watch";
        }
        return harm.stage() == 1 && harm.onset().isZero() ? "at the start" : "during a stage";
    }
}
