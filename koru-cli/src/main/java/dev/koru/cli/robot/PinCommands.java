package dev.koru.cli.robot;

import dev.koru.api.ApiException;
import dev.koru.api.Times;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.RobotEndpoints;
import dev.koru.api.robot.Pin;
import dev.koru.api.robot.PinRequest;
import dev.koru.api.robot.UnpinRequest;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ReasonOption;
import dev.koru.cli.common.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that pin single robots. Each prints all pins. */
final class PinCommands {
    private PinCommands() {}

    private static TextTable<Pin> createTable() {
        return new TextTable<Pin>()
                .addColumn("ROBOT", Pin::robotId)
                .addColumn("PINNED TO", Pin::model)
                .addColumn("UNTIL", Pin::expiresAt)
                .addColumn("BY", Pin::createdBy);
    }

    @Command(name = "pin", description = "Run a model on one robot for a while. The gate leaves the robot out.")
    static final class PinRobot extends ApiCommand {
        @Parameters(index = "0", paramLabel = "ROBOT", description = "Id of the robot.")
        String robotId;

        @Parameters(index = "1", paramLabel = "MODEL", description = "Name or digest of a registered model.")
        String model;

        @Option(names = "--for", paramLabel = "DURATION", required = true, description = "Such as 90s, 30m, 2h or 7d.")
        String duration;

        @Mixin
        ReasonOption reason;

        @Override
        protected void execute(KoruClient client) {
            long seconds = Times.parseDuration(duration)
                    .orElseThrow(() -> ApiException.invalid(
                            "--for must be " + Times.DURATION_DESCRIPTION + ", but is " + Validation.quote(duration)))
                    .toSeconds();
            output.printResult(
                    client.call(RobotEndpoints.PIN_ROBOT, new PinRequest(robotId, model, seconds, reason.getText())),
                    createTable()::formatItems);
        }
    }

    @Command(name = "unpin", description = "Return a pinned robot to its cohort's model.")
    static final class UnpinRobot extends ApiCommand {
        @Parameters(paramLabel = "ROBOT", description = "Id of the robot.")
        String robotId;

        @Mixin
        ReasonOption reason;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(RobotEndpoints.UNPIN_ROBOT, new UnpinRequest(robotId, reason.getText())),
                    pins -> "Robot " + robotId + " returns to its cohort's model.");
        }
    }

    @Command(name = "pins", description = "List the pinned robots.")
    static final class ListPins extends ApiCommand {
        @Override
        protected void execute(KoruClient client) {
            output.printResult(client.call(RobotEndpoints.LIST_PINS), createTable()::formatItems);
        }
    }
}
