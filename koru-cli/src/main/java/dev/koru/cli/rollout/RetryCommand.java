package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RolloutStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "retry", description = "Start a new rollout with the spec of one that was rolled back.")
final class RetryCommand extends DecisionCommand {
    @Option(names = "--name", paramLabel = "NAME", required = true, description = "Name of the new rollout.")
    String name;

    @Mixin
    WaitOptions wait;

    @Override
    protected void execute(KoruClient client) throws InterruptedException {
        RolloutStatus status =
                client.call(RolloutEndpoints.RETRY_ROLLOUT.forName(rollout), new RetryRequest(name, reason.getText()));
        setExitCode(wait.reportRollout(client, status, RolloutWatcher.Goal.ENDED, output));
    }
}
