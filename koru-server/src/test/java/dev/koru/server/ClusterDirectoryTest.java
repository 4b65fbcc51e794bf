package dev.koru.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.client.ClientProfile;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.json.Yaml;
import dev.koru.consensus.GroupAdmin;
import dev.koru.controller.ClusterBootstrap;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.replica.DecisionStateMachine;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.StateCodec;
import dev.koru.ingest.IngestNode;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Disk;
import dev.koru.runtime.LocalDisk;
import dev.koru.server.backup.ClusterRebuilder;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.config.NodeConfig;
import dev.koru.server.config.NodeDirectoryLayout;
import dev.koru.server.local.LocalCluster;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
    private static final List<NodeRole> ALL_ROLES = List.of(NodeRole.values());
    private static final NodeSpec FIRST = new NodeSpec("first", "127.0.0.1", 7000, ALL_ROLES);
    private static final NodeSpec EDGE = new NodeSpec("edge", "127.0.0.1", 7010, List.of(NodeRole.GATEWAY));
    private static final ClusterSpec SPEC = new ClusterSpec(List.of(FIRST, EDGE), null);

    @TempDir
    Path root;

    @Test
    void refusesToFormatTwice() throws IOException {
        ClusterDirectory.Description description =
                ClusterDirectory.create(root, SPEC).readDescription();

        assertThatThrownBy(() -> ClusterDirectory.create(root, SPEC)).hasMessageContaining("formatted only once");
        assertThat(new ClusterDirectory(root).readDescription()).isEqualTo(description);
    }

    @Test
    void newClusterHasTheLatestLogRulesBeforeAnyNodeRuns() throws IOException {
        NodeDirectoryLayout layout = ClusterDirectory.create(root, SPEC).getNodeLayout("first");

        assertThat(readFeatureLevel(LocalDisk.open(root.resolve("nodes/first/data"))))
                .isEqualTo(FeatureLevels.MAX_SUPPORTED);
        assertThat(readFeatureLevel(formatVolume(layout, "volume"))).isEqualTo(FeatureLevels.MAX_SUPPORTED);
    }

    @Test
    void formatsAVolumeAtTheLevelOfTheReleaseThatCreatedTheCluster() throws IOException {
        NodeDirectoryLayout layout = ClusterDirectory.create(root, SPEC).getNodeLayout("first");
        Path configFile = root.resolve("nodes/first/node.yaml");
        String config = Files.readString(configFile);

        Files.writeString(configFile, config.replaceAll(" *feature_level: .*\n", ""));
        layout.writeConfig(layout.readConfig());
        assertThat(configFile).content().doesNotContain("feature_level");
        assertThat(readFeatureLevel(formatVolume(layout, "earlier"))).isEqualTo(FeatureLevels.SECOND);

        Files.writeString(configFile, config.replaceAll("feature_level: .*", "feature_level: 99"));
        assertThatThrownBy(() -> formatVolume(layout, "later")).hasMessageContaining("bootstrap.feature_level is 99");
    }

    private Disk formatVolume(NodeDirectoryLayout layout, String name) throws IOException {
        Disk volume = LocalDisk.open(root.resolve(name));
        NodeConfig config = layout.readConfig();
        Node.format(volume, config, Objects.requireNonNull(config.bootstrap()));
        return volume;
    }

    private static int readFeatureLevel(Disk disk) throws IOException {
        DecisionStateMachine stateMachine = new DecisionStateMachine(new DecisionStateMachine.Listener() {});
        GroupAdmin.replayGroup(Replica.openLogDirectory(disk), Replica.GROUP_NAME, stateMachine);
        return stateMachine.getState().getSettings().getFeatureLevel();
    }

    @Test
    void keepsSecretsPrivateAndGivesAGatewayNoRootKey() throws IOException {
        ClusterDirectory.create(root, SPEC);

        try (Stream<Path> files = Files.walk(root)) {
            List<Path> secrets = files.filter(file -> file.toString().matches(".*\\.(key|token)"))
                    .toList();
            assertThat(secrets)
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .isEqualTo("rw-------"));
            assertThat(secrets)
                    .filteredOn(file -> file.startsWith(root.resolve("nodes/edge")))
                    .containsExactlyInAnyOrder(
                            root.resolve("nodes/edge/credentials/identity.key"),
                            root.resolve("nodes/edge/credentials/api-ca.key"));
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("nodes/first/data"))))
                .isEqualTo("rwx------");
    }

    @Test
    void keepsTheClientProfileAndThePartitionCountWhenNodesChange() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(root, SPEC);
        NodeSpec second = new NodeSpec("second", "127.0.0.1", 7020, ALL_ROLES);

        directory.addNode(second);
        assertThat(directory.readDescription().cluster().partitionCount()).isOne();
        directory.removeNode("first");
        assertThat(ClientProfile.read(root).endpoints()).containsExactly(second.toUrl());
    }

    @Test
    void keepsTheEditsOfTheClientProfileWhenNodesChange() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(root, SPEC);
        URI balancer = URI.create("https://koru.example.com");
        new ClientProfile(List.of(balancer, FIRST.toUrl()), "company.crt", "own.token").write(root);
        NodeSpec second = new NodeSpec("second", "127.0.0.1", 7020, ALL_ROLES);

        directory.addNode(second);
        directory.removeNode("first");

        assertThat(Yaml.read(root.resolve(ClientProfile.FILE_NAME), ClientProfile.class))
                .isEqualTo(new ClientProfile(List.of(balancer, second.toUrl()), "company.crt", "own.token"));
    }

    @Test
    void refusedAdditionLeavesTheClientProfileUnchanged() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(root, SPEC);
        Path file = root.resolve(ClientProfile.FILE_NAME);
        String content = "# edited\n" + Files.readString(file);
        Files.writeString(file, content);

        failAddition(directory, new NodeSpec("second", "127.0.0.1", 7020, ALL_ROLES), ErrorCode.FORBIDDEN);

        assertThat(file).hasContent(content);
    }

    @Test
    void replacedAndRebuiltNodesKeepTheArchiveDirectory() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(root.resolve("cluster"), SPEC);
        NodeDirectoryLayout first = directory.getNodeLayout("first");
        first.writeConfig(first.readConfig().withArchiveDirectory("/mnt/archive"));
        NodeSpec second = new NodeSpec("second", "127.0.0.1", 7020, ALL_ROLES);

        directory.addNode(second, "first", () -> {});
        ClusterRebuilder.open(directory, writeBackup(directory, List.of())).rebuildCluster(List.of(second));

        assertThat(directory.getNodeLayout("second").readConfig().archiveDirectory())
                .isEqualTo("/mnt/archive");
    }

    @Test
    void initKeepsTheKeysOfADirectoryThatHasLostItsListOfNodes() throws IOException {
        ClusterDirectory.create(root, SPEC);
        Files.delete(root.resolve("cluster.yaml"));
        List<Path> files = listFiles(root);

        assertThatThrownBy(() -> ClusterDirectory.create(root, SPEC)).hasMessageContaining("formatted only once");

        assertThat(listFiles(root)).isEqualTo(files);
    }

    @Test
    void refusesANodeWithAnotherNodesNameOrPorts() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(root, SPEC);

        assertThatThrownBy(() -> directory.addNode(new NodeSpec("first", "other", 7000, ALL_ROLES)))
                .hasMessage("two nodes are named first");
        assertThatThrownBy(() -> directory.addNode(new NodeSpec("second", "127.0.0.1", 7019, ALL_ROLES)))
                .hasMessageContaining("edge and second overlap");
        assertThat(directory.readDescription().cluster()).isEqualTo(SPEC);
    }

    @Test
    void undoesAnAdditionOnlyIfItIsKnownToHaveFailed() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(root, SPEC);
        NodeSpec second = new NodeSpec("second", "127.0.0.1", 7020, ALL_ROLES);

        failAddition(directory, second, ErrorCode.CONFLICT);
        assertThat(root.resolve("nodes/second")).doesNotExist();
        assertThat(directory.readDescription().cluster()).isEqualTo(SPEC);

        failAddition(directory, second, ErrorCode.OUTCOME_UNKNOWN);
        failAddition(directory, second, ErrorCode.CONFLICT);
        assertThat(root.resolve("nodes/second/node.yaml")).exists();
        assertThat(directory.readDescription().cluster().nodes()).contains(second);
    }

    private static void failAddition(ClusterDirectory directory, NodeSpec node, ErrorCode code) {
        ApiException failure = new ApiException(code, "failed");
        assertThatThrownBy(() -> directory.addNode(node, null, () -> {
                    throw failure;
                }))
                .isSameAs(failure);
    }

    @Test
    void credentialsOfAMovedNodeAreNoNodeDirectory() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(root, SPEC);
        Files.move(root.resolve("nodes/edge"), root.resolve("moved"));

        directory.reissueCertificates(List.of());

        assertThat(directory.listNodeLayouts()).containsExactly(directory.getNodeLayout("first"));
    }

    @Test
    void repeatsAnAdditionThatWasInterruptedBeforeItsListing() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(root, SPEC);
        NodeSpec second = new NodeSpec("second", "127.0.0.1", 7020, ALL_ROLES);
        directory.writeNode(directory.readDescription(), second);

        directory.addNode(second);

        assertThat(directory.readDescription().cluster().nodes()).contains(second);
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root")
    void recoveryByRootLeavesEveryFileToTheOwnerOfTheNode() throws IOException {
        int userId = 65534;
        NodeDirectoryLayout layout = ClusterDirectory.create(root, SPEC).getNodeLayout("first");
        for (Path file : listFiles(layout.root())) {
            Files.setAttribute(file, "unix:uid", userId);
        }

        try (NodeRecovery recovery = new NodeRecovery(layout)) {
            recovery.recoverGroups(true, List.of(0));
        }

        assertThat(listFiles(layout.root()))
                .allSatisfy(file -> assertThat(Files.getAttribute(file, "unix:uid"))
                        .as("%s", file)
                        .isEqualTo(userId));
    }

    @Test
    void partitionRecoveryCanBeRepeatedAtOnce() throws IOException {
        NodeDirectoryLayout layout = ClusterDirectory.create(root, SPEC).getNodeLayout("first");
        List<Long> generations = new ArrayList<>();

        try (NodeRecovery recovery = new NodeRecovery(layout)) {
            for (int attempt = 0; attempt < 5; attempt++) {
                recovery.recoverGroups(false, List.of(0));
                generations.add(IngestNode.readGeneration(LocalDisk.open(layout.getDataDirectory()), 0));
            }
        }

        assertThat(generations).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void partitionRecoveryExceedsTheGenerationOfOneOnAFasterClock() throws IOException {
        NodeDirectoryLayout layout = ClusterDirectory.create(root, SPEC).getNodeLayout("first");
        Disk disk = LocalDisk.open(layout.getDataDirectory());
        long recoveredGeneration = Instant.now().plusSeconds(86_400).getEpochSecond();
        Topology.Builder topology = SPEC.toTopology().toBuilder();
        topology.getPartitionsBuilder(0).setRecoveredGeneration(recoveredGeneration);
        TopologyCache.writeTopology(disk, topology.build());

        try (NodeRecovery recovery = new NodeRecovery(layout)) {
            recovery.recoverGroups(false, List.of(0));
        }

        assertThat(IngestNode.readGeneration(disk, 0)).isGreaterThan(recoveredGeneration);
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.toList();
        }
    }

    @Test
    void refusedFormatAndRecoveryChangeNoGroup() throws IOException {
        NodeDirectoryLayout layout = ClusterDirectory.create(root, SPEC).getNodeLayout("first");
        Disk disk = LocalDisk.open(layout.getDataDirectory());
        disk.delete("controller");

        try (NodeRecovery recovery = new NodeRecovery(layout)) {
            assertThatThrownBy(recovery::formatDisk).hasMessageContaining("is not empty");
            assertThatThrownBy(() -> recovery.recoverGroups(true, List.of(0))).hasMessageContaining("no replica");
        }

        assertThat(IngestNode.readGeneration(disk, 0)).isOne();
    }

    @Test
    void formatCanBeRepeatedAfterAPowerLossAtAnyWrite() throws IOException {
        NodeConfig config = NodeConfig.create("a", FIRST, SPEC);
        for (int operationCount = 0; ; operationCount++) {
            SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(operationCount));
            disk.losePowerAfter(operationCount);
            if (catchThrowable(() -> Node.format(disk.getRoot(), config, "token", Instant.EPOCH)) == null) {
                return;
            }
            disk.losePower();

            try {
                Node.format(disk.getRoot(), config, "token", Instant.EPOCH);
            } catch (ApiException alreadyComplete) {
                assertThat(alreadyComplete.code()).isEqualTo(ErrorCode.CONFLICT);
            }

            assertThat(IngestNode.readGeneration(disk.getRoot(), 0)).isOne();
            assertThat(GroupAdmin.readGeneration(Replica.openLogDirectory(disk.getRoot()), Replica.GROUP_NAME))
                    .isOne();
        }
    }

    @Test
    void nodesAndDrillsNeedNoOperatorKey() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(root.resolve("cluster"), SPEC);
        Files.delete(directory.root().resolve("operator/identity.key"));
        ClusterRebuilder rebuilder = ClusterRebuilder.open(directory, writeBackup(directory, List.of()));

        assertThat(directory
                        .addNode(new NodeSpec("second", "127.0.0.1", 7020, ALL_ROLES))
                        .hasConfig())
                .isTrue();
        assertThat(rebuilder.createDrill(root.resolve("drill")).cluster().nodes())
                .hasSize(1);
        assertThat(rebuilder.rebuildCluster(SPEC.nodes()).cluster().nodes()).isEqualTo(SPEC.nodes());
    }

    @Test
    void drillRefusesAnArchiveWithoutTheFileOfAModel() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(root.resolve("cluster"), SPEC);
        Path backup = writeBackup(
                directory,
                List.of(ModelRecord.newBuilder()
                        .setManifest(ModelManifest.newBuilder().setName("v1").setDigest("a".repeat(64)))
                        .build()));

        assertThatThrownBy(() -> ClusterRebuilder.open(directory, backup).createDrill(root.resolve("drill")))
                .hasMessageContainingAll("is damaged", "of model v1");
    }

    /** Writes an archive whose state lists {@code models}, without their files. */
    private Path writeBackup(ClusterDirectory directory, List<ModelRecord> models) throws IOException {
        ControllerState state = Generations.createInitialState(
                ClusterBootstrap.createDefaultSettings(
                        directory.readDescription().clusterId()),
                SPEC.toTopology(),
                "digest",
                Instant.EPOCH);
        Path file = root.resolve("backup");
        try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(file))) {
            archive.putNextEntry(new ZipEntry("controller-state"));
            archive.write(StateCodec.encodeState(
                    state.toBuilder().addAllModels(models).build()));
        }
        return file;
    }

    @Test
    void refusesTheDiskOfAnotherNode() throws IOException {
        Disk disk = LocalDisk.open(root);
        Node.format(disk, NodeConfig.create("a", EDGE, SPEC), "token", Instant.EPOCH);

        assertThatThrownBy(() -> Node.format(disk, NodeConfig.create("b", EDGE, SPEC), "token", Instant.EPOCH))
                .hasMessage("the data directory belongs to edge@a, expected edge@b");
    }

    @Test
    void refusesToStartANodeWhoseDirectoryWasMoved() throws IOException {
        LocalCluster cluster = LocalCluster.create(root, SPEC);
        Files.move(root.resolve("nodes/edge"), root.resolve("moved"));

        assertThatThrownBy(cluster::start).hasMessageContainingAll("nodes/edge does not exist", "koru server");
        assertThat(root.resolve("nodes/first/server.pid")).doesNotExist();
    }
}
