package dev.koru.cli.rollout;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ItemList;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.json.Yaml;
import dev.koru.api.rollout.QueuedRollout;
import dev.koru.api.rollout.RolloutApi;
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
            description =
                    "If other rollouts of the component have the targets, let the controllers start it after those.")
    boolean queue;

    @Mixin
    WaitOptions wait;

    @Override
    protected void execute(KoruClient client) throws IOException, InterruptedException {
        RolloutSpec spec = Yaml.readRequest(file, RolloutSpec.class);
        Optional<RolloutStatus> status = startOrReattach(client, spec);
        if (status.isEmpty()) {
            ItemList<QueuedRollout> entries = client.call(RolloutEndpoints.ENQUEUE_ROLLOUT, spec);
            if (!wait.isEnabled()) {
                entries.items().stream()
                        .filter(entry -> entry.name().equals(spec.name()))
                        .forEach(entry -> output.printResult(
                                entry,
                                queued -> "Rollout " + spec.name() + " is queued, " + QueueCommands.formatState(queued)
                                        + "."));
                return;
            }
            status = wait.watcher.awaitStart(client, spec.name(), output);
        }
        setExitCode(
                status.isEmpty()
                        ? ExitCodes.WAIT_TIMEOUT
                        : wait.reportRollout(client, status.get(), RolloutWatcher.Goal.ENDED, output));
    }

    /** Returns empty if the rollout has to be queued. It must not overtake one that is waiting. */
    private Optional<RolloutStatus> startOrReattach(KoruClient client, RolloutSpec spec) {
        if (wait.isEnabled() && isStarted(client, spec)) {
            output.printProgress("Rollout " + spec.name() + " was already started with this spec; following it.");
            return Optional.of(client.rollouts().getRolloutStatus(spec.name()));
        }
        if (queue
                && client.call(RolloutEndpoints.LIST_QUEUE).items().stream()
                        .anyMatch(entry -> entry.failure() == null)) {
            return Optional.empty();
        }
        try {
            return Optional.of(client.rollouts().startRollout(spec));
        } catch (ApiException e) {
            if (queue
                    && e.code() == ErrorCode.CONFLICT
                    && String.valueOf(e.getMessage()).startsWith(RolloutApi.OVERLAP_MESSAGE)) {
                return Optional.empty();
            }
            throw e;
        }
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
