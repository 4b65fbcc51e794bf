package dev.koru.cli.fleet;

import dev.koru.api.client.KoruClient;
import dev.koru.api.client.RequestBody;
import dev.koru.api.endpoint.FleetEndpoints;
import dev.koru.api.fleet.ImportOptions;
import dev.koru.api.fleet.ImportPreview;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.PreviewOptions;
import dev.koru.cli.common.ProgressBar;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Add or move robots. The whole file takes effect, or none of it.")
final class ImportCommand extends ApiCommand {
    @Parameters(paramLabel = "FILE", description = FleetCommand.INVENTORY_DESCRIPTION)
    Path file;

    @Option(names = "--replace", description = "Also retire the robots that the file does not list.")
    boolean replace;

    @Mixin
    PreviewOptions preview;

    @Override
    protected void execute(KoruClient client) throws IOException {
        ImportOptions options = new ImportOptions(replace, preview.isConfirmed());
        RequestBody content = ProgressBar.trackFile(file, "Uploading", output);
        if (preview.isDryRun()) {
            output.printResult(
                    client.upload(FleetEndpoints.PREVIEW_IMPORT, options, content), ImportCommand::formatPreview);
        } else {
            output.printResult(
                    client.upload(FleetEndpoints.IMPORT_INVENTORY, options, content),
                    fleet -> "Imported. The fleet has " + FleetCommand.formatSummary(fleet));
        }
    }

    private static String formatPreview(ImportPreview result) {
        StringBuilder text = new StringBuilder("The import would add %d robots, move %d and retire %d, leaving %s.\n"
                .formatted(
                        result.addedRobotCount(),
                        result.movedRobotCount(),
                        result.retiredRobotCount(),
                        FleetCommand.formatSummary(result.fleet())));
        for (ImportPreview.NewCohorts cohorts : result.newCohorts()) {
            text.append("%d new cohorts with %d robots, such as %s, would %s.\n"
                    .formatted(
                            cohorts.cohortCount(),
                            cohorts.robotCount(),
                            cohorts.exampleCohort(),
                            cohorts.model() == null ? "keep their installed model" : "run " + cohorts.model()));
        }
        return text
                + PreviewOptions.formatChanges(result.modelChanges())
                + (result.needsConfirmation() ? "It needs --confirm." : "");
    }
}
