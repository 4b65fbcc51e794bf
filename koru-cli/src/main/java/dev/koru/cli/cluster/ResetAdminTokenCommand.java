package dev.koru.cli.cluster;

import dev.koru.cli.common.ClusterDirectoryOption;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.backup.AdminTokenRecovery;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "reset-admin-token",
        description = "Create a new admin token with the cluster directory's keys, and write it to admin.token.")
final class ResetAdminTokenCommand implements Callable<Integer> {
    @Mixin
    ClusterDirectoryOption clusterDirectory;

    @Mixin
    OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        output.printResult(
                new AdminTokenRecovery(new ClusterDirectory(clusterDirectory.getDirectory())).createToken(),
                token -> "Wrote token %s to %s. The previous one is valid until 'koru token revoke'."
                        .formatted(token.name(), token.tokenFile()));
        return ExitCodes.SUCCESS;
    }
}
