package dev.koru.tools.gate;

import static dev.koru.tools.gate.EvaluateCommand.formatNumber;
import static dev.koru.tools.gate.EvaluateCommand.formatSeconds;

import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.simulator.evaluation.ComponentSummary;
import dev.koru.simulator.evaluation.EvaluationSummary;
import dev.koru.simulator.evaluation.GateTrial;
import dev.koru.simulator.evaluation.HarmChecks;
import dev.koru.simulator.evaluation.TrialResult;
import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioException;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "components",
        description =
                "Measure how often concurrent rollouts blame the wrong component, and compare their excess incidents with those of the harmful rollout alone.")
final class ComponentsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "Scenario file with at least two components.")
    Path file;

    @Mixin
    TrialOptions trials;

    @Mixin
    OutputOptions output;

    @Override
    public Integer call() {
        List<Scenario> scenarios = loadScenarios();
        TrialRunner runner = trials.createRunner(trials.trialCount * scenarios.size(), output);
        List<List<TrialResult>> results = trials.runInPool(() -> runner.runTrials(scenarios, GateTrial::runTrial));
        ComponentSummary summary = ComponentSummary.summarizeTrials(
                file.toString(), results.get(0), results.size() > 1 ? results.get(1) : List.of());
        HarmChecks.requireHarm(scenarios.get(0), summary.concurrent());
        output.printResult(summary, ComponentsCommand::formatSummary);
        return ExitCodes.SUCCESS;
    }

    /** Returns the scenario and, if it has effects, a copy without the other components. */
    private List<Scenario> loadScenarios() {
        Scenario scenario = ScenarioLoader.load(file, trials.overrides);
        HarmChecks.requireReachableStages(file.toString(), scenario);
        if (scenario.listComponents().size() < 2) {
            throw new ScenarioException(
                    file + ": components must have at least 2 elements; use 'koru gate evaluate' for one rollout");
        }
        List<Scenario.Component> affected = ComponentSummary.listAffectedComponents(scenario);
        if (affected.isEmpty()) {
            return List.of(scenario);
        }
        List<String> overrides = new ArrayList<>(trials.overrides);
        overrides.add(affected.stream()
                .map(component -> String.format(
                        Locale.ROOT,
                        "{name: '%s', start: %ds}",
                        component.name(),
                        component.start().toSeconds()))
                .collect(Collectors.joining(", ", "components=[", "]")));
        return List.of(scenario, ScenarioLoader.load(file, overrides));
    }

    private static String formatSummary(ComponentSummary summary) {
        EvaluationSummary concurrent = summary.concurrent();
        String text = String.format(
                Locale.ROOT,
                """
                %s: %d trials
                  False rollbacks by component: %s (95%% upper bound %.2f%% each)
                  Concurrent: %s
                """,
                concurrent.scenario(),
                concurrent.trialCount(),
                summary.falseRollbackCounts().isEmpty() ? "none" : summary.falseRollbackCounts(),
                100 * summary.falseRollbackUpperBound(),
                formatOutcome(concurrent));
        return summary.alone() == null
                ? text
                : text
                        + String.format(
                                Locale.ROOT,
                                """
                          Alone:      %s
                          Ratio of the median excess: %s
                          Trials that rolled back a harmless component: %d (95%% upper bound %.2f%%)
                        """,
                                formatOutcome(summary.alone()),
                                formatNumber("%.2f", summary.excessRatio(), 1),
                                concurrent.wrongComponentCount(),
                                100 * summary.wrongComponentUpperBound());
    }

    private static String formatOutcome(EvaluationSummary summary) {
        String costs = String.format(Locale.ROOT, "%.1f switches per robot", summary.switchesPerRobot());
        return summary.harmedCount() == 0
                ? summary.promotionCount() + " promoted, " + summary.heldCount() + " held; " + costs
                : String.format(
                        Locale.ROOT,
                        "%d of %d escaped; excess incidents: median %s, p90 %s; last revert: median %s; %s",
                        summary.escapeCount(),
                        summary.harmedCount(),
                        formatNumber("%.0f", summary.excessIncidentsP50(), 1),
                        formatNumber("%.0f", summary.excessIncidentsP90(), 1),
                        formatSeconds(summary.revertP50Seconds()),
                        costs);
    }
}
