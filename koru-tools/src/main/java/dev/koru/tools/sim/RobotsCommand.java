package dev.koru.tools.sim;

import dev.koru.cli.common.ClusterDirectoryOption;
import dev.koru.cli.common.ExitCodes;
import dev.koru.runtime.NodeAddress;
import dev.koru.simulator.scenario.Checks;
import dev.koru.simulator.worker.RobotWorker;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "robots", description = "Run a share of the robots of a 'koru sim run --listen' until that run ends.")
final class RobotsCommand implements Callable<Integer> {
    @Option(
            names = "--coordinator",
            paramLabel = "HOST:PORT",
            required = true,
            converter = CoordinatorAddressConverter.class,
            description = "The --listen address of the run.")
    NodeAddress coordinator;

    @Option(names = "--threads", paramLabel = "N", description = "Event loop threads (default: one per core).")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Mixin
    ClusterDirectoryOption clusterDirectory;

    @Override
    public Integer call() throws IOException {
        Checks.requireRange("--threads", threadCount, 1, 1_024);
        RobotWorker.runRobots(clusterDirectory.getDirectory(), coordinator, threadCount);
        return ExitCodes.SUCCESS;
    }
}
