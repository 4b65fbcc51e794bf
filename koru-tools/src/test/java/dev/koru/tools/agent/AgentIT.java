package dev.koru.tools.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.koru.netty.FreePorts;
import dev.koru.protocol.ModelDigests;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.tools.Polling;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real agent processes against a real cluster, driven through the command line. Each robot has its own site. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class AgentIT {
    private static final Path ROOT = Path.of(System.getProperty("koru.root"));
    private static final String KORU = System.getProperty("koru.launcher");
    private static final String GOOD_MODEL = "{\"gain\": 2.0, \"offset\": 1.0}";
    private static final String HOOKS = """
            hooks:
              activate: [sh, -c, 'cp "$KORU_MODEL_PATH" active; if grep -q hang active; then sleep 600; fi']
              safe_stop: [sh, -c, 'echo "$KORU_REASON" > stopped']
              timeout_seconds: 5
            """;

    @TempDir
    static Path directory;

    private final List<Process> processes = new ArrayList<>();

    @BeforeAll
    static void startCluster() throws Exception {
        runKoru("cluster init");
        runKoru("cluster start");
        writeFile(
                "fleet.csv",
                Stream.of(
                                "left",
                                "right",
                                "killed",
                                "hung",
                                "updated",
                                "python",
                                "cache",
                                "cached",
                                "renewed",
                                "expired",
                                "owned",
                                "tampered")
                        .map(name -> name + "," + name + ",v1,pick\n")
                        .collect(Collectors.joining("", "robot_id,site,hardware_revision,task\n", "")));
        runKoru("fleet import fleet.csv");
        writeFile("good", GOOD_MODEL);
        runKoru("model register good --name good --known-good");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        runKoru("cluster stop");
    }

    @AfterEach
    void stopProcesses() throws InterruptedException {
        for (Process process : processes) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void agentsSwitchModelFilesAndRevert() throws Exception {
        startAgent("left", HOOKS);
        startAgent("right", HOOKS);
        startRollout("switch", "new weights", "left, right");
        waitForText("left/active", "new weights");
        waitForText("right/active", "new weights");
        assertThat(runKoru("agent status --directory left"))
                .containsPattern("Known-good model: +\\w+ \\(\\p{XDigit}{16}\\)");
        runKoru("rollout rollback switch --wait");
        waitForText("left/active", GOOD_MODEL);
        waitForText("right/active", GOOD_MODEL);
        assertThat(runKoru("agent status --directory left --json")).contains("\"condition\":\"normal\"");
    }

    @Test
    void watchdogRevertsWhenTheAgentIsKilled() throws Exception {
        Process agent = startAgent("killed", HOOKS);
        startRollout("kill", "unattended weights", "killed");
        waitForText("killed/active", "unattended weights");
        agent.destroyForcibly();
        waitForText("killed/active", GOOD_MODEL);
    }

    @Test
    void hooksSurviveAnUpdateOfTheJdk() throws Exception {
        Path javaHome = directory.resolve("jdk");
        assertThat(startProcess("copy", "cp", "-rs", System.getProperty("java.home") + "/.", javaHome.toString())
                        .waitFor())
                .isZero();
        startAgent("updated", HOOKS, "KORU_JAVA_OPTIONS=-Djava.home=" + javaHome);
        startRollout("update", "updated weights", "updated");
        waitForText("updated/active", "updated weights");

        Files.delete(javaHome.resolve("lib/jspawnhelper"));
        runKoru("rollout rollback update");

        waitForText("updated/active", GOOD_MODEL);
    }

    @Test
    void hungHookEndsOnTheKnownGoodModel() throws Exception {
        startAgent("hung", HOOKS);
        startRollout("hang", "hang", "hung");
        waitForText("hung.log", "failed or timed out");
        waitForText("hung/active", GOOD_MODEL);
        assertThat(directory.resolve("hung/stopped")).doesNotExist();
    }

    @Test
    void pythonExampleFromTheArchiveIsRolledBackAndSurvivesAFailedLoad() throws Exception {
        assumeTrue(
                startProcess("version", "sh", "-c", "python3 -c 'import sys; sys.exit(sys.version_info < (3, 10))'")
                                .waitFor()
                        == 0,
                "Python 3.10 is not installed");
        assertThat(startProcess(
                                "tar",
                                "tar",
                                "-xf",
                                ROOT.resolve("koru-agent/target/koru-agent-linux.tar.gz")
                                        .toString())
                        .waitFor())
                .isZero();
        enrollRobot("python");
        startProcess("python", "koru-agent/bin/koru-agent", "--directory", "python");
        startProcess(
                "picker",
                "env",
                "PYTHONPATH=koru-agent/python",
                "python3",
                "koru-agent/python/examples/picker.py",
                "python/control.sock");
        startRollout("crush", "{\"gain\": 9.0, \"offset\": 1.0}", "python");
        waitForText("picker.log", "gain=9.0");
        runKoru("rollout rollback crush --wait");
        waitForText("picker.log", "gain=9.0, offset=1.0)\nrunning GripModel(gain=2.0");
        startRollout("malformed", "not JSON", "python");
        waitForText("python.log", "failed in the control process");
        assertThat(readFile("picker.log").lines().filter(line -> line.startsWith("running")))
                .last()
                .asString()
                .contains("gain=2.0");
    }

    @Test
    void downloadsThroughTheSiteCache() throws Exception {
        enrollRobot("cache");
        String address = "127.0.0.1:" + FreePorts.findBasePorts(1).get(0);
        startProcess("cache", KORU, "agent", "cache", "--directory", "cache", "--listen", address);
        waitForText("cache.log", "listens on");
        startAgent("cached", HOOKS + "site_cache: {robot_id: cache, address: '" + address + "'}");
        startRollout("shared", "cached weights", "cached");
        waitForText("cached/active", "cached weights");
        waitForText("cache.log", "Cached model");
    }

    @Test
    void renewsAnExpiringCertificateAndIsRefusedOnceRevoked() throws Exception {
        enrollRobot("renewed");
        replaceCertificate("renewed", Duration.ofHours(1));
        startProcess("renewed", KORU, "agent", "--directory", "renewed");
        waitForText("renewed.log", "Renewed the certificate");
        runKoru("fleet revoke renewed");
        waitForText("renewed.log", "is revoked");
    }

    @Test
    void gatewaysReplaceAModelThatWasAlteredOnTheirDisks() throws Exception {
        startRollout("signed", "genuine weights", "tampered");
        String digest = ModelDigests.computeDigest("genuine weights".getBytes(StandardCharsets.UTF_8));
        List<Path> cachedFiles = Stream.of("node-1", "node-2", "node-3")
                .map(node -> directory.resolve(".koru/nodes/" + node + "/data/model-cache/" + digest))
                .toList();
        for (Path file : cachedFiles) {
            Files.writeString(file, "altered weights");
        }

        startAgent("tampered", HOOKS);

        waitForText("tampered/active", "genuine weights");
        assertThat(readFile("tampered.log")).doesNotContain("Cannot store model");
    }

    @Test
    void namesAnExpiredCertificateAndConnectsAfterANewEnrollment() throws Exception {
        enrollRobot("expired");
        replaceCertificate("expired", Duration.ofMillis(1));
        writeFile(
                "expired/agent.yaml",
                readFile("expired/agent.yaml")
                        .replaceAll(
                                "(https://[^:]+):\\d+",
                                "$1:" + FreePorts.findBasePorts(1).get(0)));
        startProcess("expired", KORU, "agent", "--directory", "expired");
        waitForText("expired.log", "No gateway is reachable");
        waitForText("expired.log", "Cannot renew");
        assertThat(runKoru("agent status --directory expired"))
                .containsPattern("(?i)no gateway is reachable.*(certificate|alert)")
                .contains("cannot renew the certificate");

        enrollRobot("expired");

        assertThat(Polling.pollUntil(
                        () -> runKoru("agent status --directory expired"),
                        status -> !status.contains("not connected"),
                        Duration.ofMillis(500),
                        Duration.ofSeconds(90)))
                .doesNotContain("not connected", "certificate");
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root")
    void enrollmentByRootLeavesItsFilesToTheOwnerOfTheDirectory() throws Exception {
        int userId = 65534;
        Path agentDirectory = Files.createDirectory(directory.resolve("owned"));
        Files.setAttribute(agentDirectory, "unix:uid", userId);
        Path hook = Files.createFile(agentDirectory.resolve("hook"));

        enrollRobot("owned");

        try (Stream<Path> paths = Files.walk(agentDirectory)) {
            assertThat(paths.filter(Files::exists))
                    .hasSizeGreaterThan(5)
                    .allSatisfy(path -> assertThat(Files.getAttribute(path, "unix:uid"))
                            .as("%s", path)
                            .isEqualTo(path.equals(hook) ? 0 : userId));
        }
    }

    private static void replaceCertificate(String name, Duration validity) throws IOException {
        Path credentialsDirectory = directory.resolve(name + "/credentials");
        X509Certificate enrolled = Identity.loadCertificate(credentialsDirectory, Credentials.IDENTITY_FILE_NAME);
        Identity.saveCertificate(
                credentialsDirectory,
                Credentials.IDENTITY_FILE_NAME,
                ClusterAuthority.load(directory.resolve(".koru"))
                        .robots()
                        .issueCertificate(name, enrolled.getPublicKey(), List.of(), validity));
    }

    private Process startAgent(String name, String extraConfig) throws Exception {
        return startAgent(name, extraConfig, "KORU_JAVA_OPTIONS=");
    }

    private Process startAgent(String name, String extraConfig, String variable) throws Exception {
        enrollRobot(name);
        writeFile(name + "/agent.yaml", readFile(name + "/agent.yaml") + extraConfig);
        Process agent = startProcess(name, "env", variable, KORU, "agent", "--directory", name);
        waitForText(name + ".log", "listens on");
        new Thread(() -> sendReports(directory.resolve(name + "/control.sock"))).start();
        return agent;
    }

    /** A robot gets no candidate unless its reports reach the gate. */
    private static void sendReports(Path socketFile) {
        try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socketFile))) {
            while (true) {
                channel.write(StandardCharsets.UTF_8.encode(
                        "{\"type\":\"report\",\"interval_millis\":1000,\"working\":true}\n"));
                Thread.sleep(1000);
            }
        } catch (IOException | InterruptedException expected) {
            // The test has ended the agent.
        }
    }

    private Process startProcess(String logName, String... command) throws IOException {
        Process process = createProcessBuilder(List.of(command))
                .redirectOutput(directory.resolve(logName + ".log").toFile())
                .start();
        processes.add(process);
        return process;
    }

    private static void enrollRobot(String name) throws Exception {
        runKoru("agent enroll " + name + " --installed-model good --directory " + name);
    }

    private static void startRollout(String name, String modelContent, String sites) throws Exception {
        writeFile("model", modelContent);
        runKoru("model register model --name " + name);
        writeFile(
                "rollout.yaml",
                "{name: %s, model: %s, selector: {sites: [%s]}, stages: [{percent: 100}], shadow: true, allow_unwatched: true}"
                        .formatted(name, name, sites));
        runKoru("rollout start rollout.yaml");
    }

    private static String runKoru(String arguments) throws Exception {
        Process process = createProcessBuilder(Stream.concat(Stream.of(KORU), Stream.of(arguments.split(" ")))
                        .toList())
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as("koru %s: %s", arguments, output).isZero();
        return output;
    }

    private static ProcessBuilder createProcessBuilder(List<String> command) {
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
        builder.environment().keySet().removeIf(name -> name.startsWith("KORU_"));
        builder.environment().put("KORU_LIBRARY_DIRECTORY", System.getProperty("koru.libraries"));
        // "cluster init" releases its ports when it exits, so concurrent tests must not select from the same range.
        builder.environment().put("KORU_PORT_RANGE", "6100-6999");
        return builder;
    }

    private static void waitForText(String fileName, String expected) throws Exception {
        String content = Polling.pollUntil(
                () -> readFile(fileName),
                text -> text.contains(expected),
                Duration.ofMillis(50),
                Duration.ofSeconds(90));
        assertThat(content).as(fileName).contains(expected);
    }

    private static String readFile(String fileName) throws IOException {
        Path file = directory.resolve(fileName);
        return Files.exists(file) ? Files.readString(file) : "";
    }

    private static void writeFile(String fileName, String content) throws IOException {
        Files.writeString(directory.resolve(fileName), content);
    }
}
