package dev.koru.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.koru.api.client.ClientProfile;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.consensus.GroupAdmin;
import dev.koru.controller.ClusterBootstrap;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.StateCodec;
import dev.koru.ingest.IngestNode;
import dev.koru.runtime.Disk;
import dev.koru.runtime.LocalDisk;
import dev.koru.security.CertificateIssuer;
import dev.koru.security.Credentials;
import dev.koru.server.FaultyFileSystem.Fault;
import dev.koru.server.backup.ClusterRebuilder;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.config.NodeDirectoryLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Kills each command that writes local files at each of its changes, or fills its disk there, and repeats it. */
@ParameterizedClass
@EnumSource(Fault.class)
class InterruptedCommandsTest {
    private static final NodeSpec FIRST = new NodeSpec("first", "127.0.0.1", 7000, List.of(NodeRole.values()));
    private static final NodeSpec SECOND = new NodeSpec("second", "127.0.0.1", 7010, List.of(NodeRole.values()));
    private static final ClusterSpec SPEC = new ClusterSpec(List.of(FIRST), 1);

    private interface DirectoryAction {
        void run(ClusterDirectory directory) throws Exception;
    }

    private final Fault fault;

    @TempDir
    Path root;

    private ClusterDirectory original;
    private Path backupFile;

    InterruptedCommandsTest(Fault fault) {
        this.fault = fault;
    }

    @BeforeEach
    void createCluster() throws IOException {
        original = ClusterDirectory.create(root.resolve("original"), SPEC);
        ControllerState state = Generations.createInitialState(
                ClusterBootstrap.createDefaultSettings(
                        original.readDescription().clusterId()),
                SPEC.toTopology(),
                "digest",
                Instant.EPOCH);
        backupFile = Files.write(root.resolve("backup"), StateCodec.encodeState(state));
    }

    @Test
    void initCanBeRepeated() throws Exception {
        checkRepetition(
                directory -> ClusterDirectory.create(directory.root().resolve("new"), SPEC),
                directory -> checkFormattedCluster(
                        new ClusterDirectory(directory.root().resolve("new"))));
    }

    @Test
    void drillCanBeRepeated() throws Exception {
        checkRepetition(
                directory -> ClusterRebuilder.open(directory, backupFile)
                        .createDrill(directory.root().resolve("drill")),
                directory -> checkFormattedCluster(
                        new ClusterDirectory(directory.root().resolve("drill"))));
    }

    @Test
    void rebuildCanBeRepeated() throws Exception {
        checkRepetition(
                directory -> ClusterRebuilder.open(directory, backupFile).rebuildCluster(List.of(SECOND)),
                directory -> {
                    checkNodes(directory, List.of(SECOND));
                    checkFormattedCluster(directory);
                    try (Stream<Path> files = Files.walk(directory.root())) {
                        assertThat(files).anyMatch(file -> file.endsWith("first/data/controller/controller/metadata"));
                    }
                });
    }

    @Test
    void repeatedRebuildKeepsTheArchiveDirectory() throws Exception {
        NodeDirectoryLayout layout = original.getNodeLayout("first");
        layout.writeConfig(layout.readConfig().withArchiveDirectory("/archive"));

        checkRepetition(
                directory -> ClusterRebuilder.open(directory, backupFile).rebuildCluster(List.of(FIRST)),
                directory -> assertThat(directory.findArchiveDirectory("first")).contains("/archive"));
    }

    @Test
    void nodeAdditionCanBeRepeated() throws Exception {
        checkRepetition(
                directory -> directory.addNode(SECOND), directory -> checkNodes(directory, List.of(FIRST, SECOND)));
    }

    @Test
    void nodeReplacementCanBeRepeated() throws Exception {
        checkRepetition(
                directory -> {
                    directory.addNode(SECOND, "first", () -> {});
                    directory.removeNode("first");
                },
                directory -> checkNodes(directory, List.of(SECOND)));
    }

