package dev.koru.tools.sim;

import dev.koru.api.Validation;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.simulator.deterministic.SeedResult;
import dev.koru.simulator.deterministic.SeedRun;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the deterministic simulation on all cores. */
@Command(
        name = "seeds",
        description = "Run whole clusters under random faults in virtual time, and check the promises.")
final class SeedsCommand implements Callable<Integer> {
    record Result(
            int seedCount,
            long eventCount,
            long faultCount,
            long decisionCount,
            long gateRollbackCount,
            long probeCount,
            List<SeedResult> failedSeeds) {}

    @Mixin
    OutputOptions output;

    @Option(names = "--first", paramLabel = "SEED", description = "First seed (default: 1).")
    long firstSeed = 1;

    @Option(
            names = "--count",
            paramLabel = "COUNT",
            description = "Number of seeds (default: 100). With 1, the nodes' logs and the faults are printed.")
    int seedCount = 100;

    @Override
    public Integer call() {
        Validation.requireRange("--count", seedCount, 1, 10_000_000);
        System.setProperty("org.slf4j.simpleLogger.log.dev.koru", seedCount == 1 ? "info" : "off");
        List<SeedResult> results = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(this::runSeed)
                .toList();
        Result result = new Result(
                seedCount,
                results.stream().mapToLong(SeedResult::eventCount).sum(),
                results.stream().mapToLong(SeedResult::faultCount).sum(),
                results.stream().mapToLong(SeedResult::decisionCount).sum(),
                results.stream().mapToLong(SeedResult::gateRollbackCount).sum(),
                results.stream().mapToLong(SeedResult::probeCount).sum(),
                results.stream().filter(seed -> !seed.failures().isEmpty()).toList());
        output.printResult(
                result,
                totals ->
                        "%d of %d seeds failed (%d events, %d faults, %d decisions, %d probes, %d rollbacks by the gate)"
                                .formatted(
                                        totals.failedSeeds().size(),
                                        totals.seedCount(),
                                        totals.eventCount(),
                                        totals.faultCount(),
                                        totals.decisionCount(),
                                        totals.probeCount(),
                                        totals.gateRollbackCount()));
        return result.failedSeeds().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }

    private SeedResult runSeed(long seed) {
        SeedResult result = SeedRun.runSeed(seed);
        result.failures().forEach(failure -> output.printProgress("seed " + seed + ": " + failure));
        return result;
    }
}
