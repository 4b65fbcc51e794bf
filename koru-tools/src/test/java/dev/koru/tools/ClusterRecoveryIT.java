package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.client.KoruClient;
import dev.koru.api.client.ServerTrust;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.json.Yaml;
import dev.koru.runtime.LocalDisk;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.local.LocalCluster;
import dev.koru.server.local.LocalNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the recovery procedures through the CLI, on server processes with an active rollout. */
class ClusterRecoveryIT {
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(3);

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private List<LocalNode> nodes;

    @BeforeEach
    void startRollout() throws IOException {
        cluster = LocalCluster.create(
                directory.resolve("cluster"),
                new ClusterSpec(ClusterSpec.createLocal(3, 0).nodes(), 3));
        nodes = cluster.listNodes();
        cluster.start();
        runCommand(
                "fleet",
                "import",
                writeFile("fleet.csv", "robot_id,site,hardware_revision,task\nr1,bonn,a,pick\nr2,bonn,a,tote\n"));
        runCommand("model", "register", writeFile("v1.bin", "first"), "--name=v1", "--known-good");
        runCommand("model", "register", writeFile("v2.bin", "second"), "--name=v2");
        runCommand("rollout", "start", writeFile("release.yaml", "{name: release, model: v2, allow_unwatched: true}"));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.stop();
    }

    @Test
    void restoreKeepsRolloutRolledBackAlthoughTheBackupShowsItRunning() throws Exception {
        String backupFile = createBackup();
        runCommand("rollout", "rollback", "release");
        cluster.stop();

        runOnFirstNode("cluster", "restore", backupFile);
        cluster.start();
        runCommand("node", "rejoin", "node-2", "--yes");
        runCommand("node", "rejoin", "node-3", "--yes");

        checkNewGeneration();
    }

    @Test
    void restoreRecoversTheRevocationsThatGatewaysHave() throws Exception {
        runCommand("token", "create", "former", "--role=viewer", "--secret-file=" + directory.resolve("former.token"));
        String backupFile = createBackup();
        runCommand("model", "recall", "v2");
        runCommand("token", "revoke", "former");
        nodes.get(0).kill();
        // The restore would otherwise take the revocations from the node's own log.
        LocalDisk.open(nodes.get(0).layout().getDataDirectory()).delete("controller");

        runOnFirstNode("cluster", "restore", backupFile);
        nodes.get(0).start();

        assertThat(Polling.pollUntil(
                        () -> runCommand("audit").parseJson().findValuesAsText("action"),
                        actions -> actions.contains("cluster.recover_revocations"),
                        Duration.ofMillis(250),
                        CONVERGENCE_TIMEOUT))
                .contains("cluster.recover_revocations")
                .doesNotContain("model.recall");
        assertThat(runCommand("model", "list").parseJson().findValuesAsText("recalled"))
                .containsExactly("false", "true");
        assertThat(runCommand("token", "list").parseJson().findValuesAsText("revoked"))
                .containsExactly("false", "true");
    }

    @Test
    void backupAndKeysRebuildTheClusterAtOtherAddresses() throws Exception {
        String backupFile = createBackup();
        Path nodesFile = directory.resolve("nodes.yaml");
        Yaml.write(nodesFile, new ClusterSpec(ClusterSpec.createLocal(3, 0).nodes(), null));
        cluster.stop();
        LocalDisk.open(cluster.directory().root()).delete("nodes");
        Files.delete(cluster.directory().root().resolve("admin.token"));
        String clusterOption = "--cluster-directory=" + cluster.directory().root();

        CommandResult.run("cluster", "reissue-certificates", clusterOption).expectExitCode(0);
        CommandResult.run("cluster", "rebuild", backupFile, nodesFile.toString(), clusterOption)
                .expectExitCode(0);
        for (LocalNode node : cluster.listNodes()) {
            node.start();
        }
        Polling.pollUntil(
                        () -> CommandResult.run("cluster", "reset-admin-token", clusterOption),
                        result -> result.exitCode() != 6,
                        Duration.ofMillis(250),
                        CONVERGENCE_TIMEOUT)
                .expectExitCode(0);

        // A lost decision may have promoted v2. The status would warn if no controller had its file.
        runCommand("model", "baseline", "v2");
        awaitHealthyCluster();
    }

    @Test
    void drillsChangeNothingInTheLiveCluster() throws Exception {
        String backupFile = createBackup();
        runCommand("rollout", "pause", "release");
        LocalCluster drill = new LocalCluster(new ClusterDirectory(directory.resolve("drill")));

        CommandResult.run(
                        "cluster",
                        "drill",
                        backupFile,
                        drill.directory().root().toString(),
                        "--cluster-directory=" + cluster.directory().root())
                .expectExitCode(0);
        try {
            drill.start();
            assertThat(CommandResult.run(
                                    "model",
                                    "list",
                                    "--json",
                                    "--cluster-directory=" + drill.directory().root())
                            .parseJson()
                            .findValuesAsText("name"))
                    .containsExactly("v1", "v2");
        } finally {
            drill.stop();
        }
        assertRestoreFails(backupFile, drill.listNodes().get(0).layout().root(), "is a backup of cluster");
        Path copy = Files.createDirectory(directory.resolve("copy"));
        Files.writeString(
                copy.resolve("node.yaml"),
                Files.readString(nodes.get(0).layout().root().resolve("node.yaml"))
                        .replace("127.0.0.1", "127.0.0.2"));
        assertRestoreFails(backupFile, copy, "koru cluster drill");

        awaitHealthyCluster();
        assertThat(runCommand("rollout", "history", "release").parseJson().findValuesAsText("kind"))
                .containsExactly("start", "pause");
    }

