package dev.koru.cli.rollout;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.koru.api.ApiException;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.endpoint.RobotEndpoints;
import dev.koru.api.model.ModelDownloads;
import dev.koru.api.robot.HoldList;
import dev.koru.api.robot.HoldQuery;
import dev.koru.cli.common.DownloadText;
import dev.koru.cli.common.HoldText;
import dev.koru.cli.common.TextFormats;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Show a rollout's stage, and its desired and observed models.")
final class StatusCommand extends RolloutTargetCommand {
    private static final int MAX_SITE_COUNT = 5;

    /** {@code downloads} is absent unless the rollout is active and its partitions answer, and {@code holds} unless the controllers list them. */
    record Status(
            @JsonUnwrapped RolloutReport report,
            @Nullable ModelDownloads downloads,
            @Nullable HoldList holds) {}

    @Override
    protected void execute(KoruClient client) {
        RolloutReport report = RolloutReport.fetchReport(client, rollout);
        output.printResult(
                new Status(report, fetchDownloads(client, report), fetchHolds(client, report)),
                status -> RolloutText.formatReport(report, client)
                        + formatDownloads(status.downloads())
                        + formatHolds(status.holds()));
    }

    private static @Nullable HoldList fetchHolds(KoruClient client, RolloutReport report) {
        try {
            return client.withRetryTimeout(Duration.ZERO)
                    .call(
                            RobotEndpoints.LIST_HOLDS,
                            new HoldQuery(report.status().modelDigest(), null, null));
        } catch (ApiException unavailableOrUnsupported) {
            return null;
        }
    }

    private static String formatHolds(@Nullable HoldList holds) {
        if (holds == null || holds.robotCount() == 0) {
            return "";
        }
        return TextFormats.formatSection(
                "Held off this model (" + HoldText.formatTotal(holds) + "; see koru robot holds)",
                holds.groups().stream()
                        .limit(MAX_SITE_COUNT)
                        .map(group -> group.site() + ": " + HoldText.formatRobots(group) + ": " + group.reason())
                        .toList());
    }

    private static @Nullable ModelDownloads fetchDownloads(KoruClient client, RolloutReport report) {
        if (report.progress() == null || !report.status().state().isActive()) {
            return null;
        }
        try {
            return client.withRetryTimeout(Duration.ZERO)
                    .call(ModelEndpoints.GET_DOWNLOADS.forName(report.status().modelDigest()));
        } catch (ApiException unavailableOrUnsupported) {
            return null;
        }
    }

    private static String formatDownloads(@Nullable ModelDownloads downloads) {
        if (downloads == null
                || downloads.total().downloadingCount() + downloads.total().failingCount() == 0) {
            return "";
        }
        return TextFormats.formatSection(
                "Downloads (" + DownloadText.formatProgress(downloads.total()) + ")",
                downloads.sites().stream()
                        .filter(site -> site.downloadingCount() + site.failingCount() > 0)
                        .limit(MAX_SITE_COUNT)
                        .map(site -> site.site() + ": " + DownloadText.formatProgress(site))
                        .toList());
    }
}
