package dev.koru.cli.rollout;

import static java.util.Objects.requireNonNullElse;

import dev.koru.api.client.KoruClient;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.Explanation;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "explain", description = "Explain the gate's verdict with the counts behind it.")
final class ExplainCommand extends RolloutTargetCommand {
    /** Class and cohort tests with less evidence than this share of the rollback threshold need {@code --all}. */
    private static final double NOTABLE_EVIDENCE = 0.01;

    private static final String LEGEND = """

            CANARY and CONTROL are counted events in working robot-time. Controls are the cohorts at the canaries' sites
            that run the known-good model. RATE RATIO is canary over control, adjusted for their history; its INTERVAL stays
            valid however often it is read. The gate rolls back when HARM reaches 100%, and advances only when every
            NO HARM has reached 100%.
            """;

    @Option(names = "--all", description = "Also show the class and cohort tests that have little evidence of harm.")
    boolean all;

    @Override
    protected void execute(KoruClient client) {
        output.printResult(client.rollouts().explainRollout(rollout), this::formatExplanation);
    }

    private String formatExplanation(Explanation explanation) {
        List<Evidence> shown = explanation.evidence().stream()
                .filter(test ->
                        all || test.scope() == Evidence.Scope.FLEET || test.rollbackEvidence() >= NOTABLE_EVIDENCE)
                .sorted(Comparator.comparingDouble(Evidence::rollbackEvidence).reversed())
                .toList();
        return "Rollout " + explanation.rollout() + " is " + TextFormats.formatValue(explanation.state()) + " in stage "
                + explanation.stage() + ". Verdict: " + TextFormats.formatValue(explanation.verdict()) + "."
                + (explanation.dataAgeMillis() == null
                        ? ""
                        : " Data age: " + TextFormats.formatMillis(explanation.dataAgeMillis()) + ".")
                + "\n"
                + TextFormats.formatSection("Reasons", explanation.reasons())
                + (shown.isEmpty() ? "" : "\n" + formatEvidence(shown) + LEGEND);
    }

    private static String formatEvidence(List<Evidence> tests) {
        return new TextTable<Evidence>()
                .addColumn("METRIC", Evidence::metric)
                .addColumn("SCOPE", test -> (TextFormats.formatValue(test.scope()) + " " + test.scopeName()).strip())
                .addColumn(
                        "CANARY",
                        test -> test.canaryEventCount() + " in "
                                + TextFormats.formatSeconds(test.canaryExposureSeconds()))
                .addColumn(
                        "CONTROL",
                        test -> test.controlEventCount() + " in "
                                + TextFormats.formatSeconds(test.controlExposureSeconds()))
                .addColumn("RATE RATIO", test -> TextFormats.formatNumber("x%.2f", test.rateRatio()))
                .addColumn("INTERVAL", ExplainCommand::formatInterval)
                .addColumn("HARM", test -> formatThresholdShare(test.rollbackEvidence()))
                .addColumn("NO HARM", test -> formatThresholdShare(test.advanceEvidence()))
                .format(tests);
    }

    private static String formatInterval(Evidence test) {
        return TextFormats.formatNumber("%.2f", requireNonNullElse(test.rateRatioLower(), 0.0))
                + (test.rateRatioUpper() == null
                        ? " or more"
                        : TextFormats.formatNumber(" to %.2f", test.rateRatioUpper()));
    }

    private static String formatThresholdShare(@Nullable Double evidence) {
        return TextFormats.formatNumber("%.0f%%", evidence == null ? null : Math.floor(100 * Math.min(1, evidence)));
    }
}
