package dev.koru.benchmark.ingest;

import dev.koru.runtime.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Offers the same open-loop load to each system in turn, measures its CPU time and verifies its totals. */
@Command(name = "ingest-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class IngestBenchmark implements Callable<Integer> {
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

    private enum Variant {
        KORU,
        KORU_WITH_SUMMARIES,

        KAFKA
    }

    /** A condition that reads files or sockets. */
    interface Condition {
        boolean isSatisfied() throws IOException;
    }

    @Option(names = "--variants", split = ",", description = "The systems to run: ${COMPLETION-CANDIDATES}.")
    private List<Variant> variants = List.of(Variant.values());

    @Mixin
    private WorkloadOptions workloadOptions = new WorkloadOptions();

    @Option(names = "--warmup-seconds", description = "The unmeasured time before each measurement.")
    private int warmupSeconds = 480;

    @Option(names = "--seconds", description = "The duration of each measurement.")
    private int measuredSeconds = 120;

    @Option(names = "--repeats", description = "How often to run all variants in turn, each time with the next seed.")
    private int repeatCount = 3;

    @Option(names = "--seed", description = "The first seed.")
    private long seed = 1;

    @Option(names = "--kafka-compression", description = "The producers' compression.type.")
    private String kafkaCompression = "lz4";

    @Option(
            names = "--kafka-linger-ms",
            description = "The producers' linger.ms. Above 100, it merges gateway batches.")
    private int kafkaLingerMillis = 10;

    @Option(
            names = "--server-jvm-option",
            description = "An additional option for the measured JVMs, such as a profiler.")
    private List<String> serverOptions = List.of();

    public static void main(String[] arguments) {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
        System.exit(new CommandLine(new IngestBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        System.out.println("variant,seed,reports_per_second,server_cores,reports_per_cpu_second,p50_ms,p99_ms,max_ms");
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            for (Variant variant : variants) {
                System.out.println(variant.name().toLowerCase(Locale.ROOT) + "," + (seed + repeat) + ","
                        + runVariant(
                                variant, new Workload(seed + repeat, workloadOptions)));
            }
        }
        return 0;
    }

    static void waitUntil(String description, Condition condition) throws IOException {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        while (!condition.isSatisfied()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("timed out waiting until " + description);
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
        }
    }

    /** Keeps the directory, with the servers' logs, if the run fails. */
    private String runVariant(Variant variant, Workload workload) throws IOException {
        Path directory = Files.createTempDirectory("koru-ingest-benchmark");
        String row;
        try (ServerProcesses processes = new ServerProcesses(directory, serverOptions);
                IngestSystem system = startSystem(variant, processes, workload)) {
            row = measureSystem(system, processes, workload);
            waitUntil(
                    "the totals of " + variant + " in " + directory + " equal " + workload.getTotals(),
                    () -> system.readTotals().equals(workload.getTotals()));
        }
        LocalDisk.open(directory.resolve("..").normalize())
                .delete(directory.getFileName().toString());
        return row;
    }

    private IngestSystem startSystem(Variant variant, ServerProcesses processes, Workload workload) throws IOException {
        return switch (variant) {
            case KORU -> new KoruSystem(processes, workload, false);
            case KORU_WITH_SUMMARIES -> new KoruSystem(processes, workload, true);
            case KAFKA -> new KafkaSystem(processes, workload, kafkaCompression, kafkaLingerMillis);
        };
    }

    private String measureSystem(IngestSystem system, ServerProcesses processes, Workload workload) {
        LoadGenerator generator = new LoadGenerator(system, workload);
        generator.offerLoad(warmupSeconds);
        generator.takeLatencies();
        long startNanos = System.nanoTime();
        long startCount = generator.getAcknowledgedCount();
        double startCpuSeconds = processes.getCpuSeconds();
        generator.offerLoad(measuredSeconds);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        long reportCount = generator.getAcknowledgedCount() - startCount;
        double cpuSeconds = processes.getCpuSeconds() - startCpuSeconds;
        Histogram latencies = generator.takeLatencies();
        return String.format(
                Locale.ROOT,
                "%.0f,%.3f,%.0f,%d,%d,%d",
                reportCount / seconds,
                cpuSeconds / seconds,
                reportCount / cpuSeconds,
                latencies.getValueAtPercentile(50),
                latencies.getValueAtPercentile(99),
                latencies.getMaxValue());
    }
}
