package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.RolloutStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "advance", description = "Begin the next stage, or promote the model after the last one.")
final class AdvanceCommand extends DecisionCommand {
    @Option(names = "--override", description = "Advance although the gate holds. Requires --reason.")
    boolean override;

    @Option(names = "--ignore-freeze", description = "With --override, also switch robots in an active freeze window.")
    boolean ignoreFreeze;

    @Mixin
    RevisionOption revision;

    @Override
    protected void execute(KoruClient client) {
        RolloutStatus status = revision.sendStageDecision(
                client,
                rollout,
                expected -> client.rollouts()
                        .advanceRollout(
                                rollout, new AdvanceRequest(expected, override, reason.getText(), ignoreFreeze)));
        output.printResult(status, RolloutText::formatStatus);
    }
}
