package dev.koru.tools.sim;

import dev.koru.api.client.ClientProfile;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.simulator.live.LiveRunner;
import dev.koru.simulator.live.RunOptions;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code koru demo} command. */
@Command(
        name = "demo",
        description = "Start a local cluster and a small fleet, roll back a bad model and promote a good one.")
public final class DemoCommand implements Callable<Integer> {
    @Option(names = "--keep-running", description = "Leave the cluster and the robots running until interrupted.")
    boolean keepRunning;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Seed of the fleet and its events (default: ${DEFAULT-VALUE}).")
    long seed = 1;

    @Mixin
    OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String scenarioYaml;
        try (InputStream input = DemoCommand.class.getResourceAsStream("demo.yaml")) {
            scenarioYaml = new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
        output.printProgress(ScenarioLoader.parse(scenarioYaml).description());
        RunOptions options =
                new RunOptions(scenarioYaml, seed, null, null, null, null, keepRunning, /* printsPhases= */ false);
        try (LiveRunner runner = new LiveRunner(options, output::printProgress)) {
            LiveRunner.Report report = runner.runScenario();
            output.printResult(report.result(), result -> ReportFormatter.formatReport(report, options.printsPhases()));
            if (keepRunning) {
                printAccess(report.clusterDirectory().root());
                new CountDownLatch(1).await();
            }
            return report.result().passed() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
        }
    }

    private void printAccess(Path clusterDirectory) throws IOException {
        ClientProfile profile = ClientProfile.read(clusterDirectory);
        output.printProgress("""

                The cluster and the robots keep running. Press Ctrl-C to stop and delete them.
                  Dashboard: %s (the token is in %s)
                  Commands:  export KORU_CLUSTER_DIRECTORY=%s; koru rollout explain release-1
                """.formatted(profile.endpoints().get(0), profile.tokenFile(), clusterDirectory));
    }
}
