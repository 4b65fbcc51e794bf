package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.json.Yaml;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.DownloadText;
import dev.koru.cli.common.FleetNames;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "plan", description = "Show the stages, coverage and expected sensitivity of a spec. Changes nothing.")
final class PlanCommand extends ApiCommand {
    @Parameters(paramLabel = "FILE", description = "Rollout spec in YAML.")
    Path file;

    @Override
    protected void execute(KoruClient client) throws IOException {
        output.printResult(
                client.rollouts().planRollout(Yaml.readRequest(file, RolloutSpec.class)),
                plan -> formatPlan(plan, new FleetNames(client)));
    }

    private static String formatDetections(RolloutPlan plan) {
        Map<String, Map<Integer, String>> delaysByEffect = new LinkedHashMap<>();
        TextTable<Map.Entry<String, Map<Integer, String>>> table = new TextTable<>();
        table.addColumn("RATE", Map.Entry::getKey);
        for (RolloutPlan.PlannedStage stage : plan.stages()) {
            table.addColumn("STAGE " + stage.stage(), row -> row.getValue().get(stage.stage()));
            for (RolloutPlan.Detection detection : stage.detections()) {
                String scope = (detection.scope() == Evidence.Scope.FLEET ? "the " : "one ")
                        + TextFormats.formatValue(detection.scope());
                delaysByEffect
                        .computeIfAbsent(
                                TextFormats.formatNumber("x%.1f in ", detection.rateRatio()) + scope,
                                effect -> new HashMap<>())
                        .put(
                                stage.stage(),
                                detection.expectedDelaySeconds() == null
                                        ? "undetectable"
                                        : TextFormats.formatSeconds(detection.expectedDelaySeconds()));
            }
        }
        return delaysByEffect.isEmpty()
                ? ""
                : "\nExpected time to detect a rise of " + plan.metrics().get(0) + ":\n"
                        + table.format(List.copyOf(delaysByEffect.entrySet()));
    }

    private static String formatLimits(RolloutPlan plan) {
        return plan.stages().stream()
                .map(stage -> TextFormats.formatSection(
                        "Stage " + stage.stage() + " certifies ratios better than",
                        RolloutText.truncateList(stage.limits().stream()
                                .map(test ->
                                        formatTest(test) + TextFormats.formatNumber(": x%.2f", test.rateRatioLimit()))
                                .toList())))
                .collect(Collectors.joining());
    }

    private static String formatTest(RolloutPlan.PlannedTest test) {
        return (test.metric() + ", " + TextFormats.formatValue(test.scope()) + " " + test.scopeName()).strip();
    }

    private static String formatPlan(RolloutPlan plan, FleetNames names) {
        String stages = new TextTable<RolloutPlan.PlannedStage>()
                .addColumn("STAGE", RolloutPlan.PlannedStage::stage)
                .addColumn("COHORTS", RolloutPlan.PlannedStage::cohortCount)
                .addColumn("ROBOTS", RolloutPlan.PlannedStage::robotCount)
                .addColumn("SITES", RolloutPlan.PlannedStage::siteCount)
                .addColumn("EXPECTED DURATION", stage -> TextFormats.formatSeconds(stage.expectedDurationSeconds()))
                .addColumn("DETECTABLE RATIO", stage -> TextFormats.formatNumber("x%.2f", stage.detectableRateRatio()))
                .format(plan.stages());
        Double budget = plan.estimatedFalseRollbackRate();
        return "Rollout " + plan.name() + ": model " + names.formatModel(plan.modelDigest()) + " to "
                + plan.targetRobotCount() + " robots in " + plan.targetCohortCount() + " cohorts (seed " + plan.seed()
                + ")\nMetrics: " + String.join(", ", plan.metrics()) + "\n\n"
                + stages + formatDetections(plan) + formatLimits(plan) + "\nFalse rollback budget: "
                + TextFormats.formatNumber("%.2f%%", budget == null ? null : 100 * budget) + "\n"
                + TextFormats.formatSection(
                        "Too rare to certify, and left to the watch",
                        RolloutText.truncateList(plan.testsLeftToWatch().stream()
                                .map(PlanCommand::formatTest)
                                .toList()))
                + TextFormats.formatSection(
                        "Downloads, at the slowest site",
                        Stream.concat(
                                        formatTransfer("First stage: ", plan.canaryTransfer()),
                                        formatTransfer("All stages: ", plan.fleetTransfer()))
                                .toList())
                + TextFormats.formatSection("Notes", plan.notes());
    }

    private static Stream<String> formatTransfer(String label, RolloutPlan.@Nullable Transfer transfer) {
        return Stream.ofNullable(transfer)
                .filter(bound -> bound.seconds() >= 1)
                .map(bound -> label + DownloadText.formatTransfer(bound));
    }
}
