package dev.koru.cli.summary;

import static dev.koru.cli.common.TextFormats.formatNumber;
import static dev.koru.cli.common.TextFormats.formatValue;
import static dev.koru.cli.summary.Markup.createElement;
import static dev.koru.cli.summary.Markup.createPreformatted;
import static dev.koru.cli.summary.Markup.createTable;

import dev.koru.api.model.ModelInfo;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.Evidence;
import dev.koru.cli.common.OutputOptions;
import dev.koru.cli.common.TextFormats;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders a rollout as one HTML page that needs no script and no other file. */
record SummaryPage(RolloutSummary summary) {
    private static final Set<DecisionKind> ROLLBACK_KINDS = Set.of(DecisionKind.ROLLBACK, DecisionKind.COHORT_ROLLBACK);

    private static final Markup STYLE = new Markup("""
            body { font: 15px/1.45 system-ui, sans-serif; max-width: 62rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: anywhere }
            table { border-collapse: collapse; margin: .5rem 0; overflow-wrap: break-word }
            th, td { border-bottom: 1px solid #ccc; padding: .25rem .75rem .25rem 0; text-align: left; vertical-align: top }
            pre { white-space: pre-wrap; font-size: 13px }
            #conclusion, .warning { background: #f2f2f2; padding: .25rem 1rem }
            figure { display: inline-block; width: 29rem; max-width: 100%; margin: .75rem 1rem 0 0; vertical-align: bottom }
            .candidate { color: #b34700 } .reference { color: #1f5fa8 }
            svg text { font-size: 11px } .axis { fill: none; stroke: #777 }
            polyline { fill: none; stroke: currentColor } circle { stroke: currentColor; fill: currentColor } .reference circle { fill: #fff }
            """);

    String renderPage() {
        String title = "Rollout " + summary.status().name();
        return "<!DOCTYPE html>\n"
                + createElement(
                                "html lang=en",
                                createElement(
                                        "head",
                                        new Markup(
                                                "<meta charset=utf-8><meta name=viewport content='width=device-width'>"),
                                        createElement("title", title),
                                        createElement("style", STYLE)),
                                createElement(
                                        "body",
                                        createElement("h1", title),
                                        createElement(
                                                "p",
                                                "As of " + formatValue(summary.createdAt())
                                                        + ". Check this file's signature with ",
                                                createElement("code", "koru rollout verify-report FILE"),
                                                "."),
                                        createElement(
                                                "section id=conclusion",
                                                Markup.join(Conclusion.listSentences(summary).stream()
                                                        .map(sentence -> createElement("p", sentence)))),
                                        renderModel(),
                                        renderStages(),
                                        renderRollbacks(),
                                        renderDecisions(
                                                "Approvals and other decisions by people",
                                                summary.decisions().stream()
                                                        .filter(decision -> !Set.of(Decision.GATE_ACTOR, "system")
                                                                .contains(decision.actor()))),
                                        renderHolds(),
                                        new ExposureSection(summary).renderSection(),
                                        renderRules(),
                                        renderDecisions("All decisions", summary.decisions().stream())))
                        .html()
                + "\n";
    }

    private Markup renderModel() {
        ModelInfo model = summary.model();
        return createSection(
                "Model",
                createTable(
                        List.of("Name", model.name()),
                        Stream.of(
                                createCells("Component", model.component()),
                                createCells("SHA-256 digest", model.digest()),
                                createCells(
                                        "Size",
                                        model.sizeBytes() + " bytes in "
                                                + TextFormats.formatCount(model.fileCount(), "file")),
                                createCells(
                                        "Signed with",
                                        summary.modelSigningKey() == null
                                                ? "the operator key"
                                                : "the key " + summary.modelSigningKey()),
                                createCells(
                                        "Registered",
                                        formatValue(model.registeredAt()) + " by " + model.registeredBy()),
                                createCells("Labels", model.labels().isEmpty() ? null : model.labels()),
                                createCells("Rollout id", summary.status().id()),
                                createCells("Target cohorts", summary.status().targetCohortCount())),
                        ""),
                createTable(
                        List.of("File", "Hardware revision", "SHA-256 digest", "Bytes"),
                        model.files().stream()
                                .map(file -> createCells(
                                        file.path(), file.hardwareRevision(), file.digest(), file.sizeBytes())),
                        ""));
    }

    private Markup renderStages() {
        return createSection(
                "Stages",
                createElement(
                        "p",
                        "A ratio compares the candidate's cohorts with controls on the old model, each relative to its own past. 1 means no change.",
                        " A certified limit is one that the ratio was shown to be within. Tests without a limit only looked for harm."),
                Markup.join(summary.stages().stream().map(SummaryPage::renderStage)),
                createElement("h3", "Tests with too few events for any stage to certify"),
                createTable(
                        List.of("Metric", "Scope"),
                        summary.testsLeftToWatch().stream()
                                .map(test -> createCells(test.metric(), formatScope(test.scope(), test.scopeName()))),
                        "None in the plan."));
    }

