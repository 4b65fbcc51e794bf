package dev.koru.cli.cluster;

import dev.koru.api.client.KoruClient;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.OutputFiles;
import dev.koru.server.backup.ClusterBackup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Save the inventory, decisions, tokens, audit log and model files.")
final class BackupCommand extends ApiCommand {
    @Parameters(paramLabel = "FILE", description = "File to create.")
    Path file;

    record BackupResult(String file, long sizeBytes) {}

    @Override
    protected void execute(KoruClient client) throws IOException {
        ClusterBackup.writeWithRetries(client, writer -> OutputFiles.createFile(file, writer::writeTo));
        output.printResult(
                new BackupResult(file.toString(), Files.size(file)),
                result -> "Saved " + result.sizeBytes() + " bytes to " + result.file());
    }
}
