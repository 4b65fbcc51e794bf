package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.json.Yaml;
import dev.koru.api.report.TotalsQuery;
import dev.koru.runtime.LocalDisk;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.local.KoruLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Installs a cluster as on separate machines, and follows one runbook after another with the commands that the manual prints.
 * After each, the cluster is healthy and has every report that a real agent has delivered.
 */
class RunbooksIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_PERIOD = Duration.ofMillis(250);
    private static final int REPORTS_PER_STEP = 3;

    @TempDir
    Path directory;

    private final Map<String, Process> servers = new HashMap<>();
    private final List<Integer> basePorts = ClusterSpec.createLocal(5, 0).nodes().stream()
            .map(NodeSpec::basePort)
            .toList();
    private ReportingRobot robot;
    private int reportCount;

    @AfterEach
    void stopProcesses() throws IOException {
        List.copyOf(servers.keySet()).forEach(this::stopServer);
        if (robot != null) {
            robot.close();
        }
    }

    @Test
    void everyRunbookEndsHealthyAndLosesNoReport() throws Exception {
        installCluster();
        checkCluster();

        runPrintedCommand("koru node set-regions koru1=east koru2=west koru3=europe");
        assertThat(runCommand("koru cluster status")).containsPattern("koru3 .* europe ");
        checkCluster();
        runCommand("koru node set-regions koru1= koru2= koru3=");

        stopServer("koru2");
        LocalDisk.open(getMachineDirectory("koru2")).delete("volume");
        startServer("koru2");
        checkCluster();

        runPrintedCommand("koru cluster backup koru.backup");
        runPrintedCommand("koru cluster drill koru.backup drill");
        try {
            runPrintedCommand("koru cluster start --cluster-directory drill");
            assertThat(runCommand("koru model list --cluster-directory drill")).contains("base");
        } finally {
            runCommand("koru cluster stop --cluster-directory drill");
        }

        stopServer("koru1");
        runPrintedCommand("koru cluster restore koru.backup --node-directory /var/lib/koru");
        startServer("koru1");
        runPrintedCommand("koru node rejoin koru2 --yes");
        runPrintedCommand("koru node rejoin koru3 --yes");
        runCommand("koru model baseline base");
        checkCluster();

        List.of("koru1", "koru2", "koru3").forEach(this::stopServer);
        runPrintedCommand("koru cluster recover --node-directory /var/lib/koru --controller --partitions 0");
        startServer("koru1");
        runCommand("koru node remove koru2");
        runCommand("koru node remove koru3");
        runCommand("koru model baseline base");
        checkCluster();

        runPrintedCommand("koru node add koru4 --host koru4.example.com --base-port 7400");
        installNode("koru4");
        checkCluster();

        runPrintedCommand("koru node replace koru1 koru5 --host koru1.example.com --base-port 7400");
        installNode("koru5");
        checkCluster();
        stopServer("koru1");

        runPrintedCommand("koru node remove koru4");
        checkCluster();
        stopServer("koru4");

        Files.delete(directory.resolve("cluster/admin.token"));
        runPrintedCommand("koru cluster reset-admin-token");
        checkCluster();
    }

    /** The nodes run as containers do: each has its data on a volume that {@code node format} prepares. */
    private void installCluster() throws Exception {
        Yaml.write(
                directory.resolve("nodes.yaml"),
                new ClusterSpec(
                        IntStream.range(0, 3)
                                .mapToObj(index -> new NodeSpec(
                                        "koru" + (index + 1),
                                        "127.0.0.1",
                                        basePorts.get(index),
                                        List.of(NodeRole.values())))
                                .toList(),
                        1));
        runPrintedCommand("koru cluster init nodes.yaml");
        for (String name : List.of("koru1", "koru2", "koru3")) {
            moveNodeDirectory(name);
            LocalDisk.open(getMachineDirectory(name)).delete("data");
            assertThat(startProcess(name, "koru node format").waitFor()).isZero();
            startServer(name);
        }
        Files.writeString(directory.resolve("fleet.csv"), "robot_id,site,hardware_revision,task\nr1,bonn,a,pick\n");
        Files.writeString(directory.resolve("base.bin"), "base");
        runCommand("koru fleet import fleet.csv");
        runCommand("koru model register base.bin --name base --known-good");
        robot = new ReportingRobot(directory, "r1");
    }

    private void checkCluster() throws Exception {
        for (int index = 0; index < REPORTS_PER_STEP; index++) {
            robot.sendReport("\"takeover_count\":0");
        }
        reportCount += REPORTS_PER_STEP;
        KoruClient client =
                new ClusterDirectory(directory.resolve("cluster")).connect().withRetryTimeout(TIMEOUT);
        assertThat(Polling.pollUntil(
                        () -> client.cluster().getClusterStatus().warnings(), List::isEmpty, POLL_PERIOD, TIMEOUT))
                .isEmpty();
        assertThat(Polling.pollUntil(
                        () -> client.call(ReportEndpoints.GET_TOTALS, new TotalsQuery(null, false))
                                .reportCount(),
                        count -> count >= reportCount,
                        POLL_PERIOD,
                        TIMEOUT))
                .isEqualTo(reportCount);
        Files.deleteIfExists(directory.resolve("reports.csv"));
        runCommand("koru report export reports.csv");
        assertThat(Files.readAllLines(directory.resolve("reports.csv")))
                .hasSize(1 + reportCount)
                .doesNotHaveDuplicates();
        assertThat(robot.readActiveModel()).isEqualTo("base");
    }

    /** Runs a command of the manual, with addresses on this machine. {@code /var/lib/koru} is the directory of koru1. */
    private void runPrintedCommand(String command) throws Exception {
        assertThat(Files.readString(Path.of("../docs/operations.md")) + Files.readString(Path.of("../docs/backup.md")))
                .contains(command);
        runCommand(command.replace("koru4.example.com --base-port 7400", "127.0.0.1 --base-port " + basePorts.get(3))
                .replace("koru1.example.com --base-port 7400", "127.0.0.1 --base-port " + basePorts.get(4))
                .replace("/var/lib/koru", "koru1"));
    }

    /** Repeats the command while the cluster is unavailable, and returns its output. */
    private String runCommand(String command) throws Exception {
        Path outputFile = directory.resolve("koru1.output");
        int exitCode = Polling.pollUntil(
                () -> createProcess("koru1", command)
                        .redirectOutput(outputFile.toFile())
                        .start()
                        .waitFor(),
                code -> code != ErrorCode.UNAVAILABLE.getExitCode() && code != ErrorCode.OUTCOME_UNKNOWN.getExitCode(),
                POLL_PERIOD,
                TIMEOUT);
        String output = Files.readString(outputFile);
        assertThat(exitCode).as("%s: %s", command, output).isZero();
        return output;
    }

    private void installNode(String name) throws IOException {
        moveNodeDirectory(name);
        startServer(name);
    }

    private void moveNodeDirectory(String name) throws IOException {
        Files.move(directory.resolve("cluster/nodes").resolve(name), getMachineDirectory(name));
    }

    private Path getMachineDirectory(String name) {
        return directory.resolve(name);
    }

    private void startServer(String name) throws IOException {
        servers.put(name, startProcess(name, "koru server --node-directory " + name));
    }

    private void stopServer(String name) {
        servers.remove(name).destroyForcibly().onExit().join();
    }

    private Process startProcess(String nodeName, String command) throws IOException {
        return createProcess(nodeName, command)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve(nodeName + ".log").toFile()))
                .start();
    }

    private ProcessBuilder createProcess(String nodeName, String command) {
        ProcessBuilder builder = KoruLauncher.createProcess(
                        Stream.of(command.split(" ")).skip(1).toList())
                .directory(directory.toFile())
                .redirectErrorStream(true);
        builder.environment().put("KORU_CLUSTER_DIRECTORY", "cluster");
        if (command.startsWith("koru node format") || command.contains("--node-directory")) {
            builder.environment().put("KORU_NODE_DIRECTORY", nodeName);
            builder.environment().put("KORU_DATA_DIRECTORY", "volume");
        }
        return builder;
    }
}
