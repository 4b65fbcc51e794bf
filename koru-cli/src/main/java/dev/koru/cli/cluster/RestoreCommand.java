package dev.koru.cli.cluster;

import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.FileLocations;
import dev.koru.cli.common.OutputOptions;
import dev.koru.cli.server.NodeDirectoryOption;
import dev.koru.server.NodeRecovery;
import dev.koru.server.backup.ClusterBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Restores a backup on a stopped node. */
@Command(
        name = "restore",
        description = "Replace the controller state of this stopped node with a backup. Run it on one controller.")
final class RestoreCommand implements Callable<Integer> {
    record Result(String backupFile) {}

    @Mixin
    NodeDirectoryOption nodeDirectory;

    @Mixin
    OutputOptions output;

    @Parameters(paramLabel = "FILE", description = "File or s3://BUCKET/KEY written by 'cluster backup'.")
    String file;

    @Override
    public Integer call() throws IOException {
        ClusterBackup backup;
        try (NodeRecovery recovery = new NodeRecovery(nodeDirectory.getLayout())) {
            backup = FileLocations.readFile(file, recovery::restoreController);
        }
        Path dataDirectory = nodeDirectory.getLayout().getDataDirectory();
        output.printResult(
                new Result(file),
                result -> backup.describeOmittedModels() + "Restored " + file + " into " + dataDirectory
                        + ". Start the nodes, and for each other controller run: koru node rejoin NAME --yes\n"
                        + RecoverCommand.CONTROLLER_NOTICE);
        return ExitCodes.SUCCESS;
    }
}