    private static Markup renderStage(StageOutcome stage) {
        Markup heading = createElement(
                "h3",
                "Stage %d, %s%%%s: %s"
                        .formatted(
                                stage.stage(),
                                formatNumber("%s", stage.percent()).replaceAll("\\.0$", ""),
                                stage.labels().isEmpty() ? "" : " of " + String.join(", ", stage.labels()),
                                formatValue(stage.result())));
        return stage.leftAt() == null
                ? heading
                : Markup.join(Stream.of(
                        heading,
                        createElement("p", "Left at ", stage.leftAt(), ", by " + stage.actor() + ". " + stage.reason()),
                        renderTests(stage.tests(), "No comparison was saved, so this stage certified no limit.")));
    }

    private static Markup renderTests(List<Evidence> tests, String emptyText) {
        return createTable(
                List.of("Metric", "Scope", "Candidate", "Controls", "Ratio", "Limit", "Certified"),
                tests.stream()
                        .map(test -> createCells(
                                test.metric(),
                                formatScope(test.scope(), test.scopeName()),
                                formatArm(test.canaryValue(), test.canaryEventCount(), test.canaryExposureSeconds()),
                                formatArm(test.controlValue(), test.controlEventCount(), test.controlExposureSeconds()),
                                formatNumber("%.2f", test.rateRatio()),
                                formatNumber("%.2f", test.rateRatioLimit()),
                                StageOutcome.isCertified(test))),
                emptyText);
    }

    private Markup renderRollbacks() {
        List<Markup> rollbacks = summary.decisions().stream()
                .filter(decision -> ROLLBACK_KINDS.contains(decision.kind())
                        && !decision.evidence().isEmpty())
                .map(decision -> Markup.join(Stream.of(
                        createElement("h3", decision.savedAt(), ": " + formatCohorts(decision)),
                        createElement("p", decision.reason()),
                        renderTests(decision.evidence(), ""),
                        Markup.join(decision.evidence().stream().map(SummaryPage::renderSeries)))))
                .toList();
        return rollbacks.isEmpty() ? Markup.EMPTY : createSection("Evidence of harm", Markup.join(rollbacks.stream()));
    }

    private static Markup renderSeries(Evidence test) {
        SortedMap<Instant, Double> candidate = new TreeMap<>();
        SortedMap<Instant, Double> controls = new TreeMap<>();
        for (Evidence.Point point : test.series()) {
            candidate.compute(point.endAt(), (time, absent) -> point.canaryRatio());
            controls.compute(point.endAt(), (time, absent) -> point.controlRatio());
        }
        return new TimeChart(test.metric() + " over its baseline", candidate, "old model", controls).renderFigure();
    }

    private Markup renderHolds() {
        return createSection(
                "Holds and pages",
                createTable(
                        List.of("Held since", "Site", "Robots", "Source", "Reason"),
                        summary.holds().groups().stream()
                                .map(hold -> createCells(
                                        hold.reportedAt(),
                                        hold.site(),
                                        hold.robotCount(),
                                        hold.source(),
                                        hold.reason())),
                        "No robot has an unreleased hold of this model."),
                createTable(
                        List.of("Released at", "By", "Holds of", "Request"),
                        summary.holdReleases().stream()
                                .map(entry -> createCells(
                                        entry.savedAt(),
                                        entry.actor(),
                                        entry.targetName(),
                                        createPreformatted(entry.detail()))),
                        "No operator released a hold during the rollout."),
                createTable(
                        List.of("Paged at", "Cause"),
                        summary.decisions().stream()
                                .filter(decision -> decision.kind() == DecisionKind.PAGE)
                                .map(decision -> createCells(decision.savedAt(), decision.reason())),
                        "No decision of the kind 'page' was saved."));
    }

    private Markup renderRules() {
        return createSection(
                "Spec and policy",
                createElement("h3", "Spec"),
                createPreformatted(OutputOptions.formatJson(summary.spec())),
                createElement("h3", "Policy at the start"),
                createPreformatted(OutputOptions.formatJson(summary.policy())),
                createTable(
                        List.of("Changed at", "By", "New policy"),
                        summary.policyChanges().stream()
                                .map(entry -> createCells(
                                        entry.savedAt(), entry.actor(), createPreformatted(entry.detail()))),
                        "The policy did not change during the rollout."));
    }

    private static Markup renderDecisions(String heading, Stream<Decision> decisions) {
        return createSection(
                heading,
                createTable(
                        List.of("Time", "Decision", "Stage after it", "By", "Cohorts", "Reason"),
                        decisions.map(decision -> createCells(
                                decision.savedAt(),
                                decision.kind(),
                                decision.stage(),
                                decision.actor(),
                                formatCohorts(decision),
                                decision.reason())),
                        "None."));
    }

    private static Markup createSection(String heading, Markup... content) {
        return createElement("section", createElement("h2", heading), Markup.join(Arrays.stream(content)));
    }

    private static List<@Nullable Object> createCells(@Nullable Object... cells) {
        return Arrays.asList(cells);
    }

    private static String formatCohorts(Decision decision) {
        return decision.cohorts().size() == 1
                ? decision.cohorts().get(0)
                : TextFormats.formatCount(decision.cohortIds().size(), "cohort");
    }

    private static String formatScope(Evidence.Scope scope, String name) {
        return (formatValue(scope) + " " + name).strip();
    }

    private static String formatArm(@Nullable Double value, long eventCount, double workingSeconds) {
        return value != null
                ? Evidence.formatValue(value)
                : TextFormats.formatCount(eventCount, "event") + " in " + TextFormats.formatSeconds(workingSeconds);
    }
}
