package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.rollout.ApprovalRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "acknowledge", description = "Let the other cohorts continue under the gate after a cohort rollback.")
final class AcknowledgeCommand extends DecisionCommand {
    @Mixin
    RevisionOption revision;

    @Override
    protected void execute(KoruClient client) {
        output.printResult(
                client.call(
                        RolloutEndpoints.ACKNOWLEDGE_ROLLBACKS.forName(rollout),
                        new ApprovalRequest(revision.resolveRevision(client, rollout), reason.getText())),
                RolloutText::formatStatus);
    }
}
