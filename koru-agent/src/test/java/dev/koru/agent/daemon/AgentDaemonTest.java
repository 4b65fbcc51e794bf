package dev.koru.agent.daemon;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.command.KoruAgent;
import dev.koru.agent.local.ControlResponse;
import dev.koru.agent.local.ControlSocket;
import dev.koru.runtime.Port;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.OverlappingFileLockException;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The daemon's control socket, with a gateway that never answers. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class AgentDaemonTest {
    private static final String ATTACH = "{\"type\":\"attach\",\"version\":1}";
    private static final String GAP_ID = "{\"type\":\"gap_id\",\"client_id\":";
    private static final String GAP = "{\"type\":\"gap\",\"report_count\":";
    private static final String REPORT = "{\"type\":\"report\",\"working\":true,\"interval_millis\":";

    private ServerSocket silentGateway;
    private AgentDirectory directory;
    private AgentDaemon daemon;

    @BeforeEach
    void startDaemon(@TempDir Path root) throws IOException {
        silentGateway = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        directory = new AgentDirectory(root);
        FakeCluster.AUTHORITY.issueRobotCredentials("robot").save(directory.getCredentialsDirectory());
        Files.writeString(root.resolve("installed"), "a");
        Files.writeString(
                directory.getConfigFile(),
                "installed_model: installed\ngateways: ['127.0.0.1:%d']"
                        .formatted(silentGateway.getLocalPort() - Port.ROBOT.getOffset()));
        daemon = new AgentDaemon(directory);
    }

    @AfterEach
    void stopDaemon() throws IOException {
        if (daemon != null) {
            daemon.close();
        }
        silentGateway.close();
    }

    @Test
    void assignsTheInstalledModelToOneControlProcess() throws IOException {
        try (SocketChannel first = connect();
                SocketChannel second = connect()) {
            assertThat(exchangeLines(first, ATTACH)).contains("\"fallback_digest\":\"" + MODEL_A.getDigest());
            assertThat(exchangeLines(second, ATTACH)).contains("already attached");
            assertThat(exchangeLines(second, "{\"type\":\"running\"}")).contains("not attached");
        }
        assertThat(directory.getModelDirectory().resolve(MODEL_A.getDigest())).hasContent("a");
    }

    @Test
    void revertCommandWithoutAFallbackFails() throws IOException {
        assertThat(runRevertCommand(" ")).isEqualTo("error: reason must not be empty\n");
        assertThat(runRevertCommand("x".repeat(201))).contains("is 201, expected 0 to 200");
        assertThat(runRevertCommand("drops boxes")).contains("still runs", "no usable fallback");
        try (SocketChannel channel = connect()) {
            assertThat(exchangeLines(channel, "{\"type\":\"hold\",\"reason\":\"again\"}"))
                    .contains("\"reverted\":false,\"saved\":true");
        }
    }

    @Test
    void refusesEachRequestThatNamesAnUnknownComponent() throws IOException {
        try (SocketChannel channel = connect()) {
            for (String fields : List.of(
                    "\"type\":\"hold\",\"reason\":\"drops boxes\"",
                    "\"type\":\"failed\",\"digest\":\"" + MODEL_A.getDigest() + "\"")) {
                assertThat(exchangeLines(channel, "{" + fields + ",\"component\":\"unknown\"}"))
                        .contains("the agent has no component 'unknown'");
            }
            assertThat(exchangeLines(channel, ATTACH)).contains("fallback_digest");
        }
    }

    private String runRevertCommand(String reason) {
        StringWriter errors = new StringWriter();
        String root = directory.getConfigFile().getParent().toString();
        assertThat(KoruAgent.createCommandLine()
                        .setErr(new PrintWriter(errors))
                        .execute("revert", "--directory", root, "--reason", reason))
                .isEqualTo(1);
        return errors.toString();
    }

    @Test
    void eachComponentHasItsOwnControlProcessAndInstalledModel() throws IOException {
        Files.writeString(directory.root().resolve("grasp"), "b");
        restartWithConfig("components: {grasping: {installed_model: grasp}}");

        try (SocketChannel grasping = connect();
                SocketChannel navigation = connect();
                SocketChannel second = connect()) {
            assertThat(exchangeLines(grasping, formatAttach("grasping")))
                    .contains("\"fallback_digest\":\"" + FakeCluster.MODEL_B.getDigest());
            assertThat(exchangeLines(navigation, formatAttach("navigation"))).contains("\"fallback_digest\":\"\"");
            assertThat(exchangeLines(second, formatAttach("grasping"))).contains("already attached");
            assertThat(exchangeLines(second, formatAttach("Arm"))).contains("component 'Arm' must have");
            assertThat(exchangeLines(grasping, ATTACH)).contains("each component needs its own");
            assertThat(exchangeLines(second, formatAttach("main"))).contains(MODEL_A.getDigest());
            assertThat(ControlSocket.requestStatus(directory.getSocketFile()).components())
                    .extracting(ControlResponse.ComponentStatus::component)
                    .containsExactly("grasping", "navigation");
        }
    }

    @Test
    void hooksOfEachComponentActivateItsOwnModel() throws IOException {
        Files.writeString(directory.root().resolve("grasp"), "b");
        String hooks =
                "hooks: {activate: [sh, -c, 'touch $KORU_COMPONENT-$(cat $KORU_MODEL_PATH)'], safe_stop: ['true']}";

        restartWithConfig(hooks + "\ncomponents: {grasping: {installed_model: grasp, " + hooks + "}}");

        HookSwitchTest.waitUntil(() -> Files.exists(directory.root().resolve("main-a"))
                && Files.exists(directory.root().resolve("grasping-b")));
    }

    @Test
    void keepsValidReportsAcrossARestart() throws IOException {
        try (SocketChannel channel = connect()) {
            assertThat(exchangeLines(channel, REPORT + "10}\n" + REPORT + "-1}"))
                    .contains("interval_millis is -1");
        }
        daemon.close();
        daemon = new AgentDaemon(directory);
        assertThat(ControlSocket.requestStatus(directory.getSocketFile()).unacknowledgedReportCount())
                .isEqualTo(1);
    }

    @Test
    void overlongLineIsRefused() throws IOException {
        for (int index = 0; index < 20; index++) {
            try (SocketChannel channel = connect()) {
                assertThat(exchangeLines(channel, "x".repeat(70_000))).contains("longer than 65536 bytes");
            }
        }
    }

    @Test
    void overlongLineChangesNothingForTheControlProcess() throws IOException {
        try (SocketChannel channel = connect()) {
            assertThat(exchangeLines(channel, ATTACH)).contains("assignment");
            assertThat(exchangeLines(channel, "x".repeat(140_000))).contains("longer than 65536 bytes");
            assertThat(exchangeLines(channel, ATTACH)).contains("already attached");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"61000", "0.5", "1,\"values\":{\"force\":[%s0]}"})
    void refusedReportBecomesAGap(String fields) throws IOException {
        try (SocketChannel channel = connect()) {
            String line = "{\"type\":\"report\",\"confirm\":true,\"working\":true,\"interval_millis\":"
                    + fields.formatted("0,".repeat(40_000)) + "}\n";
            channel.write(StandardCharsets.UTF_8.encode(line));
            BufferedReader reader = new BufferedReader(Channels.newReader(channel, StandardCharsets.UTF_8));
            assertThat(reader.readLine()).contains("error");
            assertThat(reader.readLine()).isEqualTo("{\"type\":\"saved\",\"report_count\":1}");
        }
        assertThat(ControlSocket.requestStatus(directory.getSocketFile()).cause())
                .contains("a report was refused");
    }

    @Test
    void confirmsSavedReportsAndGapsOfEachConnection() throws IOException {
        try (SocketChannel first = connect();
                SocketChannel second = connect()) {
            assertThat(exchangeLines(first, REPORT + "10}\n" + REPORT + "10,\"confirm\":true}"))
                    .isEqualTo("{\"type\":\"saved\",\"report_count\":1}");
            assertThat(exchangeLines(second, GAP + "0}")).contains("report_count must be between 1");
            assertThat(exchangeLines(second, GAP + "5}")).contains("\"report_count\":5");
            assertThat(exchangeLines(first, GAP + "2}")).contains("\"report_count\":3");
        }
    }

    @Test
    void confirmsANumberedGapWithTheReportsOfItsConnection() throws IOException {
        try (SocketChannel channel = connect()) {
            assertThat(exchangeLines(channel, GAP_ID + "\"x\",\"offset\":0}")).contains("client_id must be");
            assertThat(exchangeLines(channel, GAP_ID + "\"00000000000000ff\",\"offset\":70}\n" + GAP + "5}"))
                    .isEqualTo("{\"type\":\"saved\",\"report_count\":5}");
            assertThat(exchangeLines(channel, REPORT + "10,\"confirm\":true}")).contains("\"report_count\":6");
        }
    }

    @Test
    void gapOmitsTheReportsOfThePreviousConnectionAndOfThePreviousAgent() throws IOException {
        String identify = "{\"type\":\"identify\",\"client_id\":\"00000000000000ff\",\"offset\":0,\"clock_millis\":0}";
        try (SocketChannel second = connect()) {
            try (SocketChannel first = connect()) {
                assertThat(exchangeLines(first, identify))
                        .isEqualTo("{\"type\":\"identified\",\"accepts_digests\":true}");
                second.write(StandardCharsets.UTF_8.encode(identify + "\n" + GAP + "505}\n"));
                first.write(StandardCharsets.UTF_8.encode((REPORT + "1,\"confirm\":true}\n").repeat(500)));
            }
            awaitConfirmation(second, 505);
        }
        daemon.close();
        daemon = new AgentDaemon(directory);
        try (SocketChannel third = connect()) {
            third.write(StandardCharsets.UTF_8.encode(identify + "\n" + GAP + "507}\n"));
            awaitConfirmation(third, 507);
        }

        assertThat(ControlSocket.requestStatus(directory.getSocketFile()).unacknowledgedReportCount())
                .isEqualTo(507);
    }

    private static void awaitConfirmation(SocketChannel channel, int reportCount) {
        assertThat(new BufferedReader(Channels.newReader(channel, StandardCharsets.UTF_8))
                        .lines()
                        .anyMatch(line -> line.endsWith(":" + reportCount + "}")))
                .isTrue();
    }

    @Test
    void spoolsTheGapOfAClientThatClosedWhileNoAgentRan() throws Exception {
        daemon.close();
        Path gapFile = Files.createDirectories(directory.getGapDirectory()).resolve("00000000000000ff-0-7");
        Files.createFile(gapFile);

        daemon = new AgentDaemon(directory);
        while (Files.exists(gapFile)) {
            Thread.sleep(20);
        }

        assertThat(ControlSocket.requestStatus(directory.getSocketFile()).unacknowledgedReportCount())
                .isGreaterThanOrEqualTo(7);
    }

    @Test
    void deletesTheGapFileOfAClientWhoseReportsItHasSaved() throws Exception {
        Path gapFile = Files.createDirectories(directory.getGapDirectory()).resolve("00000000000000ff-0-unread");
        Path otherFile = Files.createFile(gapFile.resolveSibling("00000000000000aa-0-unread"));
        Files.createFile(gapFile);

        try (SocketChannel channel = connect()) {
            exchangeLines(
                    channel,
                    REPORT + "10,\"confirm\":true}\n" + GAP_ID
                            + "\"00000000000000ff\",\"offset\":0}\n{\"type\":\"detach\"}");
        }
        while (Files.exists(gapFile)) {
            Thread.sleep(20);
        }

        assertThat(otherFile).exists();
    }

    @Test
    void closesItsConnectionsWhenItStops() throws IOException {
        try (SocketChannel channel = connect()) {
            assertThat(exchangeLines(channel, REPORT + "10,\"confirm\":true}")).contains("saved");

            daemon.close();
            daemon = null;

            assertThat(channel.read(ByteBuffer.allocate(1))).isNegative();
        }
    }

    @Test
    void adoptsAnInstalledModelThatIsConfiguredAfterTheFirstStart() throws IOException {
        String config = Files.readString(directory.getConfigFile());
        daemon.close();
        Files.delete(directory.getDataDirectory().resolve("state"));
        Files.writeString(directory.getConfigFile(), config.replace("installed_model: installed", ""));
        new AgentDaemon(directory).close();

        Files.writeString(directory.getConfigFile(), config);
        daemon = new AgentDaemon(directory);

        try (SocketChannel channel = connect()) {
            assertThat(exchangeLines(channel, ATTACH)).contains(MODEL_A.getDigest());
        }
    }

    @Test
    void assignsTheKnownGoodModelWithAnyOneFileUnreadable(@TempDir Path otherDirectory) throws IOException {
        daemon.close();
        daemon = null;
        List<Path> files;
        try (Stream<Path> paths = Files.walk(directory.root())) {
            files = paths.filter(Files::isRegularFile)
                    .filter(path -> !path.startsWith(directory.getModelDirectory()))
                    .toList();
        }
        assertThat(files)
                .contains(
                        directory.getConfigFile(), directory.getDataDirectory().resolve("state"));

        for (Path file : files) {
            // Every access to a link to itself fails.
            Files.move(file, otherDirectory.resolve("original"));
            Files.createSymbolicLink(file, file);
            daemon = new AgentDaemon(directory);
            try (SocketChannel channel = connect()) {
                assertThat(exchangeLines(channel, ATTACH)).as(file.toString()).contains(MODEL_A.getDigest());
            }
            daemon.close();
            daemon = null;
            Files.move(otherDirectory.resolve("original"), file, StandardCopyOption.REPLACE_EXISTING);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"lock", "lock-copy"})
    void excludesASecondAgentWithAnUnopenableLockFile(String fileName) throws IOException {
        breakPaths(fileName);

        daemon = new AgentDaemon(directory);

        // Another process gets an IOException instead.
        assertThatThrownBy(() -> new AgentDaemon(directory)).isInstanceOf(OverlappingFileLockException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"data", "models", "data,models,lock,lock-copy"})
    void takesTheRobotOutOfServiceWithAnUnreadableDirectory(String names) throws IOException {
        breakPaths(names.split(","));

        daemon = new AgentDaemon(directory);

        try (SocketChannel channel = connect()) {
            assertThat(exchangeLines(channel, ATTACH)).doesNotContain(MODEL_A.getDigest());
        }
        // Without its data directory, the daemon reports that the spool was not saved.
        Throwable unused = catchThrowable(daemon::close);
        daemon = null;
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void startsWithADiskThatReadsNothing() throws IOException {
        breakPaths("agent.yaml", "credentials", "data", "models", "lock", "lock-copy");

        assertAll(() -> daemon = new AgentDaemon(directory));
    }

    /** Stops the daemon, and replaces each of {@code names} with a link to itself, to which every access fails. */
    private void breakPaths(String... names) throws IOException {
        daemon.close();
        daemon = null;
        for (String name : names) {
            Path path = directory.root().resolve(name);
            Files.move(path, path.resolveSibling(name + ".original"));
            Files.createSymbolicLink(path, path);
        }
    }

    private void restartWithConfig(String addedLines) throws IOException {
        daemon.close();
        Files.writeString(directory.getConfigFile(), "\n" + addedLines, StandardOpenOption.APPEND);
        daemon = new AgentDaemon(directory);
    }

    private static String formatAttach(String component) {
        return "{\"type\":\"attach\",\"version\":2,\"component\":\"" + component + "\"}";
    }

    private SocketChannel connect() throws IOException {
        return SocketChannel.open(UnixDomainSocketAddress.of(directory.getSocketFile()));
    }

    private static String exchangeLines(SocketChannel channel, String request) throws IOException {
        channel.write(StandardCharsets.UTF_8.encode(request + "\n"));
        return new BufferedReader(Channels.newReader(channel, StandardCharsets.UTF_8)).readLine();
    }
}
