package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.TrustEndpoints;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.trust.TrustChange;
import dev.koru.cluster.NodeDirectory;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.netty.SystemEnvironment;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.runtime.LocalDisk;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Pem;
import dev.koru.security.RootChain;
import dev.koru.security.RootRole;
import dev.koru.server.config.NodeDirectoryLayout;
import dev.koru.server.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Rotates every root of server processes and real agents, while a copy of the cluster directory stands for the leaked keys. */
class KeyRotationIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int ROTATION_INCOMPLETE = 12;

    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    private final ScheduledExecutorService reporter = Executors.newSingleThreadScheduledExecutor();
    private final List<ReportingRobot> runningRobots = new CopyOnWriteArrayList<>();
    private final AtomicInteger sentReportCount = new AtomicInteger();

    @AfterEach
    void stopRobots() throws IOException {
        reporter.shutdownNow();
        for (ReportingRobot robot : runningRobots) {
            robot.close();
        }
    }

    @Test
    void rootsRotateDuringARolloutAndRetiredKeysStayUselessAfterARestore() throws Exception {
        ReportingRobot offline = new ReportingRobot(cluster, "bonn-tote");
        waitForModel(offline, "base");
        waitForRobots("current_count", 1);
        offline.close();
        ReportingRobot online = new ReportingRobot(cluster, "bonn-pick");
        runningRobots.add(online);
        var unused = reporter.scheduleWithFixedDelay(this::sendReports, 0, 100, TimeUnit.MILLISECONDS);
        cluster.runCommand("signing-key create build --secret-file ./build.key", 0);
        cluster.runCommand("emergency-key create alice --output-directory ./alice-old", 0);
        startRollout("first");
        waitForModel(online, "first");
        cluster.runCommand("cluster backup ./old.backup", 0);
        copyKeys("leaked");

        rotateWithAKilledNode();
        waitForRobots("current_count", 1);
        assertThat(readStatus().at("/robots/offline_count").asInt()).isOne();
        assertThat(runInDirectory("leaked", "trust rotate").expectExitCode(2).errors())
                .contains("lacks the operator key");
        waitForSuccess(() -> runInDirectory("cluster", "trust retire"));
        checkLeakedKeysAreUseless("first");

        offline.startAgent();
        runningRobots.add(offline);
        waitForModel(offline, "first");
        waitForRobots("current_count", 2);
        assertThat(online.readActiveModel()).isEqualTo("first");
        assertThat(cluster.runCommand("audit --action robot.enroll --json", 0)
                        .parseJson()
                        .findValuesAsText("target"))
                .containsExactly("bonn-tote", "bonn-pick");
        int sentCount = sentReportCount.get();
        waitUntil(this::countStoredReports, count -> count >= sentCount);

        // The fallback has only the retired key's signature.
        cluster.runCommand("rollout rollback first --wait", 0);
        waitForModel(online, "base");
        waitForModel(offline, "base");

        restoreBackup();
        cluster.runCommand("model baseline base", 0);
        startRollout("second");
        waitForModel(online, "second");
        checkLeakedKeysAreUseless("second");
        checkEmergencyKeys(online);
    }

    private void rotateWithAKilledNode() throws Exception {
        waitForSuccess(() -> runInDirectory("cluster", "trust rotate operator"));
        String leaderName =
                cluster.getDirectory().connect().cluster().getClusterStatus().leader();
        LocalNode leader = cluster.getServers().listNodes().stream()
                .filter(node -> node.spec().name().equals(leaderName))
                .findFirst()
                .orElseThrow();
        leader.kill();

        assertThat(cluster.runCommand("trust rotate", ROTATION_INCOMPLETE).output())
                .contains("Rotated node-ca, robot-ca", leaderName);
        assertThat(cluster.runCommand("trust retire", 4).errors()).contains("node " + leaderName + " does not answer");

        leader.start();
        waitForSuccess(() -> runInDirectory("cluster", "trust rotate"));
    }

    private void checkLeakedKeysAreUseless(String rollout) throws Exception {
        for (String directory : List.of("leaked", "alice-old")) {
            assertThat(runInDirectory(directory, "rollout suspend " + rollout)
                            .expectExitCode(6)
                            .errors())
                    .contains("none trusts this key");
        }
        Files.writeString(cluster.resolvePath("forged.bin"), "forged");
        assertThat(runInDirectory("leaked", "model register " + cluster.resolvePath("forged.bin") + " --name forged")
                        .expectExitCode(2)
                        .errors())
                .contains("not this cluster's operator signature");

        ClusterAuthority leaked = ClusterAuthority.load(cluster.resolvePath("leaked"));
        KoruClient client = cluster.getDirectory().connect();
        RootChain fork = leaked.rotateRoots(RootRole.OPERATOR).chain();
        assertThatThrownBy(() -> client.call(TrustEndpoints.EXTEND_CHAIN, new TrustChange(fork.formatBase64(), true)))
                .hasMessageContaining("does not continue");
        for (String robotId : List.of("bonn-pick", "lyon-pick")) {
            String certificate = Pem.formatCertificate(
                    leaked.issueRobotCredentials(robotId).identity().certificate());
            assertThatThrownBy(() -> client.access().renewCertificate(new RenewalRequest(certificate)))
                    .hasMessageContaining("enroll the robot again");
        }
        ClusterAuthority current = ClusterAuthority.load(cluster.getDirectory().root());
        for (LocalNode node : cluster.getServers().listNodes()) {
            waitUntil(() -> isAccepted(current.issueNodeCredentials("node-1", "host"), node), accepted -> accepted);
            assertThat(isAccepted(leaked.issueNodeCredentials("node-1", "host"), node))
                    .isFalse();
        }
        assertThat(cluster.getDirectory()
                        .connect()
                        .rollouts()
                        .getRolloutStatus(rollout)
                        .state())
                .isEqualTo(RolloutState.RUNNING);
    }

    private void checkEmergencyKeys(ReportingRobot robot) throws Exception {
        assertThat(readStatus().get("outdated_emergency_keys").toString()).isEqualTo("[\"alice\"]");
        cluster.runCommand("emergency-key create alice --output-directory ./alice", 0);
        cluster.runCommand("emergency-key create bob --output-directory ./bob", 0);
        cluster.runCommand("emergency-key revoke bob", 0);
        waitUntil(
                () -> runInDirectory("bob", "rollout suspend unknown").errors(),
                errors -> errors.contains("'bob' is revoked"));

        waitForSuccess(() -> runInDirectory("alice", "rollout suspend second"));

        waitForModel(robot, "base");
        waitUntil(
                () -> cluster.runCommand("audit --action rollout.suspend --json", 0)
                        .parseJson()
                        .findValuesAsText("actor"),
                List.of("alice")::equals);
    }

    private static void restoreBackup() throws Exception {
        cluster.getServers().stop();
        NodeDirectoryLayout layout = cluster.getServers().listNodes().get(0).layout();
        LocalDisk.open(layout.getDataDirectory()).delete("controller");
        CommandResult.run(
                        "cluster",
                        "restore",
                        cluster.resolvePath("old.backup").toString(),
                        "--node-directory=" + layout.root())
                .expectExitCode(0);
        cluster.getServers().start();
        cluster.runCommand("node rejoin node-2 --yes", 0);
        cluster.runCommand("node rejoin node-3 --yes", 0);
        waitUntil(
                () -> cluster.runCommand("audit --action trust.recover", 0).output(),
                output -> output.contains("version 4"));
    }

    private static boolean isAccepted(Credentials credentials, LocalNode node) throws IOException {
        try (SystemEnvironment environment = new SystemEnvironment(cluster.resolvePath("peer"), credentials)) {
            NodeDirectory nodes = new NodeDirectory(
                    cluster.getDirectory().readDescription().cluster().toTopology());
            ControllerRequest request = ControllerRequest.newBuilder()
                    .setNodeKeys(NodeKeys.getDefaultInstance())
                    .build();
            return !new NodeCaller(environment.getNetwork(), nodes, environment.createEventLoop("peer"))
                    .sendRequests(node.spec().name(), Services.CONTROLLER, List.of(request))
                    .join()
                    .isEmpty();
        }
    }

    private static void startRollout(String name) throws IOException {
        Files.writeString(cluster.resolvePath("model.bin"), name);
        cluster.runCommand("model register ./model.bin --name " + name + " --signing-key ./build.key", 0);
        Files.writeString(
                cluster.resolvePath("rollout.yaml"),
                "{name: %1$s, model: %1$s, selector: {sites: [bonn]}, stages: [{percent: 100, min_soak_seconds: 3600}], shadow: true, allow_unwatched: true}"
                        .formatted(name));
        cluster.runCommand("rollout start ./rollout.yaml", 0);
    }

    private static void copyKeys(String name) throws IOException {
        Path root = cluster.getDirectory().root();
        for (String directory : List.of("", "authority", "operator")) {
            Path target = Files.createDirectories(cluster.resolvePath(name).resolve(directory));
            try (Stream<Path> files = Files.list(root.resolve(directory))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    Files.copy(file, target.resolve(file.getFileName()));
                }
            }
        }
    }

    private void sendReports() {
        try {
            for (ReportingRobot robot : runningRobots) {
                robot.sendReport("\"pick_attempt_count\":1");
                sentReportCount.incrementAndGet();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long countStoredReports() throws IOException {
        return cluster.runCommand("report totals --json", 0)
                .parseJson()
                .findValue("report_count")
                .asLong();
    }

    private static CommandResult runInDirectory(String directory, String command) {
        return CommandResult.run(Stream.concat(
                        Stream.of(command.split(" ")),
                        Stream.of("--cluster-directory=" + cluster.resolvePath(directory)))
                .toArray(String[]::new));
    }

    private static JsonNode readStatus() throws IOException {
        return cluster.runCommand("trust status --json", 0).parseJson();
    }

    private static void waitForRobots(String field, int expectedCount) throws Exception {
        waitUntil(
                KeyRotationIT::readStatus,
                status -> status.get("robots").get(field).asInt() == expectedCount);
    }

    private static void waitForModel(ReportingRobot robot, String content) throws Exception {
        waitUntil(robot::readActiveModel, content::equals);
    }

    /** A node that answers late on a busy machine counts as absent, and the command asks for a repetition. */
    private static void waitForSuccess(Callable<CommandResult> command) throws Exception {
        waitUntil(command, result -> result.exitCode() == 0);
    }

    private static <T> T waitUntil(Callable<T> source, Predicate<T> condition) throws Exception {
        T value = Polling.pollUntil(source, condition, Duration.ofMillis(250), TIMEOUT);
        assertThat(value).matches(condition);
        return value;
    }
}
