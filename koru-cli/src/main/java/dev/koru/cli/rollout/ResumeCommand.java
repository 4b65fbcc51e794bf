package dev.koru.cli.rollout;

import dev.koru.api.ActionRequest;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import picocli.CommandLine.Command;

@Command(name = "resume", description = "Allow a paused rollout to advance again.")
final class ResumeCommand extends DecisionCommand {

    @Override
    protected void execute(KoruClient client) {
        output.printResult(
                client.call(RolloutEndpoints.RESUME_ROLLOUT.forName(rollout), new ActionRequest(reason.getText())),
                RolloutText::formatStatus);
    }
}
