package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Show a rollout's stage, and its desired and observed models.")
final class StatusCommand extends RolloutTargetCommand {
    @Override
    protected void execute(KoruClient client) {
        output.printResult(
                RolloutReport.fetchReport(client, rollout), report -> RolloutText.formatReport(report, client));
    }
}
