package dev.koru.tools.gate;

import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.simulator.evaluation.EvaluationSummary;
import dev.koru.simulator.evaluation.GateTrial;
import dev.koru.simulator.evaluation.HarmChecks;
import dev.koru.simulator.evaluation.TrialResult;
import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.evaluation.TrialSetup;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "evaluate", description = "Run scenario files through the production gate in virtual time.")
final class EvaluateCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description = "Scenario file. With several, --json prints the results under 'results'.")
    List<Path> files;

    @Mixin
    TrialOptions trials;

    @Mixin
    OutputOptions output;

    @Option(
            names = "--decision-log",
            paramLabel = "FILE",
            description = "Write each trial's effects, probes, rollbacks and holds to this text file.")
    @Nullable
    Path decisionLogFile;

    @Override
    public Integer call() throws IOException {
        List<Scenario> scenarios = files.stream().map(this::loadScenario).toList();
        TrialRunner runner = trials.createRunner(trials.trialCount * files.size(), output);
        output.printProgress("Simulating the fleet's history");
        List<List<TrialResult>> results;
        try (PrintWriter log = new PrintWriter(
                decisionLogFile == null ? Writer.nullWriter() : Files.newBufferedWriter(decisionLogFile))) {
            results = trials.runInPool(() -> runner.runTrials(scenarios, setup -> runTrial(setup, log)));
            if (log.checkError()) {
                throw new IOException("cannot write --decision-log " + decisionLogFile);
            }
        }
        List<EvaluationSummary> summaries = new ArrayList<>();
        for (int index = 0; index < files.size(); index++) {
            summaries.add(EvaluationSummary.summarizeTrials(files.get(index).toString(), results.get(index)));
            HarmChecks.requireHarm(scenarios.get(index), summaries.get(index));
        }
        output.printResult(
                summaries.size() == 1 ? summaries.get(0) : Map.of("results", summaries),
                result -> summaries.stream().map(EvaluateCommand::formatSummary).collect(Collectors.joining("\n")));
        return ExitCodes.SUCCESS;
    }

    private Scenario loadScenario(Path file) {
        Scenario scenario = ScenarioLoader.load(file, trials.overrides);
        HarmChecks.requireReachableStages(file.toString(), scenario);
        return scenario;
    }

    private static TrialResult runTrial(TrialSetup setup, PrintWriter log) {
        GateTrial trial = GateTrial.startTrial(setup);
        TrialResult result = trial.finishTrial();
        log.printf(
                "Trial %016x: %s%n%s%n",
                setup.model().getRunSeed(),
                setup.model().getScenario().description().strip(),
                trial.getDecisionLog());
        return result;
    }

    private static String formatSummary(EvaluationSummary summary) {
        return String.format(
                Locale.ROOT,
                """
                %s: %d trials
                  Rolled back: %d (%d without harm; 95%% upper bound %.2f%%)
                  Promoted:    %d
                  Held:        %d
                  Escaped:     %d of %d with harm
                  Onset to alarm: median %s, p95 %s
                  Onset to halved exposure: median %s
                  Onset to the last revert: median %s, p95 %s
                  Excess incidents: median %s, p90 %s, mean %s
                  Start to 100%%:  median %s, p95 %s
                  Median time to pass each stage: %s
                  Per trial: %.1f switches per robot, %.1f pages, %.3f%% of robots left on the old model
                  Time on the old model in the watch: %s
                  Alarms: %s
                  Rollbacks by component: %s; of a harmless one beside a harmful one: %d
                """,
                summary.scenario(),
                summary.trialCount(),
                summary.rollbackCount(),
                summary.falseRollbackCount(),
                100 * summary.rollbackRateUpperBound(),
                summary.promotionCount(),
                summary.heldCount(),
                summary.escapeCount(),
                summary.harmedCount(),
                formatSeconds(summary.detectionP50Seconds()),
                formatSeconds(summary.detectionP95Seconds()),
                formatSeconds(summary.exposureCutP50Seconds()),
                formatSeconds(summary.revertP50Seconds()),
                formatSeconds(summary.revertP95Seconds()),
                formatNumber("%.0f", summary.excessIncidentsP50(), 1),
                formatNumber("%.0f", summary.excessIncidentsP90(), 1),
                formatNumber("%.0f", summary.excessIncidentsMean(), 1),
                formatSeconds(summary.promotionP50Seconds()),
                formatSeconds(summary.promotionP95Seconds()),
                summary.stagePassP50Seconds().stream()
                        .map(EvaluateCommand::formatSeconds)
                        .collect(Collectors.joining(", ")),
                summary.switchesPerRobot(),
                summary.pagesPerTrial(),
                100 * summary.leftOnOldModelFraction(),
                formatNumber("%.2f%%", summary.probeTimeFraction(), 100),
                summary.alarmCounts().isEmpty() ? "none" : summary.alarmCounts(),
                summary.componentRollbackCounts().isEmpty() ? "none" : summary.componentRollbackCounts(),
                summary.wrongComponentCount());
    }

    static String formatNumber(String format, @Nullable Double value, double scale) {
        return value == null ? "-" : String.format(Locale.ROOT, format, value * scale);
    }

    static String formatSeconds(@Nullable Double seconds) {
        if (seconds == null) {
            return "-";
        }
        return seconds < 600 ? Math.round(seconds) + " s" : String.format(Locale.ROOT, "%.1f min", seconds / 60);
    }
}
