package dev.koru.tools.gate;

import dev.koru.api.ApiException;
import dev.koru.api.csv.HistoryCsv;
import dev.koru.api.csv.InventoryCsv;
import dev.koru.api.json.Yaml;
import dev.koru.api.report.HistoryRow;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.simulator.replay.GateReplay;
import dev.koru.simulator.replay.Recording;
import dev.koru.simulator.replay.ReplayInventory;
import dev.koru.simulator.replay.ReplayPlan;
import dev.koru.simulator.replay.ReplayResult;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "replay", description = "Run the production gate over the recorded reports of one stage.")
final class ReplayCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            description = "Output of 'koru report export': CSV, or JSON Lines if the name ends in .jsonl.")
    Path file;

    @Option(
            names = "--inventory",
            paramLabel = "FILE",
            description = "Inventory CSV (default: inventory.csv beside the reports).")
    @Nullable
    Path inventoryFile;

    @Option(
            names = "--plan",
            paramLabel = "FILE",
            description = "YAML that names the candidate and the stage (default: plan.yaml beside the reports).")
    @Nullable
    Path planFile;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "History CSV, in addition to the reports that precede the stage.")
    @Nullable
    Path historyFile;

    @Mixin
    OutputOptions output;

    private interface CsvReader<T> {
        List<T> readRows(InputStream input) throws IOException;
    }

    @Override
    public Integer call() throws IOException {
        ReplayPlan plan = Yaml.read(planFile == null ? file.resolveSibling("plan.yaml") : planFile, ReplayPlan.class);
        ReplayInventory inventory = new ReplayInventory(readCsv(
                inventoryFile == null ? file.resolveSibling("inventory.csv") : inventoryFile, InventoryCsv::read));
        List<HistoryRow> history = historyFile == null ? List.of() : readCsv(historyFile, HistoryCsv::read);
        ReplayResult result = new GateReplay(plan, inventory, Recording.readFile(file, inventory)).runReplay(history);
        output.printResult(result, ReplayCommand::formatResult);
        return ExitCodes.SUCCESS;
    }

    private static <T> List<T> readCsv(Path csvFile, CsvReader<T> reader) throws IOException {
        try (InputStream input = Files.newInputStream(csvFile)) {
            return reader.readRows(input);
        } catch (ApiException e) {
            throw ApiException.invalid(csvFile + ": " + e.getMessage());
        }
    }

    private static String formatResult(ReplayResult result) {
        String elapsed = EvaluateCommand.formatSeconds(result.decisionSeconds());
        List<String> lines = new ArrayList<>();
        lines.add(
                "Stage started at %s with %d canary cohorts".formatted(result.startTime(), result.canaryCohortCount()));
        lines.add("%d reports, of which %d late; %d duplicates ignored"
                .formatted(result.reportCount(), result.lateReportCount(), result.duplicateReportCount()));
        result.undefinedMetrics()
                .forEach(name -> lines.add("Not judged, because the plan does not define it: " + name));
        lines.add(
                switch (result.outcome()) {
                    case ROLLED_BACK -> "Rolled back after " + elapsed + ": " + result.rollbackScope();
                    case PASSED -> "Passed after " + elapsed;
                    case HELD -> "Held at the end of the recording";
                });
        result.reasons().forEach(reason -> lines.add("  " + reason));
        return String.join("\n", lines);
    }
}
