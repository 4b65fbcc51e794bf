package dev.koru.cli.cluster;

import dev.koru.cli.common.ClusterDirectoryOption;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.FileLocations;
import dev.koru.cli.common.OutputOptions;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.backup.ClusterRebuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "drill",
        description = "Restore a backup into a separate local cluster, which cannot reach the live one.")
final class DrillCommand implements Callable<Integer> {
    @Mixin
    ClusterDirectoryOption clusterDirectory;

    @Mixin
    OutputOptions output;

    @Parameters(
            index = "0",
            paramLabel = "BACKUP",
            description = "File or s3://BUCKET/KEY written by 'cluster backup'.")
    String backupLocation;

    @Parameters(index = "1", paramLabel = "DIRECTORY", description = "The cluster directory to create.")
    Path drillDirectory;

    @Override
    public Integer call() throws IOException {
        return FileLocations.readFile(backupLocation, this::createDrill);
    }

    private int createDrill(Path backupFile) throws IOException {
        ClusterRebuilder rebuilder =
                ClusterRebuilder.open(new ClusterDirectory(clusterDirectory.getDirectory()), backupFile);
        output.printResult(
                rebuilder.createDrill(drillDirectory),
                description -> rebuilder.backup().describeOmittedModels()
                        + "The backup is intact. To inspect it, run: koru cluster start --cluster-directory "
                        + drillDirectory);

        return ExitCodes.SUCCESS;
    }
}
