package dev.koru.benchmark.log;

import dev.koru.security.ClusterAuthority;
import dev.koru.runtime.LocalDisk;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Three {@link ReplicaMain} processes in a temporary directory. Koru has the heap limit of its server. */
final class ReplicaGroup implements AutoCloseable {
    private static final int REPLICA_COUNT = 3;
    private static final int MAX_POLL_COUNT = 600;
    private static final long POLL_PERIOD_MILLIS = 50;

    private final Path directory;
    private final List<Process> processes = new ArrayList<>();

    ReplicaGroup(ReplicaMain.Implementation implementation, Path parentDirectory) throws IOException {
        directory =
                Files.createTempDirectory(parentDirectory, "koru-log-benchmark").toAbsolutePath();
        ClusterAuthority.create().save(directory);
        Set<String> ports = findFreePorts();
        String classPath = System.getProperty("java.class.path");
        if (implementation == ReplicaMain.Implementation.SOFAJRAFT) {
            classPath = System.getProperty("sofajraft.classPath") + File.pathSeparator + classPath;
        }
        for (String port : ports) {
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    implementation == ReplicaMain.Implementation.KORU ? "-Xmx1400m" : "-Xmx4g",
                    "-XX:+ExitOnOutOfMemoryError",
                    "-XX:+UseG1GC",
                    "-XX:MaxGCPauseMillis=50",
                    "--enable-native-access=ALL-UNNAMED",
                    "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
                    "-cp",
                    classPath,
                    ReplicaMain.class.getName(),
                    implementation.name(),
                    directory.toString(),
                    port));
            command.addAll(ports);
            processes.add(new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start());
        }
    }

    Process awaitLeader() throws InterruptedException {
        for (int poll = 0; poll < MAX_POLL_COUNT; poll++) {
            Process process = processes.get(poll % REPLICA_COUNT);
            if (Boolean.parseBoolean(sendRequest(process, "is-leader"))) {
                return process;
            }
            Thread.sleep(POLL_PERIOD_MILLIS);
        }
        throw new IllegalStateException("No leader was elected");
    }

    /** Generates load inside {@code leader}, and returns once every replica has applied exactly the proposed commands. */
    LoadGenerator.Result runLoad(Process leader, double megabytesPerSecond, int seconds) throws InterruptedException {
        String[] fields = sendRequest(leader, "load " + megabytesPerSecond + " " + seconds)
                .split(" ", -1);
        String expectedDigest = sendRequest(leader, "proposed-digest");
        for (int poll = 0; poll < MAX_POLL_COUNT; poll++) {
            if (processes.stream()
                    .allMatch(process -> sendRequest(process, "applied-digest").equals(expectedDigest))) {
                return new LoadGenerator.Result(
                        Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
            }
            Thread.sleep(POLL_PERIOD_MILLIS);
        }
        throw new IllegalStateException("A replica did not reach digest " + expectedDigest);
    }

    /** Returns the user and system time of all threads, including the compiler and the garbage collector. */
    double getCpuSeconds() {
        return processes.stream()
                        .mapToLong(process ->
                                process.info().totalCpuDuration().orElseThrow().toMillis())
                        .sum()
                / 1e3;
    }

    @Override
    public void close() throws IOException {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        LocalDisk.open(Objects.requireNonNull(directory.getParent()))
                .delete(directory.getFileName().toString());
    }

    private static String sendRequest(Process process, String request) {
        new PrintStream(process.getOutputStream(), true, StandardCharsets.UTF_8).println(request);
        return process.inputReader()
                .lines()
                .filter(line -> line.startsWith(ReplicaMain.RESPONSE_PREFIX))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("A replica exited during request '" + request + "'"))
                .substring(ReplicaMain.RESPONSE_PREFIX.length());
    }

    private static Set<String> findFreePorts() throws IOException {
        Set<String> ports = new TreeSet<>();
        while (ports.size() < REPLICA_COUNT) {
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                ports.add(Integer.toString(socket.getLocalPort()));
            }
        }
        return ports;
    }
}
