package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.rollout.DequeueRequest;
import dev.koru.api.rollout.QueuedRollout;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ReasonOption;
import dev.koru.cli.common.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands for the rollouts that {@code start --queue} has saved. */
final class QueueCommands {
    private QueueCommands() {}

    static String formatState(QueuedRollout entry) {
        if (entry.failure() != null) {
            return "failed: " + entry.failure();
        }
        return entry.waitingFor() == null ? "waiting to start" : "waiting for rollout " + entry.waitingFor();
    }

    @Command(name = "queue", description = "List the rollouts that 'start --queue' has saved, oldest first.")
    static final class ListQueue extends ApiCommand {
        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(RolloutEndpoints.LIST_QUEUE),
                    new TextTable<QueuedRollout>()
                            .addColumn("NAME", QueuedRollout::name)
                            .addColumn("MODEL", QueuedRollout::model)
                            .addColumn("COMPONENT", QueuedRollout::component)
                            .addColumn("QUEUED", QueuedRollout::queuedAt)
                            .addColumn("BY", QueuedRollout::queuedBy)
                            .addColumn("STATE", QueueCommands::formatState)::formatItems);
        }
    }

    @Command(name = "dequeue", description = "Remove a queued rollout before it starts.")
    static final class Dequeue extends ApiCommand {
        @Parameters(paramLabel = "ROLLOUT", description = "Name of the queued rollout.")
        String name;

        @Mixin
        ReasonOption reason;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(RolloutEndpoints.DEQUEUE_ROLLOUT, new DequeueRequest(name, reason.getText())),
                    queue -> "Removed rollout " + name + " from the queue.");
        }
    }
}