    @Test
    void certificateReissueCanBeRepeated() throws Exception {
        checkRepetition(directory -> directory.reissueCertificates(List.of("koru.example.com")), directory -> {
            checkNodes(directory, List.of(FIRST));
            assertThat(CertificateIssuer.load(directory.root()).nodes().root().privateKey())
                    .isEqualTo(CertificateIssuer.load(original.root())
                            .nodes()
                            .root()
                            .privateKey());
        });
    }

    @Test
    void restoreCanBeRepeated() throws Exception {
        checkRepetition(
                directory -> {
                    try (NodeRecovery recovery = new NodeRecovery(directory.getNodeLayout("first"))) {
                        recovery.restoreController(backupFile);
                    }
                },
                directory -> assertThat(readControllerGeneration(directory.getNodeLayout("first")))
                        .isGreaterThan(1));
    }

    @Test
    void recoveryCanBeRepeated() throws Exception {
        checkRepetition(
                directory -> {
                    try (NodeRecovery recovery = new NodeRecovery(directory.getNodeLayout("first"))) {
                        recovery.recoverGroups(true, List.of(0));
                    }
                },
                directory -> {
                    NodeDirectoryLayout layout = directory.getNodeLayout("first");
                    assertThat(readControllerGeneration(layout)).isGreaterThan(1);
                    assertThat(IngestNode.readGeneration(LocalDisk.open(layout.getDataDirectory()), 0))
                            .isGreaterThan(1);
                });
    }

    private void checkRepetition(DirectoryAction command, DirectoryAction check) throws Exception {
        for (int changeCount = 0; ; changeCount++) {
            Path copy = copyOriginal();
            FaultyFileSystem fileSystem = new FaultyFileSystem(fault, changeCount);
            Throwable failure = catchThrowable(() -> command.run(new ClusterDirectory(fileSystem.wrapPath(copy))));
            if (!fileSystem.hasFailed()) {
                assertThat(failure).isNull();
                assertThat(changeCount).isPositive();
                return;
            }
            assertThat(failure).as("failure after %d changes", changeCount).isNotNull();
            assertThatCode(() -> {
                        command.run(new ClusterDirectory(copy));
                        check.run(new ClusterDirectory(copy));
                    })
                    .as("repetition after %d changes", changeCount)
                    .doesNotThrowAnyException();
        }
    }

    private Path copyOriginal() throws IOException {
        LocalDisk.open(root).delete("copy");
        Path copy = root.resolve("copy");
        try (Stream<Path> paths = Files.walk(original.root())) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(original.root().relativize(path)));
            }
        }
        return copy;
    }

    private static void checkFormattedCluster(ClusterDirectory directory) throws Exception {
        List<NodeSpec> nodes = directory.readDescription().cluster().nodes();
        checkNodes(directory, nodes);
        NodeDirectoryLayout layout = directory.getNodeLayout(nodes.get(0).name());
        assertThat(readControllerGeneration(layout)).isPositive();
        assertThat(IngestNode.readGeneration(LocalDisk.open(layout.getDataDirectory()), 0))
                .isPositive();
    }

    private static void checkNodes(ClusterDirectory directory, List<NodeSpec> expectedNodes) throws Exception {
        ClusterDirectory.Description description = directory.readDescription();
        assertThat(description.cluster().nodes()).isEqualTo(expectedNodes);
        assertThat(ClientProfile.read(directory.root()).endpoints())
                .isEqualTo(expectedNodes.stream().map(NodeSpec::toUrl).toList());
        for (NodeSpec node : expectedNodes) {
            NodeDirectoryLayout layout = directory.getNodeLayout(node.name());
            assertThat(layout.readConfig().clusterId()).isEqualTo(description.clusterId());
            Credentials.load(layout.getCredentialsDirectory())
                    .identity()
                    .certificate()
                    .verify(CertificateIssuer.load(directory.root())
                            .getTrustRoots()
                            .node()
                            .getPublicKey());
        }
    }

    private static long readControllerGeneration(NodeDirectoryLayout layout) throws IOException {
        Disk disk = LocalDisk.open(layout.getDataDirectory());
        return GroupAdmin.readGeneration(Replica.openLogDirectory(disk), Replica.GROUP_NAME);
    }
}
