package dev.koru.cli.rollout;

import static java.util.Objects.requireNonNullElse;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RobotEndpoints;
import dev.koru.api.robot.WorstRobotQuery;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.Explanation;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "explain", description = "Explain the gate's verdict with the counts behind it.")
final class ExplainCommand extends RolloutTargetCommand {
    /** Class and cohort tests with less evidence than this share of the rollback threshold need {@code --all}. */
    private static final double NOTABLE_EVIDENCE = 0.5;

    private static final int MAX_DETAILED_ALARM_COUNT = 5;
    private static final int WORST_ROBOT_COUNT = 5;

    /** From this many reported events and this multiple of the baseline, a test without an alarm names where they were. */
    private static final int MIN_EXCESS_EVENT_COUNT = 10;

    private static final int MIN_EXCESS_RATIO = 5;

    private static final String LEGEND = """

            CANARY and CONTROL are counted (and reported) events in working robot-time, or else completions per working hour, the
            mean value, or the share beyond the limit. The arms have different cohorts, so each has a BASELINE: what its own past
            predicts. RATIO is (CANARY / BASELINE) over (CONTROL / BASELINE), with a descriptive 99% INTERVAL. If the controls'
            baseline is under 3 events, and after the promotion, it is CANARY / BASELINE alone.
            The gate rolls back when HARM reaches 100%, or for late reports pages and probes. A stage with limits passes only when every NO HARM has reached 100%.
            """;

    @Option(names = "--all", description = "Also show the class and cohort tests that have little evidence of harm.")
    boolean all;

    @Override
    protected void execute(KoruClient client) {
        output.printResult(
                client.rollouts().explainRollout(rollout), explanation -> formatExplanation(explanation, client));
    }

    private String formatExplanation(Explanation explanation, KoruClient client) {
        List<Evidence> shown = explanation.evidence().stream()
                .filter(test -> all
                        || test.rule() != null
                        || test.scope() == Evidence.Scope.FLEET
                        || test.rollbackEvidence() >= NOTABLE_EVIDENCE)
                .sorted(Comparator.comparingDouble(Evidence::rollbackEvidence).reversed())
                .toList();
        Set<String> detailedTests = new HashSet<>();
        return "Rollout " + explanation.rollout() + " is " + TextFormats.formatValue(explanation.state()) + " in stage "
                + explanation.stage() + ". Verdict: " + TextFormats.formatValue(explanation.verdict()) + "."
                + (explanation.dataAgeMillis() == null
                        ? ""
                        : " Data age: " + TextFormats.formatMillis(explanation.dataAgeMillis()) + ".")
                + "\n"
                + TextFormats.formatSection("Reasons", explanation.reasons())
                + TextFormats.formatSection(
                        "Open probes",
                        RolloutText.truncateList(explanation.probes().stream()
                                .map(ExplainCommand::formatProbe)
                                .toList()))
                + Stream.concat(
                                explanation.probes().stream().map(Explanation.Probe::evidence),
                                shown.stream().filter(test -> test.rule() != null || hasExcessEvents(test)))
                        .filter(test -> detailedTests.add(test.metric() + " " + formatScope(test)))
                        .limit(MAX_DETAILED_ALARM_COUNT)
                        .toList()
                        // Each ranking can wait for a partition that is down.
                        .parallelStream()
                        .map(test -> formatAlarm(test, client))
                        .collect(Collectors.joining())
                + (shown.isEmpty() ? "" : "\n" + formatEvidence(shown) + LEGEND);
    }

    /** The debounce counts one robot's flood as a few events, which need not raise an alarm. */
    private static boolean hasExcessEvents(Evidence test) {
        return test.canaryValue() == null
                && requireNonNullElse(test.canaryRawEventCount(), 0L)
                        >= Math.max(
                                MIN_EXCESS_EVENT_COUNT,
                                MIN_EXCESS_RATIO * requireNonNullElse(test.canaryBaseline(), 0.0));
    }

