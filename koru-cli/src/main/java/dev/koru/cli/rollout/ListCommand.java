package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ComponentOption;
import dev.koru.cli.common.PageOptions;
import dev.koru.cli.common.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "list", description = "List rollouts, oldest first.")
final class ListCommand extends ApiCommand {
    @Mixin
    PageOptions page;

    @Override
    protected void execute(KoruClient client) {
        TextTable<RolloutStatus> table = new TextTable<RolloutStatus>()
                .addColumn("NAME", RolloutStatus::name)
                .addColumn("ID", RolloutStatus::id)
                .addColumn("MODEL", RolloutStatus::modelName)
                .addColumn("STARTED", RolloutStatus::startedAt)
                .addColumn("STAGE", RolloutText::formatStage)
                .addColumn("STATE", RolloutText::formatState);
        output.printResult(
                client.call(RolloutEndpoints.LIST_ROLLOUTS, page.toQuery()),
                list -> ComponentOption.addColumn(table, list.items(), RolloutStatus::component)
                        .formatItems(list));
    }
}
