package dev.koru.cli.cluster;

import dev.koru.api.client.KoruClient;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.FileLocations;
import dev.koru.server.backup.ClusterBackup;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Save the inventory, decisions, tokens, audit log and model files.")
final class BackupCommand extends ApiCommand {
    @Parameters(paramLabel = "FILE", description = "File or s3://BUCKET/KEY to create.")
    String file;

    private long sizeBytes;

    record BackupResult(String file, long sizeBytes, List<String> missingModels) {}

    @Override
    protected void execute(KoruClient client) throws IOException {
        Map<String, String> failuresByModel =
                ClusterBackup.writeWithRetries(client, writer -> sizeBytes = FileLocations.createFile(file, writer));
        failuresByModel.forEach((name, failure) -> {
            output.printProgress(("The backup lacks model %1$s: %2$s. If no controller has its file intact, run"
                            + " 'koru model register FILE --name %1$s', or 'koru model delete %1$s' if it is unused.")
                    .formatted(name, failure));
            setExitCode(ExitCodes.BACKUP_INCOMPLETE);
        });
        output.printResult(
                new BackupResult(file, sizeBytes, List.copyOf(failuresByModel.keySet())),
                result -> "Saved " + result.sizeBytes() + " bytes to " + result.file());
    }
}
