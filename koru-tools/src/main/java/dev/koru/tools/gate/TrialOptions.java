package dev.koru.tools.gate;

import dev.koru.cli.common.OutputOptions;
import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.scenario.Checks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The options of the commands that run virtual-time trials. */
final class TrialOptions {
    private static final int PROGRESS_LINE_COUNT = 10;

    @Option(names = "--trials", paramLabel = "N", description = "Trials per scenario (default: ${DEFAULT-VALUE}).")
    int trialCount = 100;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of all random draws (default: ${DEFAULT-VALUE}).")
    long seed = 1;

    @Option(
            names = "--trials-per-fleet",
            paramLabel = "N",
            description = "Trials that share a fleet and its history (default: ${DEFAULT-VALUE}).")
    int trialsPerFleet = 50;

    @Option(names = "--threads", paramLabel = "N", description = "Worker threads (default: one per core).")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Override a scenario key, as in rates.per_robot_hour=6 or effects.0.factor=2. Repeatable.")
    List<String> overrides = new ArrayList<>();

    /** Creates a runner that prints its progress toward {@code totalCount} trials. */
    TrialRunner createRunner(int totalCount, OutputOptions output) {
        AtomicInteger completedCount = new AtomicInteger();
        return new TrialRunner(seed, trialCount, trialsPerFleet, () -> {
            int count = completedCount.incrementAndGet();
            if (count % Math.max(1, totalCount / PROGRESS_LINE_COUNT) == 0) {
                output.printProgress(count + " of " + totalCount + " trials done");
            }
        });
    }

    /** Runs {@code task} with its parallel streams limited to {@code --threads}. */
    <T> T runInPool(Supplier<T> task) {
        Checks.requireRange("--threads", threadCount, 1, 1_024);
        ForkJoinPool pool = new ForkJoinPool(threadCount);
        try {
            return CompletableFuture.supplyAsync(task, pool).join();
        } finally {
            pool.shutdownNow();
        }
    }
}