    @Test
    void lastSurvivorRecoversAndItsReplacedPeersOutliveIt() throws Exception {
        List<Integer> basePorts = ClusterSpec.createLocal(2, 0).nodes().stream()
                .map(NodeSpec::basePort)
                .toList();
        awaitHealthyCluster();
        cluster.stop();

        runOnFirstNode("cluster", "recover", "--controller", "--partitions=0,1,2");
        nodes.get(0).start();

        runCommand("node", "replace", "node-2", "node-4", "--host=127.0.0.1", "--base-port=" + basePorts.get(0));
        runCommand("node", "replace", "node-3", "node-5", "--host=127.0.0.1", "--base-port=" + basePorts.get(1));
        cluster.start();

        checkNewGeneration();
    }

    @Test
    void replacementTakesTheAddressOfALostNode() throws Exception {
        awaitHealthyCluster();
        nodes.get(2).kill();

        runCommand(
                "node",
                "replace",
                "node-3",
                "node-4",
                "--host=127.0.0.1",
                "--base-port=" + nodes.get(2).spec().basePort());
        cluster.start();
        awaitHealthyCluster();
        nodes.get(0).kill();

        assertThat(runCommand("rollout", "pause", "release").parseJson().findValuesAsText("state"))
                .containsExactly("paused");
    }

    @Test
    void overrideRestoresTheMajorityAfterARestartWhileANodeIsDown() throws Exception {
        awaitHealthyCluster();
        nodes.get(2).kill();
        nodes.get(0).kill();
        nodes.get(0).start();
        awaitWarning("koru node override-restart-rule --yes");

        runCommand("node", "override-restart-rule", "--yes");

        assertThat(runCommand("rollout", "pause", "release").parseJson().findValuesAsText("state"))
                .containsExactly("paused");
    }

    @Test
    void replacingEveryDiskInTurnKeepsTheModelFiles() throws Exception {
        for (LocalNode node : nodes) {
            awaitHealthyCluster();
            node.kill();
            LocalDisk.open(node.layout().root()).delete("data");
            node.start();
        }
        awaitHealthyCluster();

        try (ZipFile backup = new ZipFile(createBackup())) {
            assertThat(backup.stream().map(ZipEntry::getName))
                    .filteredOn(name -> name.startsWith("models/"))
                    .hasSize(2);
        }
    }

    @Test
    void commandsWorkWhileTheLeadersReplacementIsInstalled() throws Exception {
        awaitHealthyCluster();
        String leader =
                runCommand("cluster", "status").parseJson().get("leader").asText();
        int basePort = ClusterSpec.createLocal(1, 0).nodes().get(0).basePort();

        runCommand("node", "replace", leader, "node-4", "--host=127.0.0.1", "--base-port=" + basePort);
        assertThat(runCommand("rollout", "pause", "release").parseJson().findValuesAsText("state"))
                .containsExactly("paused");

        cluster.start();
        awaitHealthyCluster();
    }

    @Test
    void rollingRestartOverCorruptAndOldDisksLosesNothing() throws Exception {
        awaitHealthyCluster();
        Path oldCopy = directory.resolve("old-copy");
        nodes.get(0).kill();
        copyTree(nodes.get(0).layout().getDataDirectory(), oldCopy);
        startAndAwaitHealth(nodes.get(0));
        runCommand("rollout", "pause", "release");

        nodes.get(0).kill();
        LocalDisk.open(nodes.get(0).layout().root()).delete("data");
        Files.move(oldCopy, nodes.get(0).layout().getDataDirectory());
        startAndAwaitHealth(nodes.get(0));
        nodes.get(1).kill();
        Files.writeString(
                nodes.get(1).layout().getDataDirectory().resolve("controller/controller/metadata"), "corrupt");
        startAndAwaitHealth(nodes.get(1));
        nodes.get(2).kill();

        assertThat(runCommand("rollout", "history", "release").parseJson().findValuesAsText("kind"))
                .containsExactly("start", "pause");
        startAndAwaitHealth(nodes.get(2));
    }

