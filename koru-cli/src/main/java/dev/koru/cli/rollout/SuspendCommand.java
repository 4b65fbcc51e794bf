package dev.koru.cli.rollout;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.cli.common.ClusterDirectoryOption;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.cluster.RolloutSuspender;
import dev.koru.netty.SystemEnvironment;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.Credentials;
import dev.koru.server.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The emergency stop. It talks to the gateways, not to the API. */
@Command(
        name = "suspend",
        description = "Revert a rollout's robots through the gateways, without a controller majority.")
final class SuspendCommand implements Callable<Integer> {
    @Mixin
    ClusterDirectoryOption clusterDirectory;

    @Mixin
    OutputOptions output;

    @Parameters(paramLabel = "ROLLOUT", description = "Name or id of an active rollout.")
    String rollout;

    @Option(
            names = "--reason",
            paramLabel = "TEXT",
            description = "Recorded with the rollback once a majority returns.")
    String reason = "emergency stop";

    @Override
    public Integer call() throws IOException {
        Path root = clusterDirectory.getDirectory();
        List<NodeAddress> gateways =
                new ClusterDirectory(root).readDescription().cluster().listGatewayAddresses();
        Credentials operator = Credentials.loadOperator(root);
        try (SystemEnvironment environment = new SystemEnvironment(root, operator)) {
            RolloutSuspender.Result result = new RolloutSuspender(
                            environment.getNetwork(),
                            environment.createEventLoop("suspend"),
                            operator.getCompatibleIdentity())
                    .suspend(gateways, rollout, reason)
                    .join();
            if (result.acceptingGateways().isEmpty()) {
                throw new ApiException(
                        ErrorCode.OUTCOME_UNKNOWN, "no gateway acknowledged the order; repeat the command");
            }
            output.printResult(result, SuspendCommand::formatResult);
            return ExitCodes.SUCCESS;
        } catch (CompletionException e) {
            throw e.getCause() instanceof IOException cause
                    ? new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(cause.getMessage()))
                    : e;
        }
    }

    private static String formatResult(RolloutSuspender.Result result) {
        String accepted =
                "Suspended %s on %s (%d robot connections). The rollback is saved once the controllers have a majority."
                        .formatted(
                                result.rollout(),
                                String.join(", ", result.acceptingGateways()),
                                result.connectedRobotCount());
        return result.unreachableGateways().isEmpty()
                ? accepted
                : accepted + "\nUnreachable: " + String.join(", ", result.unreachableGateways())
                        + ". The other gateways keep relaying the order.";
    }
}
