package dev.koru.tools.gate;

import dev.koru.benchmark.peers.ComparisonReport;
import dev.koru.benchmark.peers.PeerComparison;
import dev.koru.cli.common.OutputOptions;
import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "compare",
        description =
                "Tune three published decision rules to 1%% false rollbacks and compare their delays with the gate's.")
final class CompareCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "GOOD_FILE", description = "Scenario without effects that holds stage 1.")
    Path goodFile;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "HARMFUL_FILE",
            description = "The same scenario with an effect.")
    List<Path> harmfulFiles;

    @Option(
            names = "--good-trials",
            paramLabel = "N",
            description =
                    "Trials of the good scenario, for tuning and again for measuring (default: ${DEFAULT-VALUE}).")
    int goodTrialCount = 2_000;

    @Option(
            names = "--onset",
            paramLabel = "DURATION",
            split = ",",
            defaultValue = "0s",
            description = "Onsets of each harmful scenario's first effect, as in 0s,1h (default: ${DEFAULT-VALUE}).")
    List<String> onsets;

    @Option(
            names = "--other-good",
            paramLabel = "FILE",
            description =
                    "Scenario without effects on which to count the tuned rules' false rollbacks in stage 1. Repeatable.")
    List<Path> otherGoodFiles = new ArrayList<>();

    @Mixin
    TrialOptions trials;

    @Mixin
    OutputOptions output;

    @Override
    public void run() {
        Map<String, Map<String, Scenario>> harmfulScenarios = new LinkedHashMap<>();
        onsets.forEach(onset -> harmfulScenarios.put(onset, loadScenarios(harmfulFiles, "effects.0.onset=" + onset)));
        TrialRunner runner = trials.createRunner(
                2 * goodTrialCount
                        + trials.trialCount * (2 * onsets.size() * harmfulFiles.size() + otherGoodFiles.size()),
                output);
        TrialRunner goodRunner =
                new TrialRunner(runner.seed(), goodTrialCount, runner.trialsPerFleet(), runner.progress());
        PeerComparison comparison = new PeerComparison(
                ScenarioLoader.load(goodFile, trials.overrides),
                loadScenarios(otherGoodFiles, "evaluation.last_stage=1"),
                harmfulScenarios,
                goodRunner,
                runner);
        output.printResult(trials.runInPool(comparison::runComparison), CompareCommand::formatReport);
    }

    private Map<String, Scenario> loadScenarios(List<Path> files, String override) {
        List<String> overrides = new ArrayList<>(trials.overrides);
        overrides.add(override);
        Map<String, Scenario> scenarios = new LinkedHashMap<>();
        files.forEach(file -> scenarios.put(file.toString(), ScenarioLoader.load(file, overrides)));
        return scenarios;
    }

    private static String formatReport(ComparisonReport report) {
        StringBuilder text = new StringBuilder();
        for (ComparisonReport.Entry entry : report.results()) {
            text.append(String.format(
                    Locale.ROOT,
                    "%s: %d false rollbacks in %d trials%n",
                    entry.name(),
                    entry.falseRollbackCount(),
                    report.goodTrialCount()));
            entry.otherFalseRollbackCounts()
                    .forEach((name, count) -> text.append(String.format(
                            Locale.ROOT,
                            "  %s: %d false rollbacks in %d trials%n",
                            name,
                            count,
                            report.harmfulTrialCount())));
            entry.delaysByOnset().forEach((onset, delays) -> {
                text.append(String.format(
                        Locale.ROOT,
                        "  onset %s: geometric mean of median delays %s (x%s)%n",
                        onset,
                        EvaluateCommand.formatSeconds(delays.geometricMeanSeconds()),
                        EvaluateCommand.formatNumber("%.2f", delays.delayRatio(), 1)));
                delays.detectionP50Seconds()
                        .forEach((name, seconds) -> text.append(String.format(
                                "  %11s  %6s excess incidents  %4d misses  %s%n",
                                EvaluateCommand.formatSeconds(seconds),
                                EvaluateCommand.formatNumber(
                                        "%.0f", delays.excessIncidentsP50().get(name), 1),
                                delays.missCounts().get(name),
                                name)));
            });
            entry.tunedRules()
                    .forEach(rule -> text.append("  rule: ").append(rule).append('\n'));
        }
        return text.toString();
    }
}
