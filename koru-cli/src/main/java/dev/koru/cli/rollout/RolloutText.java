package dev.koru.cli.rollout;

import static java.util.Objects.requireNonNullElse;

import dev.koru.api.ApiException;
import dev.koru.api.client.KoruClient;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.cli.common.FleetNames;
import dev.koru.cli.common.ProgressBar;
import dev.koru.cli.common.TextFormats;
import dev.koru.protocol.Components;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The terminal form of a rollout's status. */
final class RolloutText {
    private static final int MAX_LISTED_ITEMS = 20;

    private RolloutText() {}

    static String formatStatus(RolloutStatus status) {
        StringBuilder text = new StringBuilder();
        appendField(text, "Rollout", status.name() + " (id " + status.id() + ", revision " + status.revision() + ")");
        appendField(
                text,
                "Model",
                status.modelName() + " (" + TextFormats.formatDigest(status.modelDigest()) + ")"
                        + (status.component().equals(Components.MAIN_DISPLAY_NAME)
                                ? ""
                                : " of component " + status.component()));
        appendField(text, "State", formatState(status));
        appendField(text, "Stage", formatStage(status) + ", since " + TextFormats.formatValue(status.stageStartedAt()));
        appendField(
                text,
                "Desired",
                TextFormats.formatCount(
                                requireNonNullElse(status.assignedRobotCount(), status.canaryRobotCount()), "robot")
                        + " in " + requireNonNullElse(status.assignedCohortCount(), status.canaryCohortCount())
                        + " of "
                        + TextFormats.formatCount(status.targetCohortCount(), "cohort") + " on the model; "
                        + TextFormats.formatCount(status.rolledBackCohortCount(), "cohort")
                        + " rolled back" + formatOptionalCount(status.excludedCohortCount(), "excluded")
                        + formatOptionalCount(status.oldArmCohortCount(), "on the old model for a probe or swap"));
        if (status.watchedUntil() != null) {
            appendField(text, "Watched", "until " + TextFormats.formatValue(status.watchedUntil()));
        }
        if (status.state().isActive()) {
            appendField(text, "Data age", TextFormats.formatMillis(status.dataAgeMillis()));
        }
        return text + TextFormats.formatSection("The next advance waits for", truncateList(status.holdReasons()));
    }

    static String formatReport(RolloutReport report, KoruClient client) {
        FleetNames names = new FleetNames(client);
        StringBuilder text = new StringBuilder(formatStatus(report.status())).append('\n');
        RolloutProgress progress = report.progress();
        appendField(text, "Observed", formatObserved(progress));
        if (progress != null) {
            text.append(TextFormats.formatSection(
                    "Robots that have not confirmed their desired model",
                    truncateList(progress.divergentRobots().stream()
                            .map(robot -> formatRobot(robot, names))
                            .toList())));
        }
        if (report.status().state() == RolloutState.ROLLED_BACK) {
            text.append(TextFormats.formatSection("Reason", listReasons(client, report.status())));
        }
        return text.toString();
    }

    /** An outage after the rollback must not change the outcome of the command. */
    private static List<String> listReasons(KoruClient client, RolloutStatus status) {
        try {
            return client.withRetryTimeout(Duration.ZERO)
                    .rollouts()
                    .explainRollout(status.id())
                    .reasons();
        } catch (ApiException e) {
            return List.of("unavailable: " + e.getMessage());
        }
    }

    /** Lists the robots for which the outcome of an awaited rollout does not hold. */
    static List<String> listWarnings(RolloutReport report) {
        RolloutProgress progress = report.progress();
        if (progress == null) {
            return List.of("robot reports are unavailable, so it is unknown which robots run the model");
        }
        String model = report.status().modelName();
        boolean promoted = report.status().state() == RolloutState.PROMOTED;
        return Stream.of(
                        Map.entry(
                                progress.remainingCount(),
                                "still on " + model + ". If another decision assigns it, run 'koru model recall "
                                        + model + "'. Import retired robots again, or revoke them"),
                        Map.entry(progress.outOfServiceCount(), "out of service, with no model to run"),
                        Map.entry(progress.unsupportedCount(), "left out, with an agent that predates components"),
                        Map.entry(progress.revokedCount(), "revoked before confirming the rollback"),
                        Map.entry(promoted ? progress.missingCandidateCount() : 0, "not switched to " + model + " yet"))
                .filter(warning -> warning.getKey() > 0)
                .map(warning -> TextFormats.formatCount(warning.getKey(), "robot") + " " + warning.getValue())
                .toList();
    }

    static String formatProgressLine(RolloutReport report) {
        RolloutStatus status = report.status();
        return ProgressBar.formatBar(status.canaryCohortCount(), status.targetCohortCount()) + " stage "
                + formatStage(status) + ", " + formatState(status) + "; " + formatObserved(report.progress());
    }

    static String formatState(RolloutStatus status) {
        return TextFormats.formatValue(status.state())
                + (status.awaitingApproval() ? ", awaiting approval" : "")
                + (status.awaitingAcknowledgement() ? ", awaiting acknowledgement" : "")
                + (status.overdue() ? ", overdue" : "")
                + (status.shadow() ? ", shadow mode (no automatic rollback)" : "");
    }

    static String formatStage(RolloutStatus status) {
        String share = status.stages().get(status.stage() - 1).describeShare();
        return status.stage() + " of " + status.stages().size() + " (" + share + ")";
    }

    static List<String> truncateList(List<String> items) {
        if (items.size() <= MAX_LISTED_ITEMS) {
            return items;
        }
        return Stream.concat(
                        items.stream().limit(MAX_LISTED_ITEMS),
                        Stream.of("--json lists " + (items.size() - MAX_LISTED_ITEMS) + " more"))
                .toList();
    }

    private static String formatObserved(@Nullable RolloutProgress progress) {
        return progress == null
                ? "robot reports are unavailable"
                : TextFormats.formatCount(progress.observedCandidateCount(), "robot") + " on the model, "
                        + progress.unrevertedCount()
                        + " not reverted"
                        + (progress.expiredLeaseCount() == 0
                                ? ""
                                : " (" + progress.expiredLeaseCount() + " offline without a lease)")
                        + formatOptionalCount(progress.missingCandidateCount(), "without it yet")
                        + formatOptionalCount(progress.unsupportedCount(), "left out with an older agent")
                        + formatOptionalCount(progress.remainingCount(), "keeping it")
                        + formatOptionalCount(progress.outOfServiceCount(), "out of service") + ", "
                        + progress.unreachableCount() + " unreachable";
    }

    private static String formatRobot(RolloutProgress.DivergentRobot robot, FleetNames names) {
        String observed = robot.observedModel() == null
                ? "no report"
                : "runs " + names.formatModel(robot.observedModel()) + ", last report "
                        + TextFormats.formatMillis(robot.lastReportAgeMillis()) + " ago";
        return robot.robotId() + " at " + robot.site() + " (" + robot.condition() + "): should run "
                + names.formatModel(robot.desiredModel()) + ", " + observed;
    }

    private static String formatOptionalCount(int count, String description) {
        return count == 0 ? "" : ", " + count + " " + description;
    }

    private static void appendField(StringBuilder text, String label, String value) {
        text.append("%-10s".formatted(label + ":")).append(value).append('\n');
    }
}
