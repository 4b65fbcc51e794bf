package dev.koru.tools.gate;

import dev.koru.benchmark.peers.ComparisonReport;
import dev.koru.benchmark.peers.PeerComparison;
import dev.koru.cli.common.OutputOptions;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "compare",
        description = "Tune four published decision rules to 1%% false rollbacks and compare them with the gate.")
final class CompareCommand implements Runnable {
    @Parameters(
            index = "0",
            paramLabel = "GOOD_FILE",
            description = "Scenario without effects, on which the rules are tuned.")
    Path goodFile;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "HARMFUL_FILE",
            description = "The same scenario with an effect or drawn harm.")
    List<Path> harmfulFiles;

    @Option(
            names = "--good-trials",
            paramLabel = "N",
            description =
                    "The rules' trials of the good scenario, for tuning and again for measuring (default: ${DEFAULT-VALUE}).")
    int goodTrialCount = 2_000;

    @Option(
            names = "--onset",
            paramLabel = "DURATION",
            split = ",",
            description = "Run each harmful scenario with these onsets of its first effect, as in 0s,1h.")
    List<String> onsets = new ArrayList<>();

    @Option(
            names = "--peer-stages",
            paramLabel = "DURATIONS",
            description =
                    "The rules' schedule, as in 10m,10m,30m,30m (default: evaluation.stage_holds of the good scenario).")
    @Nullable
    String peerStages;

    @Option(
            names = "--other-good",
            paramLabel = "FILE",
            description = "Scenario without effects on which to count the tuned rules' false rollbacks. Repeatable.")
    List<Path> otherGoodFiles = new ArrayList<>();

    @Mixin
    TrialOptions trials;

    @Mixin
    OutputOptions output;

    @Override
    public void run() {
        Map<String, Scenario> goodScenarios = new LinkedHashMap<>();
        Stream.concat(Stream.of(goodFile), otherGoodFiles.stream())
                .forEach(file -> goodScenarios.put(file.toString(), loadScenario(file)));
        Map<String, Scenario> harmfulScenarios = new LinkedHashMap<>();
        for (Path file : harmfulFiles) {
            if (onsets.isEmpty()) {
                harmfulScenarios.put(file.toString(), loadScenario(file));
            }
            onsets.forEach(onset ->
                    harmfulScenarios.put(file + " after " + onset, loadScenario(file, "effects.0.onset=" + onset)));
        }
        Scenario schedule = peerStages == null
                ? loadScenario(goodFile)
                : loadScenario(goodFile, "evaluation.stage_holds=[" + peerStages + "]");
        int totalCount = PeerComparison.countTrials(
                goodScenarios.size(), harmfulScenarios.size(), goodTrialCount, trials.trialCount);
        PeerComparison comparison = new PeerComparison(
                goodScenarios,
                harmfulScenarios,
                schedule.evaluation().stageHolds(),
                goodTrialCount,
                trials.createRunner(totalCount, output));
        output.printResult(trials.runInPool(comparison::runComparison), CompareCommand::formatReport);
    }

    private Scenario loadScenario(Path file, String... overrides) {
        return ScenarioLoader.load(
                file,
                Stream.concat(trials.overrides.stream(), Stream.of(overrides)).toList());
    }

    private static String formatReport(ComparisonReport report) {
        StringBuilder text = new StringBuilder();
        for (ComparisonReport.Entry entry : report.listBestEntries()) {
            text.append(entry.name());
            if (entry.tuningRate() != null) {
                text.append(EvaluateCommand.formatNumber(", tuned to %.2f%%", entry.tuningRate(), 100));
            }
            text.append('\n');
            entry.falseRollbacks()
                    .forEach((name, counts) -> text.append(String.format(
                            Locale.ROOT,
                            "  %d false rollbacks in %d trials of %s%n",
                            counts.rollbackCount(),
                            counts.trialCount(),
                            name)));
            text.append("       misses      delay  excess  gate/this  (pairs)\n");
            entry.harms()
                    .forEach((name, harms) -> text.append(String.format(
                            Locale.ROOT,
                            "  %4d of %3d %10s %7s %10s %8s  %s%n",
                            harms.missCount(),
                            harms.trialCount(),
                            EvaluateCommand.formatSeconds(harms.detectionP50Seconds()),
                            EvaluateCommand.formatNumber("%.0f", harms.excessIncidentsP50(), 1),
                            EvaluateCommand.formatNumber("%.2f", harms.gateExcessRatioP50(), 1),
                            "(" + harms.pairedCount() + ")",
                            name)));
            entry.tunedRules()
                    .forEach(rule -> text.append("  rule: ").append(rule).append('\n'));
        }
        return text.toString();
    }
}