    @Test
    void addedGatewayTakesASuspensionWithoutControllersAndIsRemoved() throws Exception {
        int basePort = ClusterSpec.createLocal(1, 0).nodes().get(0).basePort();
        runCommand("node", "add", "edge", "--roles=gateway", "--host=127.0.0.1", "--base-port=" + basePort);
        LocalNode edge = cluster.listNodes().get(3);
        startAndAwaitHealth(edge);
        nodes.forEach(LocalNode::kill);

        CommandResult.run(
                        "rollout",
                        "suspend",
                        "release",
                        "--reason=test",
                        "--cluster-directory=" + cluster.directory().root())
                .expectExitCode(0);
        cluster.start();

        assertThat(Polling.pollUntil(
                        () -> runCommand("rollout", "list").parseJson().findValuesAsText("state"),
                        List.of("rolled_back")::equals,
                        Duration.ofMillis(250),
                        CONVERGENCE_TIMEOUT))
                .containsExactly("rolled_back");
        runCommand("node", "remove", "edge");
        awaitHealthyCluster();
        edge.kill();
        awaitHealthyCluster();
    }

    @Test
    void stopFindsTheNodesThroughASymbolicLink() throws IOException {
        Path link = Files.createSymbolicLink(
                directory.resolve("link"), cluster.directory().root());

        CommandResult.run("cluster", "stop", "--cluster-directory=" + link).expectExitCode(0);

        assertThat(nodes).allMatch(node -> node.findProcess().isEmpty());
    }

    /** Waits as the manual requires between two nodes: for {@code /startupz}, and for a status without warnings. */
    private void startAndAwaitHealth(LocalNode node) throws Exception {
        node.start();
        ServerTrust trust = ServerTrust.read(cluster.directory().root().resolve("operator/node-ca.crt"));
        HttpClient client = HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(trust.createTlsContext())
                .build();
        HttpRequest request = HttpRequest.newBuilder(node.spec().toUrl().resolve("/startupz"))
                .timeout(CONVERGENCE_TIMEOUT)
                .build();
        boolean hasStarted = Polling.pollUntil(
                () -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                        .handle((response, failure) -> failure == null && response.statusCode() == 200)
                        .join(),
                Boolean::booleanValue,
                Duration.ofMillis(250),
                CONVERGENCE_TIMEOUT);
        assertThat(hasStarted).as("/startupz of %s", node.spec().name()).isTrue();
        awaitHealthyCluster();
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    private void awaitWarning(String expectedEnd) throws Exception {
        KoruClient client = cluster.directory().connect();
        Predicate<String> isExpected = warning -> warning.endsWith(expectedEnd);
        assertThat(Polling.pollUntil(
                        () -> client.cluster().getClusterStatus().warnings(),
                        warnings -> warnings.stream().anyMatch(isExpected),
                        Duration.ofMillis(250),
                        CONVERGENCE_TIMEOUT))
                .anyMatch(isExpected);
    }

    /** Checks that nothing is assigned, and that the other nodes rejoin well enough to continue without the first. */
    private void checkNewGeneration() throws Exception {
        // A node that still has the order of the lost rollback returns it, which adds a cohort rollback.
        assertThat(runCommand("rollout", "history", "release").parseJson().findValuesAsText("kind"))
                .startsWith("start", "rollback")
                .containsOnlyOnce("start")
                .isSubsetOf("start", "rollback", "cohort_rollback");
        assertThat(runCommand("fleet", "cohorts").parseJson().findValuesAsText("desired_model"))
                .containsExactly("null", "null");
        runCommand("model", "baseline", "v1");
        awaitHealthyCluster();

        nodes.get(0).kill();
        assertThat(runCommand("rollout", "retry", "release", "--name=again")
                        .parseJson()
                        .findValuesAsText("state"))
                .containsExactly("running");
    }

    private String createBackup() {
        String backupFile = directory.resolve("backup.bin").toString();
        runCommand("cluster", "backup", backupFile);
        return backupFile;
    }

    private static void assertRestoreFails(String backupFile, Path nodeDirectory, String expectedMessage) {
        assertThat(CommandResult.run("cluster", "restore", backupFile, "--node-directory=" + nodeDirectory)
                        .expectExitCode(2)
                        .errors())
                .contains(expectedMessage);
    }

    private void awaitHealthyCluster() throws Exception {
        KoruClient client = cluster.directory().connect();
        List<String> warnings = Polling.pollUntil(
                () -> client.cluster().getClusterStatus().warnings(),
                List::isEmpty,
                Duration.ofMillis(250),
                CONVERGENCE_TIMEOUT);
        assertThat(warnings).isEmpty();
    }

    private String writeFile(String name, String content) throws IOException {
        return Files.writeString(directory.resolve(name), content).toString();
    }

    private CommandResult runCommand(String... arguments) {
        return runWithOptions(
                arguments, "--cluster-directory=" + cluster.directory().root(), "--retry-seconds=60", "--json");
    }

    private void runOnFirstNode(String... arguments) {
        runWithOptions(arguments, "--node-directory=" + nodes.get(0).layout().root());
    }

    private static CommandResult runWithOptions(String[] arguments, String... options) {
        return CommandResult.run(
                        Stream.concat(Stream.of(arguments), Stream.of(options)).toArray(String[]::new))
                .expectExitCode(0);
    }
}
