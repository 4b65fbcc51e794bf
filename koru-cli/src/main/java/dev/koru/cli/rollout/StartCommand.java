package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.json.Yaml;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.cli.common.ApiCommand;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Start a rollout. With --wait, follow it to its end.")
final class StartCommand extends ApiCommand {
    @Parameters(paramLabel = "FILE", description = "Rollout spec in YAML.")
    Path file;

    @Mixin
    WaitOptions wait;

    @Override
    protected void execute(KoruClient client) throws IOException, InterruptedException {
        setExitCode(wait.reportRollout(
                client,
                client.rollouts().startRollout(Yaml.read(file, RolloutSpec.class)),
                RolloutWatcher.Goal.ENDED,
                output));
    }
}
