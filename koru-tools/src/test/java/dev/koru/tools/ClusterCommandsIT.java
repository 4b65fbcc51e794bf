package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.BackupFileQuery;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputFiles;
import dev.koru.protocol.ModelDigests;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.backup.ClusterBackup;
import dev.koru.server.config.ClusterSpec;
import dev.koru.transfer.ModelStore;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the {@code cluster} commands against server processes. */
class ClusterCommandsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void listsWhyARobotCannotConnect() {
        cluster.runCommand("fleet revoke rome-pick", 0);
        cluster.runCommand("enrollment reset rome-tote", 0);

        assertThat(cluster.runCommand("robot list", 0).output())
                .containsPattern("rome-pick .*revoked")
                .containsPattern("rome-tote .*enrollment was reset")
                .containsPattern("riga-pick .*not yet enrolled");
    }

    @Test
    void addsAndRemovesASiteCache() {
        assertThat(cluster.runCommand("cluster settings --site-cache bonn-tote=[fd00::5]:7400", 0)
                        .output())
                .contains("[fd00::5]:7400");
        cluster.runCommand("cluster settings --site-cache bonn-tote=10.1.0.5", ExitCodes.INVALID_INPUT);
        cluster.runCommand("cluster settings --site-cache nobody=10.1.0.5:7400", ExitCodes.NOT_FOUND);
        assertThat(cluster.runCommand("cluster settings --site-cache bonn-tote=", 0)
                        .output())
                .contains("site_caches: []");
    }

    @Test
    void changesOneSettingAndNeverOverwritesABackup() {
        assertThat(cluster.runCommand("cluster settings --report-retention-days 45", 0)
                        .output())
                .contains("report_retention_days: 45", "grant_ttl_millis: 1000");
        cluster.runCommand("cluster backup ./backup.bin", 0);
        assertThat(cluster.resolvePath("backup.bin")).isNotEmptyFile();
        cluster.runCommand("cluster backup ./backup.bin", ExitCodes.INVALID_INPUT);
    }

    @Test
    void replacementOfAGatewayIsAGatewayWithoutTheRobotAuthority() throws IOException {
        List<NodeSpec> spares = ClusterSpec.createLocal(2, 0).nodes();
        cluster.runCommand(
                "node add edge-1 --roles gateway --host 127.0.0.1 --base-port "
                        + spares.get(0).basePort(),
                0);

        cluster.runCommand(
                "node replace edge-1 edge-2 --host 127.0.0.1 --base-port "
                        + spares.get(1).basePort(),
                0);

        assertThat(cluster.getDirectory().connect().cluster().getClusterStatus().nodes())
                .map(ClusterStatus.NodeStatus::node)
                .filteredOn(node -> node.name().startsWith("edge"))
                .extracting(NodeSpec::name, NodeSpec::roles)
                .containsExactly(tuple("edge-2", List.of(NodeRole.GATEWAY)));
        assertThat(cluster.getDirectory()
                        .getNodeLayout("node-1")
                        .getCredentialsDirectory()
                        .resolve("robot-ca.key"))
                .exists();
        assertThat(cluster.getDirectory()
                        .getNodeLayout("edge-2")
                        .getCredentialsDirectory()
                        .resolve("robot-ca.key"))
                .doesNotExist();
    }

    @Test
    void nodeCommandsCanBeRepeatedAfterTheClusterHasSavedThem() throws IOException {
        List<NodeSpec> spares = ClusterSpec.createLocal(2, 0).nodes();
        ClusterDirectory.Description initial = cluster.getDirectory().readDescription();
        String addition = "node add spare-1 --roles gateway --host 127.0.0.2 --base-port "
                + spares.get(0).basePort();

        cluster.runCommand(addition, 0);
        cluster.runCommand(addition, 0);
        repeatOnEarlierList("node replace spare-1 spare-2 --host 127.0.0.2 --base-port "
                + spares.get(1).basePort());
        ClusterDirectory.Description withSpare = cluster.getDirectory().readDescription();
        repeatOnEarlierList("node remove spare-2");

        assertThat(cluster.getDirectory().readDescription()).isEqualTo(initial);
        cluster.runCommand("node remove spare-2", ExitCodes.NOT_FOUND);

        cluster.getDirectory()
                .writeDescription(new ClusterDirectory.Description(
                        "other-cluster", withSpare.cluster(), withSpare.certificateNames()));
        try {
            cluster.runCommand("node remove spare-2", ExitCodes.NOT_FOUND);
        } finally {
            cluster.getDirectory().writeDescription(initial);
        }
    }

    /** Runs the command twice, as if the first run had not changed {@code cluster.yaml}. */
    private static void repeatOnEarlierList(String command) throws IOException {
        ClusterDirectory.Description earlier = cluster.getDirectory().readDescription();
        cluster.runCommand(command, 0);
        cluster.getDirectory().writeDescription(earlier);
        cluster.runCommand(command, 0);
    }

    @Test
    void backupStartsOverIfAModelIsDeleted() throws Exception {
        Files.write(cluster.resolvePath("large.bin"), new byte[2 * ModelStore.CHUNK_BYTES]);
        cluster.runCommand("model register ./large.bin --name large", 0);
        Files.writeString(cluster.resolvePath("v3.bin"), "third");
        cluster.runCommand("model register ./v3.bin --name v3", 0);
        KoruClient client = cluster.getDirectory().connect();
        String digest = ModelDigests.computeDigest("third".getBytes(StandardCharsets.UTF_8));
        Path backupFile = cluster.resolvePath("restarted.bin");
        AtomicBoolean isDeleted = new AtomicBoolean();

        ClusterBackup.writeWithRetries(
                client,
                writer -> OutputFiles.createFile(
                        backupFile,
                        file -> writer.writeTo(new FilterOutputStream(file) {
                            @Override
                            public void write(byte[] content, int offset, int length) throws IOException {
                                if (!isDeleted.getAndSet(true)) {
                                    cluster.runCommand("model delete v3", 0);
                                    awaitDeletion(client, digest);
                                }
                                file.write(content, offset, length);
                            }
                        })));

        try (ZipFile backup = new ZipFile(backupFile.toFile())) {
            assertThat(backup.stream().map(ZipEntry::getName))
                    .filteredOn(name -> name.startsWith("models/"))
                    .hasSize(2)
                    .doesNotContain("models/" + digest);
        }
    }

    @Test
    void backupSavesTheStateAndTheOtherModelsIfNoControllerHasAFile() throws Exception {
        Files.writeString(cluster.resolvePath("lost.bin"), "lost");
        cluster.runCommand("model register ./lost.bin --name lost", 0);
        String digest = ModelDigests.computeDigest("lost".getBytes(StandardCharsets.UTF_8));
        Path clusterDirectory = cluster.resolvePath("cluster");
        // No download is in progress once every controller has the file.
        for (Path copy : Polling.pollUntil(
                () -> findFiles(clusterDirectory, digest),
                copies -> copies.size() == 3,
                Duration.ofMillis(50),
                Duration.ofMinutes(1))) {
            Files.delete(copy);
        }

        try {
            CommandResult backup = CommandResult.run(
                            "cluster",
                            "backup",
                            cluster.resolvePath("partial.bin").toString(),
                            "--cluster-directory",
                            clusterDirectory.toString(),
                            "--json")
                    .expectExitCode(ExitCodes.BACKUP_INCOMPLETE);
            assertThat(backup.output()).contains("\"missing_models\" : [ \"lost\" ]");
        } finally {
            cluster.runCommand("model delete lost", 0);
        }

        Path drillDirectory = cluster.resolvePath("partial-drill");
        CommandResult drill = CommandResult.run(
                        "cluster",
                        "drill",
                        cluster.resolvePath("partial.bin").toString(),
                        drillDirectory.toString(),
                        "--cluster-directory",
                        clusterDirectory.toString())
                .expectExitCode(0);
        assertThat(drill.output()).contains("lacks the files of the models [lost]");
        assertThat(findFiles(drillDirectory, digest)).isEmpty();
        assertThat(findFiles(drillDirectory, ModelDigests.computeDigest("base".getBytes(StandardCharsets.UTF_8))))
                .hasSize(1);
    }

    /** Lists the copies of a model file in the controllers' stores. */
    private static List<Path> findFiles(Path clusterDirectory, String digest) throws IOException {
        try (Stream<Path> nodes = Files.list(clusterDirectory.resolve("nodes"))) {
            return nodes.map(node -> node.resolve("data/registry/" + digest))
                    .filter(Files::exists)
                    .toList();
        }
    }

    private static void awaitDeletion(KoruClient client, String digest) throws IOException {
        try {
            Polling.pollUntil(
                    () -> catchThrowable(() ->
                                    client.call(ClusterEndpoints.READ_BACKUP_FILE, new BackupFileQuery(digest, 0)))
                            != null,
                    Boolean::booleanValue,
                    Duration.ofMillis(50),
                    Duration.ofMinutes(1));
        } catch (Exception e) {
            throw new IOException(e);
        }
    }
}
