package dev.koru.cli.rollout;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.json.Yaml;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ExitCodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "start",
        description = "Start a rollout. With --wait, follow it to its end, also if this spec was started before.")
final class StartCommand extends ApiCommand {
    @Parameters(paramLabel = "FILE", description = "Rollout spec in YAML.")
    Path file;

    @Option(
            names = "--queue",
            description = "Wait until no active rollout of the component overlaps the targets, and start then.")
    boolean queue;

    @Mixin
    WaitOptions wait;

    @Override
    protected void execute(KoruClient client) throws IOException, InterruptedException {
        RolloutSpec spec = Yaml.readRequest(file, RolloutSpec.class);
        Optional<RolloutStatus> status = queue
                ? wait.watcher.awaitStart(() -> startOrReattach(client, spec), output)
                : Optional.of(startOrReattach(client, spec));
        setExitCode(
                status.isEmpty()
                        ? ExitCodes.WAIT_TIMEOUT
                        : wait.reportRollout(client, status.get(), RolloutWatcher.Goal.ENDED, output));
    }

    private RolloutStatus startOrReattach(KoruClient client, RolloutSpec spec) {
        if (wait.isEnabled() && isStarted(client, spec)) {
            output.printProgress("Rollout " + spec.name() + " was already started with this spec; following it.");
            return client.rollouts().getRolloutStatus(spec.name());
        }
        return client.rollouts().startRollout(spec);
    }

    private static boolean isStarted(KoruClient client, RolloutSpec spec) {
        try {
            return client.call(RolloutEndpoints.GET_SPEC.forName(spec.name())).equals(spec);
        } catch (ApiException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }
}
