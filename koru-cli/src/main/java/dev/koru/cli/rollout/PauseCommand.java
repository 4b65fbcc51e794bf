package dev.koru.cli.rollout;

import dev.koru.api.ActionRequest;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import picocli.CommandLine.Command;

@Command(name = "pause", description = "Stop advances. The gate can still roll back.")
final class PauseCommand extends DecisionCommand {

    @Override
    protected void execute(KoruClient client) {
        output.printResult(
                client.call(RolloutEndpoints.PAUSE_ROLLOUT.forName(rollout), new ActionRequest(reason.getText())),
                RolloutText::formatStatus);
    }
}
