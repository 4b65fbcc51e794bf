package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.FleetNames;
import dev.koru.cli.common.TextTable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "List saved decisions. With --json, each has its cohorts and evidence.")
final class HistoryCommand extends ApiCommand {
    private static final int MAX_NAMED_COHORT_COUNT = 3;

    @Parameters(paramLabel = "ROLLOUT", arity = "0..1", description = "Name or id (default: all rollouts).")
    @Nullable
    String rollout;

    @Option(
            names = "--cohort",
            paramLabel = "COHORT",
            description = "Only the decisions for this cohort: SITE/HARDWARE/TASK or its id.")
    @Nullable
    String cohort;

    @Option(names = "--after", paramLabel = "SEQUENCE", description = "Only the decisions after this one.")
    long afterSequence;

    @Option(names = "--limit", paramLabel = "N", description = "Only the oldest N.")
    @Nullable
    Integer limit;

    @Override
    protected void execute(KoruClient client) {
        Integer cohortId = cohort == null ? null : new FleetNames(client).parseCohort(cohort);
        TextTable<Decision> table = new TextTable<Decision>()
                .addColumn("SEQUENCE", Decision::sequence)
                .addColumn("TIME", Decision::savedAt)
                .addColumn("EPOCH", decision -> decision.stamp().epoch())
                .addColumn("INDEX", decision -> decision.stamp().index())
                .addColumn("ROLLOUT", Decision::rollout)
                .addColumn("DECISION", Decision::kind)
                .addColumn("STAGE", Decision::stage)
                .addColumn(
                        "COHORTS",
                        decision -> decision.cohortIds().size() > MAX_NAMED_COHORT_COUNT
                                ? decision.cohortIds().size() + " cohorts"
                                : decision.cohorts())
                .addColumn("ACTOR", Decision::actor)
                .addColumn("REASON", Decision::reason);
        output.printResult(
                client.call(
                        RolloutEndpoints.LIST_DECISIONS, new DecisionQuery(rollout, cohortId, afterSequence, limit)),
                table::formatItems);
    }
}
