package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.rollout.ApprovalRequest;
import dev.koru.api.rollout.RolloutStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "approve", description = "Let the rollout leave its current stage once the gate passes.")
final class ApproveCommand extends DecisionCommand {
    @Mixin
    RevisionOption revision;

    @Override
    protected void execute(KoruClient client) {
        RolloutStatus status = revision.sendStageDecision(
                client,
                rollout,
                expected -> client.call(
                        RolloutEndpoints.APPROVE_STAGE.forName(rollout),
                        new ApprovalRequest(expected, reason.getText())));
        output.printResult(status, RolloutText::formatStatus);
    }
}
