package dev.koru.tools.sim;

import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.runtime.NodeAddress;
import dev.koru.simulator.live.LiveRunner;
import dev.koru.simulator.live.RunOptions;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "run",
        description =
                "Run a scenario in wall time and check the history. Exits with 1 on a violation or an unexpected outcome.")
final class RunCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "Scenario file.")
    Path file;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Seed of the fleet, its events and the faults (default: ${DEFAULT-VALUE}).")
    long seed = 1;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Override a scenario key, as in fleet.robots=2000. Repeatable.")
    List<String> overrides = new ArrayList<>();

    @Option(
            names = "--cluster-directory",
            paramLabel = "DIRECTORY",
            description = "Use this running cluster, which must have no fleet yet (default: start a local cluster).")
    @Nullable
    Path clusterDirectory;

    @Option(
            names = "--work-directory",
            paramLabel = "DIRECTORY",
            description = "Keep logs and data here (default: a temporary directory, deleted unless the run fails).")
    @Nullable
    Path workDirectory;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Number of robot processes (default: one per 7,000 robots).")
    @Nullable
    Integer workerCount;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            converter = CoordinatorAddressConverter.class,
            description = "Wait here for 'koru sim robots' processes instead of starting them.")
    @Nullable
    NodeAddress listenAddress;

    @Mixin
    OutputOptions output;

    @Override
    public Integer call() throws IOException {
        RunOptions options = new RunOptions(
                ScenarioLoader.resolve(file, overrides),
                seed,
                clusterDirectory,
                workDirectory,
                workerCount,
                listenAddress,
                /* keepRunning= */ false,
                /* printsPhases= */ true);
        try (LiveRunner runner = new LiveRunner(options, output::printProgress)) {
            LiveRunner.Report report = runner.runScenario();
            output.printResult(report.result(), result -> ReportFormatter.formatReport(report, options.printsPhases()));
            return report.result().passed() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
        }
    }
}
