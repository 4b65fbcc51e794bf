package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.rollout.PauseRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "pause", description = "Stop advances. The gate can still roll back.")
final class PauseCommand extends DecisionCommand {
    @Mixin
    RevisionOption revision;

    @Override
    protected void execute(KoruClient client) {
        output.printResult(
                client.call(
                        RolloutEndpoints.PAUSE_ROLLOUT.forName(rollout),
                        new PauseRequest(revision.expectedRevision, reason.getText())),
                RolloutText::formatStatus);
    }
}
