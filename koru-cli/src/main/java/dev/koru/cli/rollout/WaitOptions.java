package dev.koru.cli.rollout;

import dev.koru.api.ApiException;
import dev.koru.api.client.KoruClient;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code --wait} mixin. */
final class WaitOptions {
    @Option(names = "--wait", description = "Wait until the model is promoted, or until every robot has reverted.")
    boolean enabled;

    @Mixin
    RolloutWatcher watcher;

    boolean isEnabled() {
        return enabled || watcher.hasTimeout();
    }

    /** Prints {@code status}, or with {@code --wait} the final status, and returns the exit code. */
    int reportRollout(KoruClient client, RolloutStatus status, RolloutWatcher.Goal goal, OutputOptions output)
            throws InterruptedException {
        if (isEnabled()) {
            try {
                return watcher.watchRollout(client, status, goal, output);
            } catch (ApiException e) {
                throw e.withEarlierEffect("the decision on rollout " + status.name() + " is saved");
            }
        }
        output.printResult(status, RolloutText::formatStatus);
        return ExitCodes.SUCCESS;
    }
}
