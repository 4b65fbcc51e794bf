package dev.koru.simulator.live;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.koru.runtime.NodeAddress;
import dev.koru.server.local.KoruLauncher;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.worker.WorkerProtocol;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;

/** Starts robot workers as child processes. */
final class LocalWorkers {
    /** A robot has two sockets and a third while it downloads, and a process may be limited to 20,000. */
    private static final int MAX_ROBOTS_PER_WORKER = 7_000;

    private static final int MIN_REPORTS_PER_THREAD_SECOND = 15_000;

    /**
     * Real robots do not pause together for garbage collection or recompilation, and do not share cores with the compilers
     * of other robots.
     */
    private static final String LOW_PAUSE_OPTIONS = " -XX:+AlwaysPreTouch"
            + " -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0"
            + " -XX:MaxInlineLevel=4 -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000"
            + " -XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=10";

    /** A robot stores no model's bytes, but the chunks on its link are in memory. */
    private static final long MAX_HEAP_PER_DOWNLOAD_BYTES = 1 << 20;

    /** Covers the readings of the last seconds as objects, and a spool of some minutes. */
    private static final long HEAP_PER_READING_PER_SECOND = 1_000;

    private LocalWorkers() {}

    static int countWorkers(int robotCount) {
        return (robotCount + MAX_ROBOTS_PER_WORKER - 1) / MAX_ROBOTS_PER_WORKER;
    }

    /**
     * ZGC's heap is shared memory, for which Linux disables huge pages by default. The robots' threads then need about a third
     * more CPU time, but not every JDK has Shenandoah. See journal/first-rollback.md.
     *
     * <p>Shenandoah's adaptive heuristics take a rollback for an allocation spike, and would start a cycle in every worker during
     * it. A fixed threshold does not, and one that depends on {@code workerNumber} keeps the workers' cycles apart.
     */
    private static String selectCollectorOptions(int workerNumber) {
        try {
            HotSpotDiagnosticMXBean diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
            diagnostics.getVMOption("ShenandoahGCHeuristics");
            diagnostics.getVMOption("UseTransparentHugePages");
            return "-XX:+UseShenandoahGC -XX:+UseTransparentHugePages -XX:+UnlockExperimentalVMOptions"
                    + " -XX:ShenandoahGCHeuristics=static -XX:ShenandoahMinFreeThreshold=" + (18 + workerNumber % 16);
        } catch (IllegalArgumentException unknownOption) {
            return "-XX:+UseZGC -XX:ZAllocationSpikeTolerance=1";
        }
    }

    static void startWorkers(
            int workerCount,
            int robotCount,
            Scenario scenario,
            NodeAddress coordinator,
            Path clusterDirectory,
            Path logDirectory)
            throws IOException {
        int robotsPerWorker = robotCount / workerCount;
        long reportsPerSecond = Math.round(robotsPerWorker
                * scenario.live().actions().stream()
                        .mapToDouble(Action::reportsPerSecond)
                        .max()
                        .orElse(10));
        int threadCount = Math.max(
                1,
                Math.min(
                        (int) (reportsPerSecond / MIN_REPORTS_PER_THREAD_SECOND),
                        Runtime.getRuntime().availableProcessors() / workerCount));
        long modelBytes = robotsPerWorker
                * Math.min(MAX_HEAP_PER_DOWNLOAD_BYTES, scenario.live().modelSizeBytes());
        long readingBytes = reportsPerSecond * scenario.metrics().size() * HEAP_PER_READING_PER_SECOND;
        long heapMebibytes = 128 + robotsPerWorker / 2 + ((modelBytes + readingBytes) >> 20);
        // The heap above the soft limit absorbs the allocations of a rollback during a collection.
        String javaOptions = LOW_PAUSE_OPTIONS
                + " -XX:ActiveProcessorCount=%d -XX:SoftMaxHeapSize=%dm -Xms%dm -Xmx%<dm"
                        .formatted(threadCount + 2, heapMebibytes * 4 / 5, heapMebibytes);
        List<String> arguments = List.of(
                "sim",
                "robots",
                "--cluster-directory",
                clusterDirectory.toString(),
                "--coordinator",
                coordinator.host() + ":" + coordinator.getPort(WorkerProtocol.SERVICE.port()),
                "--threads",
                Integer.toString(threadCount));
        for (int number = 1; number <= workerCount; number++) {
            ProcessBuilder builder = KoruLauncher.createProcess(arguments)
                    .redirectErrorStream(true)
                    .redirectOutput(
                            logDirectory.resolve("worker-" + number + ".log").toFile());
            builder.environment()
                    .merge(
                            "KORU_JAVA_OPTIONS",
                            selectCollectorOptions(number) + javaOptions,
                            (user, defaults) -> defaults + " " + user);
            builder.start();
        }
    }
}
