package dev.koru.cli.robot;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RobotEndpoints;
import dev.koru.api.robot.HoldList;
import dev.koru.api.robot.HoldQuery;
import dev.koru.api.robot.ReleaseRequest;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.HoldText;
import dev.koru.cli.common.ReasonOption;
import dev.koru.cli.common.TextTable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that list and release holds. */
final class HoldCommands {
    private HoldCommands() {}

    abstract static class SelectingCommand extends ApiCommand {
        @Parameters(paramLabel = "ROBOT", arity = "0..1", description = "Only this robot.")
        @Nullable
        String robotId;

        @Option(names = "--site", paramLabel = "SITE", description = "Only this site.")
        @Nullable
        String site;

        @Option(names = "--model", paramLabel = "MODEL", description = "Only this model, by name or digest.")
        @Nullable
        String model;
    }

    @Command(name = "holds", description = "List the robots that hold themselves off their assigned model.")
    static final class ListHolds extends SelectingCommand {
        @Override
        protected void execute(KoruClient client) {
            TextTable<HoldList.Group> table = new TextTable<HoldList.Group>()
                    .addColumn("SITE", HoldList.Group::site)
                    .addColumn("MODEL", HoldList.Group::model)
                    .addColumn("ROBOTS", HoldText::formatRobots)
                    .addColumn("SOURCE", HoldList.Group::source)
                    .addColumn("REPORTED", HoldList.Group::reportedAt)
                    .addColumn("REASON", HoldList.Group::reason);
            output.printResult(
                    client.call(RobotEndpoints.LIST_HOLDS, new HoldQuery(model, site, robotId)),
                    holds -> holds.robotCount() == 0
                            ? "No robot has reported a hold."
                            : "Held: " + HoldText.formatTotal(holds) + "\n" + table.format(holds.groups()));
        }
    }

    @Command(name = "release", description = "End holds and their probe, so that the robots return to the model.")
    static final class Release extends SelectingCommand {
        @Mixin
        ReasonOption reason;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(
                            RobotEndpoints.RELEASE_HOLDS, new ReleaseRequest(model, site, robotId, reason.getText())),
                    holds -> holds.robotCount() == 0
                            ? "The release is saved."
                            : "Released " + HoldText.formatTotal(holds) + ".");
        }
    }
}
