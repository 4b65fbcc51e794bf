package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.rollout.PauseRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "resume", description = "Allow a paused rollout to advance again.")
final class ResumeCommand extends DecisionCommand {
    @Mixin
    RevisionOption revision;

    @Override
    protected void execute(KoruClient client) {
        output.printResult(
                client.call(
                        RolloutEndpoints.RESUME_ROLLOUT.forName(rollout),
                        new PauseRequest(revision.expectedRevision, reason.getText())),
                RolloutText::formatStatus);
    }
}
