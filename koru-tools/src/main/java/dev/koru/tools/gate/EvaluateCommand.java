package dev.koru.tools.gate;

import dev.koru.cli.common.OutputOptions;
import dev.koru.simulator.evaluation.EvaluationSummary;
import dev.koru.simulator.evaluation.GateTrial;
import dev.koru.simulator.evaluation.TrialResult;
import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "evaluate", description = "Run scenario files through the production gate in virtual time.")
final class EvaluateCommand implements Runnable {
    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description = "Scenario file. With several, --json prints the results under 'results'.")
    List<Path> files;

    @Mixin
    TrialOptions trials;

    @Mixin
    OutputOptions output;

    @Override
    public void run() {
        List<Scenario> scenarios = files.stream()
                .map(file -> ScenarioLoader.load(file, trials.overrides))
                .toList();
        TrialRunner runner = trials.createRunner(trials.trialCount * files.size(), output);
        output.printProgress("Simulating the fleet's history");
        List<List<TrialResult>> results =
                trials.runInPool(() -> runner.runTrials(scenarios, fleet -> GateTrial::runTrial));
        List<EvaluationSummary> summaries = IntStream.range(0, files.size())
                .mapToObj(index ->
                        EvaluationSummary.summarizeTrials(files.get(index).toString(), results.get(index)))
                .toList();
        output.printResult(
                summaries.size() == 1 ? summaries.get(0) : Map.of("results", summaries),
                result -> summaries.stream().map(EvaluateCommand::formatSummary).collect(Collectors.joining("\n")));
    }

    private static String formatSummary(EvaluationSummary summary) {
        return String.format(
                Locale.ROOT,
                """
                %s: %d trials
                  Rolled back: %d (%d before any harm; 95%% upper bound %.2f%%)
                  Promoted:    %d
                  Held:        %d
                  Onset to alarm: median %s, p95 %s
                  Start to 100%%:  median %s, p95 %s
                  Median time to pass each stage: %s
                  Alarms: %s
                """,
                summary.scenario(),
                summary.trialCount(),
                summary.rollbackCount(),
                summary.falseRollbackCount(),
                100 * summary.rollbackRateUpperBound(),
                summary.promotionCount(),
                summary.heldCount(),
                formatSeconds(summary.detectionP50Seconds()),
                formatSeconds(summary.detectionP95Seconds()),
                formatSeconds(summary.promotionP50Seconds()),
                formatSeconds(summary.promotionP95Seconds()),
                summary.stagePassP50Seconds().stream()
                        .map(EvaluateCommand::formatSeconds)
                        .collect(Collectors.joining(", ")),
                summary.alarmCounts().isEmpty() ? "none" : summary.alarmCounts());
    }

    static String formatSeconds(@Nullable Double seconds) {
        if (seconds == null) {
            return "-";
        }
        return seconds < 600 ? Math.round(seconds) + " s" : String.format(Locale.ROOT, "%.1f min", seconds / 60);
    }
}
