package dev.koru.cli.access;

import dev.koru.api.Validation;
import dev.koru.api.access.EnrollmentGateways;
import dev.koru.api.access.RobotRevocation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.AccessEndpoints;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ReasonOption;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru enrollment} command group. */
@Command(
        name = "enrollment",
        description = "Control how robots enroll.",
        subcommands = {EnrollmentCommand.Reset.class, EnrollmentCommand.Gateways.class})
public final class EnrollmentCommand {
    @Command(name = "reset", description = "Let a robot that has lost its key enroll again with an enroller token.")
    static final class Reset extends ApiCommand {
        @Parameters(paramLabel = "ROBOT", description = "The robot's id in the inventory.")
        String robotId;

        @Mixin
        ReasonOption reason;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(AccessEndpoints.RESET_ENROLLMENT, new RobotRevocation(robotId, reason.getText())),
                    robot -> "Robot " + robot.robotId() + " can enroll with a new key.");
        }
    }

    @Command(name = "gateways", description = "Show or set the gateway addresses that new robots receive.")
    static final class Gateways extends ApiCommand {
        @Parameters(paramLabel = "HOST:BASE_PORT", description = "New addresses, such as that of a load balancer.")
        List<String> addresses = new ArrayList<>();

        @Option(names = "--nodes", description = "Return to the addresses of the gateway nodes.")
        boolean useNodes;

        @Override
        protected void execute(KoruClient client) {
            Validation.require(!useNodes || addresses.isEmpty(), "--nodes cannot be combined with addresses");
            output.printResult(
                    useNodes || !addresses.isEmpty()
                            ? client.call(AccessEndpoints.SET_ENROLLMENT_GATEWAYS, new EnrollmentGateways(addresses))
                            : client.call(AccessEndpoints.GET_ENROLLMENT_GATEWAYS),
                    result -> String.join("\n", result.gateways()));
        }
    }
}
