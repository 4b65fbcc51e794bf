package dev.koru.agent.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.koru.agent.FakeCluster;
import dev.koru.agent.command.KoruAgent;
import dev.koru.agent.local.ControlSocket;
import dev.koru.agent.storage.DiskStorage;
import dev.koru.agent.storage.SpoolBlock;
import dev.koru.runtime.Environment;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.Port;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The agent as a process with its default heap, in environments that must not keep it from its gateway. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class AgentProcessTest {
    private static final String GATEWAY_HOST = "gateway.test";

    private ServerSocket gateway;
    private AgentDirectory directory;
    private Process agent;

    @BeforeEach
    void enrollRobot(@TempDir Path root) throws IOException {
        gateway = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        gateway.setSoTimeout(60_000);
        directory = new AgentDirectory(root);
        FakeCluster.AUTHORITY.issueRobotCredentials("robot").save(directory.getCredentialsDirectory());
        Files.writeString(root.resolve("installed"), "a");
        Files.writeString(root.resolve("hosts"), "127.0.0.1 " + GATEWAY_HOST + "\n");
        Files.writeString(
                directory.getConfigFile(),
                "installed_model: installed\nspool_capacity_mib: 10\ngateways: ['%s:%d']"
                        .formatted(GATEWAY_HOST, gateway.getLocalPort() - Port.ROBOT.getOffset()));
    }

    @AfterEach
    void stopAgent() throws IOException, InterruptedException {
        if (agent != null) {
            agent.destroyForcibly().waitFor();
        }
        gateway.close();
    }

    @ParameterizedTest
    @CsvSource({"ALL_PROXY, socks5", "https_proxy, https"})
    void connectsDirectlyIfItCannotUseTheProxyVariable(String name, String scheme) throws IOException {
        startAgent(Map.of(name, scheme + "://127.0.0.1:" + gateway.getLocalPort()), "");

        assertDirectConnections();
    }

    @Test
    void bypassesTheProxyForEveryAddressOfAnExcludedName() throws IOException {
        Files.writeString(
                directory.root().resolve("hosts"), "127.0.0.1 %1$s\n127.0.0.2 %1$s\n".formatted(GATEWAY_HOST));
        startAgent(Map.of("https_proxy", "127.0.0.1:" + gateway.getLocalPort(), "no_proxy", GATEWAY_HOST), "");

        assertDirectConnections();
    }

    @Test
    void worksWhileNothingReadsItsLog() throws IOException {
        startAgent(Map.of(), "yes >&2 & sleep 1; kill $!;");

        assertDirectConnections();
    }

    @Test
    void hookThatLogsCompletesWhileNothingReadsTheLog() throws Exception {
        configureHook("seq 30000 >&2; touch activated");

        startAgent(Map.of(), "yes >&2 & sleep 1; kill $!;");

        waitForFile("activated");
    }

    @Test
    void hookInheritsNoIgnoredSignal() throws Exception {
        configureHook("grep SigIgn /proc/self/status > signals; touch activated");

        // The agent finds this "timeout" first. Like the one of uutils, it restores no signal.
        startAgent(
                Map.of(),
                "cd '" + directory.root() + "'; echo 'shift 3; exec \"$@\"' > timeout; chmod +x timeout;"
                        + " PATH=$PWD:$PATH; trap '' HUP INT;");

        waitForFile("activated");
        String ignoredMask =
                Files.readString(directory.root().resolve("signals")).strip();
        assertThat(ignoredMask).endsWith("0000");
    }

    @Test
    void readerThatPausesBrieflyGetsAllOutputOfAHook() throws Exception {
        configureHook("seq -f ~%g 200000 >&2; echo end-of-output >&2");
        startAgent(Map.of(), "");

        // The agent's own lines can split a line of the hook, so this counts the occurrences of a single character.
        BufferedReader log = agent.errorReader(StandardCharsets.UTF_8);
        int lineCount = 0;
        for (String line = log.readLine(); !line.contains("of-output"); line = log.readLine()) {
            lineCount +=
                    (int) line.chars().filter(character -> character == '~').count();
            if (lineCount % 10_000 == 1) {
                Thread.sleep(200);
            }
        }

        assertThat(lineCount).isEqualTo(200_000);
    }

    @Test
    void programThatAHookStartedLogsAfterTheAgentHasDied() throws Exception {
        configureHook("(until [ -e release ]; do sleep 0.05; done; echo last line >&2) & touch activated");
        startAgent(Map.of(), "exec 2>'" + directory.root().resolve("log") + "';");
        waitForFile("activated");
        agent.destroyForcibly().waitFor();

        Files.createFile(directory.root().resolve("release"));

        while (!Files.readString(directory.root().resolve("log")).contains("last line")) {
            Thread.sleep(20);
        }
    }

    /**
     * Without CAP_KILL, root cannot signal another user's program, as an agent cannot signal {@code sudo}. The supervisor
     * finds the survivor of the hook that fails, and the second agent finds that of the hook that hangs.
     */
    @ParameterizedTest
    @CsvSource({"exit 1, failed or timed out", "echo hook hangs >&2; sleep 60, hook hangs"})
    void programOfAnotherUserCannotUndoALaterSwitch(String hookEnd, String logText) throws Exception {
        String withoutKill = "setpriv --bounding-set -kill";
        assumeTrue(new ProcessBuilder("sh", "-c", withoutKill + " setpriv --reuid 65534 true")
                        .start()
                        .waitFor()
                == 0);
        Files.setPosixFilePermissions(directory.root(), PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.writeString(directory.root().resolve("activate"), """
                [ ! -e switches ] || { echo hook >> switches; exit; }
                setpriv --reuid 65534 sh -c 'echo started; until [ -e release ] || [ ! -e activate ]; do sleep 0.05; done; echo survivor' >> switches &
                until [ -s switches ]; do sleep 0.01; done
                """ + hookEnd);
        configureHook("sh activate");
        startAgent(Map.of(), "set -- " + withoutKill + " \"$@\";");
        BufferedReader log = agent.errorReader(StandardCharsets.UTF_8);
        assertThat(log.lines().anyMatch(line -> line.contains(logText))).isTrue();
        agent.destroyForcibly().waitFor();
        startAgent(Map.of(), "set -- " + withoutKill + " \"$@\";");
        Path switches = directory.root().resolve("switches");
        HookSwitchTest.waitUntil(() -> Files.readAllLines(switches).contains("hook"));

        Files.createFile(directory.root().resolve("release"));

        HookSwitchTest.waitUntil(() -> Files.readString(switches).endsWith("survivor\nhook\n"));
    }

    @ParameterizedTest
    @ValueSource(ints = {13, 60})
    void startsOnAFullSpoolAndOnOneFromALargerHeap(int spoolMib) throws IOException {
        Simulation simulation = new Simulation(1);
        SimulatedMachine machine = simulation.addMachine("robot");
        Environment environment = machine.start();
        DiskStorage storage =
                new DiskStorage(environment, environment.createEventLoop("agent"), environment.createWorker("disk"));
        ByteString reports = ByteString.copyFrom(new byte[1800]);
        storage.replaceBlocks(
                IntStream.rangeClosed(1, spoolMib * 500)
                        .mapToObj(index -> new SpoolBlock(
                                1, index, 1, SpoolBlock.Site.UNKNOWN, 0, 0, 1, reports, ByteString.EMPTY))
                        .toList(),
                () -> {});
        simulation.runFor(Duration.ofSeconds(1));
        for (String name : List.of("spool", "spool-index")) {
            LocalDisk.open(directory.getDataDirectory())
                    .replaceFile(name, environment.getDisk().readFile(name).orElseThrow());
        }
        startAgent(Map.of(), "");

        assertDirectConnections();
        assertThat(ControlSocket.requestStatus(directory.getSocketFile()).unacknowledgedReportCount())
                .isEqualTo(spoolMib * 500L);
    }

    private void configureHook(String activate) throws IOException {
        Files.writeString(
                directory.getConfigFile(),
                "\nhooks: {activate: [sh, -c, '%s'], safe_stop: ['true'], timeout_seconds: 60}".formatted(activate),
                StandardOpenOption.APPEND);
    }

    private void waitForFile(String name) throws InterruptedException {
        while (!Files.exists(directory.root().resolve(name))) {
            Thread.sleep(20);
        }
    }

    /** Nothing reads the pipe of standard error. {@code prelude} is a shell command that runs first. */
    private void startAgent(Map<String, String> variables, String prelude) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                "bash",
                "-c",
                prelude + " exec \"$@\"",
                "bash",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-Xmn4m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:+ExitOnOutOfMemoryError",
                "-Djdk.net.hosts.file=" + directory.root().resolve("hosts"),
                "-cp",
                System.getProperty("java.class.path"),
                KoruAgent.class.getName(),
                "--directory",
                directory.root().toString());
        builder.environment()
                .keySet()
                .removeIf(name -> name.toLowerCase(Locale.ROOT).endsWith("_proxy"));
        builder.environment().putAll(variables);
        agent = builder.start();
    }

    /** The agent logs that no gateway is reachable after three failures for each address, and must go on after that. */
    private void assertDirectConnections() throws IOException {
        int tlsHandshakeType = 22;
        for (int index = 0; index < 6; index++) {
            try (Socket socket = gateway.accept()) {
                // -1 is an attempt that the agent has abandoned.
                assertThat(readFirstByte(socket)).isIn(tlsHandshakeType, -1);
            }
        }
        try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(directory.getSocketFile()))) {
            channel.write(StandardCharsets.UTF_8.encode("{\"type\":\"attach\",\"version\":1}\n"));
            assertThat(new BufferedReader(Channels.newReader(channel, StandardCharsets.UTF_8)).readLine())
                    .contains(FakeCluster.MODEL_A.getDigest());
        }
    }

    private static int readFirstByte(Socket socket) throws IOException {
        try {
            return socket.getInputStream().read();
        } catch (SocketException reset) {
            return -1;
        }
    }
}
