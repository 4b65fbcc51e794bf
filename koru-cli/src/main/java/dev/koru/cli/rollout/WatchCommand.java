package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "watch",
        description =
                "Follow a rollout to its end. Exits with 0 if promoted, 8 if rolled back, and 10 if robots keep the model or have none.")
final class WatchCommand extends RolloutTargetCommand {
    @Mixin
    RolloutWatcher watcher;

    @Override
    protected void execute(KoruClient client) throws InterruptedException {
        setExitCode(watcher.watchRollout(
                client, client.rollouts().getRolloutStatus(rollout), RolloutWatcher.Goal.ENDED, output));
    }
}