    private static String formatEvidence(List<Evidence> tests) {
        return new TextTable<Evidence>()
                .addColumn("METRIC", Evidence::metric)
                .addColumn("SCOPE", ExplainCommand::formatScope)
                .addColumn(
                        "CANARY",
                        test -> formatArm(
                                test.canaryValue(),
                                test.canaryEventCount(),
                                test.canaryRawEventCount(),
                                test.canaryExposureSeconds()))
                .addColumn("BASELINE", test -> formatBaseline(test.canaryBaseline()))
                .addColumn(
                        "CONTROL",
                        test -> formatArm(
                                test.controlValue(),
                                test.controlEventCount(),
                                test.controlRawEventCount(),
                                test.controlExposureSeconds()))
                .addColumn("BASELINE", test -> formatBaseline(test.controlBaseline()))
                .addColumn("RATIO", test -> TextFormats.formatNumber("x%.2f", test.rateRatio()))
                .addColumn("INTERVAL", ExplainCommand::formatInterval)
                .addColumn("HARM", test -> formatThresholdShare(test.rollbackEvidence()))
                .addColumn("NO HARM", test -> formatThresholdShare(test.advanceEvidence()))
                .format(tests);
    }

    private static String formatScope(Evidence test) {
        return (TextFormats.formatValue(test.scope()) + " " + test.scopeName()).strip();
    }

    private static String formatArm(
            @Nullable Double value, long eventCount, @Nullable Long rawEventCount, double exposureSeconds) {
        return value != null
                ? Evidence.formatValue(value)
                : eventCount + (rawEventCount == null ? "" : " (" + rawEventCount + ")") + " in "
                        + TextFormats.formatSeconds(exposureSeconds);
    }

    private static @Nullable String formatBaseline(@Nullable Double baseline) {
        return baseline == null ? null : Evidence.formatValue(baseline);
    }

    private static String formatProbe(Explanation.Probe probe) {
        return probe.evidence().metric() + " in " + formatScope(probe.evidence()) + ", since "
                + TextFormats.formatValue(probe.startedAt()) + ": " + probe.oldModelCohortCount() + " of "
                + probe.cohortCount() + " cohorts on the old model. "
                + String.join(" ", probe.evidence().notes());
    }

    private String formatAlarm(Evidence test, KoruClient client) {
        String subject = " for " + test.metric() + " in " + TextFormats.formatValue(formatScope(test));
        return TextFormats.formatSection("Worst sites" + subject, formatContributions(test, test.worstSites()))
                + TextFormats.formatSection("Worst cohorts" + subject, formatContributions(test, test.worstCohorts()))
                + TextFormats.formatSection("Worst robots" + subject, listWorstRobots(test, client));
    }

    /** Only metrics that count events have a ranking. An unavailable one does not hide the verdict. */
    private List<String> listWorstRobots(Evidence test, KoruClient client) {
        try {
            return client
                    .withRetryTimeout(Duration.ZERO)
                    .call(
                            RobotEndpoints.LIST_WORST_ROBOTS.forName(rollout),
                            WorstRobotQuery.forTest(test, WORST_ROBOT_COUNT))
                    .items()
                    .stream()
                    .map(robot -> robot.robotId() + " at " + robot.site() + ": " + robot.eventCount()
                            + " reported in this rollout")
                    .toList();
        } catch (ApiException e) {
            return e.code() == ErrorCode.INVALID ? List.of() : List.of("unavailable: " + e.getMessage());
        }
    }

    private static List<String> formatContributions(Evidence test, List<Evidence.Contribution> contributions) {
        return contributions.stream()
                .map(item -> item.name() + ": "
                        + (test.canaryValue() != null
                                ? TextFormats.formatNumber("x%.2f of its baseline", item.rateRatio())
                                : item.eventCount() + " events, "
                                        + TextFormats.formatNumber("%.2f expected", item.expectedCount())))
                .toList();
    }

    private static @Nullable String formatInterval(Evidence test) {
        if (test.rateRatio() == null
                || (requireNonNullElse(test.rateRatioLower(), 0.0) == 0 && test.rateRatioUpper() == null)) {
            return null;
        }
        return TextFormats.formatNumber("%.2f", requireNonNullElse(test.rateRatioLower(), 0.0))
                + (test.rateRatioUpper() == null
                        ? " or more"
                        : TextFormats.formatNumber(" to %.2f", test.rateRatioUpper()));
    }

    private static String formatThresholdShare(@Nullable Double evidence) {
        return TextFormats.formatNumber("%.0f%%", evidence == null ? null : Math.floor(100 * Math.min(1, evidence)));
    }
}
