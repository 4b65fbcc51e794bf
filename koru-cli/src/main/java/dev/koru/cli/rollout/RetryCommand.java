package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.json.Yaml;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "retry", description = "Start a new rollout of a model that was rolled back.")
final class RetryCommand extends DecisionCommand {
    @Option(names = "--name", paramLabel = "NAME", required = true, description = "Name of the new rollout.")
    String name;

    @Option(
            names = "--spec",
            paramLabel = "FILE",
            description = "A new spec for the same model (default: the original spec).")
    @Nullable
    Path specFile;

    @Mixin
    WaitOptions wait;

    @Override
    protected void execute(KoruClient client) throws IOException, InterruptedException {
        RolloutSpec spec = specFile == null ? null : Yaml.readRequest(specFile, RolloutSpec.class);
        RolloutStatus status = client.call(
                RolloutEndpoints.RETRY_ROLLOUT.forName(rollout), new RetryRequest(name, reason.getText(), spec));
        setExitCode(wait.reportRollout(client, status, RolloutWatcher.Goal.ENDED, output));
    }
}
