package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.local.LocalCluster;
import dev.koru.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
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
        String backupFile = directory.resolve("backup.bin").toString();
        runCommand("cluster", "backup", backupFile);
        runCommand("rollout", "rollback", "release");
        cluster.stop();

        runOnFirstNode("cluster", "restore", backupFile);
        cluster.start();
        runCommand("node", "rejoin", "node-2", "--yes");
        runCommand("node", "rejoin", "node-3", "--yes");

        checkNewGeneration();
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

    /** Checks that nothing is assigned, and that the other nodes rejoin well enough to continue without the first. */
    private void checkNewGeneration() throws Exception {
        assertThat(runCommand("rollout", "history", "release").parseJson().findValuesAsText("kind"))
                .containsExactly("start", "rollback");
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
