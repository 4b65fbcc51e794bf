package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutStatus;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "rollback", description = "Return a rollout, or some of its cohorts, to the known-good model.")
final class RollbackCommand extends DecisionCommand {
    @Option(names = "--cohort", paramLabel = "ID", split = ",", description = "Roll back only these cohorts.")
    List<Integer> cohortIds = new ArrayList<>();

    @Mixin
    WaitOptions wait;

    @Override
    protected void execute(KoruClient client) throws InterruptedException {
        RolloutStatus status = client.rollouts().rollBack(rollout, new RollbackRequest(cohortIds, reason.getText()));
        setExitCode(wait.reportRollout(client, status, RolloutWatcher.Goal.REVERTED, output));
    }
}
