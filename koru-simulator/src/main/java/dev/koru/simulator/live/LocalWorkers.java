package dev.koru.simulator.live;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.koru.runtime.NodeAddress;
import dev.koru.server.local.KoruLauncher;
import dev.koru.simulator.worker.WorkerProtocol;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;

/** Starts robot workers as child processes. */
final class LocalWorkers {
    /** A robot has two sockets and a third while it downloads, and a process may be limited to 20,000. */
    private static final int MAX_ROBOTS_PER_WORKER = 7_000;

    private static final int MIN_ROBOTS_PER_THREAD = 1_500;

    /**
     * Real robots do not pause together for garbage collection or recompilation, and do not share cores with the compilers
     * of other robots.
     */
    private static final String LOW_PAUSE_OPTIONS = selectCollectorOptions() + " -XX:+AlwaysPreTouch"
            + " -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0"
            + " -XX:MaxInlineLevel=4 -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000"
            + " -XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=10";

    /** A robot keeps several models in memory, in arrays that grow by doubling. */
    private static final long HEAP_PER_MODEL_BYTE = 6;

    private LocalWorkers() {}

    static int countWorkers(int robotCount) {
        return (robotCount + MAX_ROBOTS_PER_WORKER - 1) / MAX_ROBOTS_PER_WORKER;
    }

    /**
     * ZGC's heap is shared memory, for which Linux disables huge pages by default. The robots' threads then need about a third
     * more CPU time, but not every JDK has Shenandoah. See journal/first-rollback.md.
     */
    private static String selectCollectorOptions() {
        try {
            HotSpotDiagnosticMXBean diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
            diagnostics.getVMOption("ShenandoahGCHeuristics");
            diagnostics.getVMOption("UseTransparentHugePages");
            return "-XX:+UseShenandoahGC -XX:+UseTransparentHugePages";
        } catch (IllegalArgumentException unknownOption) {
            return "-XX:+UseZGC -XX:ZAllocationSpikeTolerance=1";
        }
    }

    static void startWorkers(
            int workerCount,
            int robotCount,
            long modelSizeBytes,
            NodeAddress coordinator,
            Path clusterDirectory,
            Path logDirectory)
            throws IOException {
        int robotsPerWorker = robotCount / workerCount;
        int threadCount = Math.max(
                1,
                Math.min(
                        robotsPerWorker / MIN_ROBOTS_PER_THREAD,
                        Runtime.getRuntime().availableProcessors() / workerCount));
        long heapMebibytes =
                128 + robotsPerWorker / 2 + ((robotsPerWorker * HEAP_PER_MODEL_BYTE * modelSizeBytes) >> 20);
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
            builder.environment().merge("KORU_JAVA_OPTIONS", javaOptions, (user, defaults) -> defaults + " " + user);
            builder.start();
        }
    }
}
