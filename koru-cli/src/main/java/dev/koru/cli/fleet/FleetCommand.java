package dev.koru.cli.fleet;

import dev.koru.api.Validation;
import dev.koru.api.access.RobotRevocation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.csv.InventoryCsv;
import dev.koru.api.endpoint.AccessEndpoints;
import dev.koru.api.endpoint.FleetEndpoints;
import dev.koru.api.endpoint.NoParameters;
import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.ComponentQuery;
import dev.koru.api.fleet.FleetSummary;
import dev.koru.api.fleet.Robot;
import dev.koru.api.fleet.RobotQuery;
import dev.koru.api.fleet.RobotRetirement;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ComponentOption;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.FleetNames;
import dev.koru.cli.common.OutputOptions;
import dev.koru.cli.common.ProgressBar;
import dev.koru.cli.common.ReasonOption;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru fleet} command group. */
@Command(
        name = "fleet",
        description = "Import and inspect the robot inventory.",
        subcommands = {
            FleetCommand.Validate.class,
            ImportCommand.class,
            FleetCommand.ImportHistory.class,
            FleetCommand.ListCohorts.class,
            FleetCommand.ListRobots.class,
            FleetCommand.Retire.class,
            FleetCommand.Revoke.class
        })
public final class FleetCommand {
    static final String INVENTORY_DESCRIPTION = "CSV file with the columns robot_id, site, hardware_revision, task.";

    static String formatSummary(FleetSummary fleet) {
        return TextFormats.formatCount(fleet.robotCount(), "robot") + ", "
                + TextFormats.formatCount(fleet.siteCount(), "site") + ", "
                + TextFormats.formatCount(fleet.cohortCount(), "cohort");
    }

    @Command(name = "validate", description = "Check an inventory file without contacting a cluster.")
    static final class Validate implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = INVENTORY_DESCRIPTION)
        Path file;

        @Mixin
        OutputOptions output;

        @Override
        public Integer call() throws IOException {
            Validation.require(!Files.isDirectory(file), file + " is a directory");
            try (InputStream input = Files.newInputStream(file)) {
                output.printResult(
                        FleetSummary.of(InventoryCsv.read(input)), fleet -> "Valid: " + formatSummary(fleet));
            }
            return ExitCodes.SUCCESS;
        }
    }

    @Command(name = "retire", description = "Remove robots from the inventory. Gateways then refuse them.")
    static final class Retire extends ApiCommand {
        @Parameters(paramLabel = "ROBOT", arity = "1..*", description = "The robot_id of the inventory.")
        List<String> robotIds;

        @Mixin
        ReasonOption reason;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(FleetEndpoints.RETIRE_ROBOTS, new RobotRetirement(robotIds, reason.getText())),
                    fleet -> "Retired. The fleet has " + formatSummary(fleet));
        }
    }

    @Command(name = "import-history", description = "Import past event counts as the gate's baselines.")
    static final class ImportHistory extends ApiCommand {
        @Parameters(paramLabel = "FILE", description = "CSV file with one row per cohort and period.")
        Path file;

        @Override
        protected void execute(KoruClient client) throws IOException {
            output.printResult(
                    client.upload(
                            ReportEndpoints.IMPORT_HISTORY,
                            new NoParameters(),
                            ProgressBar.trackFile(file, "Uploading", output)),
                    history -> "Imported " + history.rowCount() + " rows for " + history.cohortCount() + " cohorts"
                            + (history.ignoredRowCount() == 0
                                    ? ""
                                    : "; " + history.ignoredRowCount()
                                            + " of them are over a week older than the newest and were ignored"));
        }
    }

    @Command(name = "cohorts", description = "List the cohorts and their models.")
    static final class ListCohorts extends ApiCommand {
        @Mixin
        ComponentOption component;

        @Override
        protected void execute(KoruClient client) {
            FleetNames names = new FleetNames(client);
            TextTable<Cohort> table = new TextTable<Cohort>()
                    .addColumn("ID", Cohort::id)
                    .addColumn("SITE", Cohort::site)
                    .addColumn("HARDWARE", Cohort::hardwareRevision)
                    .addColumn("TASK", Cohort::task)
                    .addColumn("ROBOTS", Cohort::robotCount)
                    .addColumn("DESIRED", cohort -> names.formatModel(cohort.desiredModel()))
                    .addColumn("KNOWN-GOOD", cohort -> names.formatModel(cohort.knownGoodModel()))
                    .addColumn("ROLLOUT", Cohort::rollout)
                    .addColumn("LABELS", cohort -> String.join(" ", cohort.labels()));
            output.printResult(
                    client.call(FleetEndpoints.LIST_COHORTS, new ComponentQuery(component.getName())),
                    table::formatItems);
        }
    }

    @Command(name = "robots", description = "List robots.")
    static final class ListRobots extends ApiCommand {
        @Option(names = "--site", paramLabel = "SITE", description = "Only this site.")
        @Nullable
        String site;

        @Option(
                names = "--cohort",
                paramLabel = "COHORT",
                description = "Only this cohort: SITE/HARDWARE/TASK or its id.")
        @Nullable
        String cohort;

        @Option(names = "--robot", paramLabel = "ROBOT", description = "Only this robot.")
        @Nullable
        String robotId;

        @Override
        protected void execute(KoruClient client) {
            FleetNames names = new FleetNames(client);
            Integer cohortId = cohort == null ? null : names.parseCohort(cohort);
            TextTable<Robot> table = new TextTable<Robot>()
                    .addColumn("ROBOT", Robot::robotId)
                    .addColumn("COHORT", robot -> names.formatCohort(robot.cohortId()))
                    .addColumn("REVOKED", Robot::revoked);
            output.printResult(
                    client.call(FleetEndpoints.LIST_ROBOTS, new RobotQuery(site, cohortId, robotId)),
                    table::formatItems);
        }
    }

    @Command(name = "revoke", description = "Revoke a robot's certificates.")
    static final class Revoke extends ApiCommand {
        @Parameters(paramLabel = "ROBOT", description = "The robot_id of the inventory.")
        String robotId;

        @Mixin
        ReasonOption reason;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(AccessEndpoints.REVOKE_ROBOT, new RobotRevocation(robotId, reason.getText())),
                    robot -> "Revoked robot " + robot.robotId());
        }
    }
}
