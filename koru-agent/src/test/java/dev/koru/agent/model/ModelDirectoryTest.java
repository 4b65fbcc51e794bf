package dev.koru.agent.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.agent.local.FingerprintChecker;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.runtime.Environment;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.NodeAddress;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import dev.koru.testkit.TestWeights;
import dev.koru.transfer.Listings;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelServer;
import dev.koru.transfer.ModelServices;
import dev.koru.transfer.ModelStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A robot's releases on a real file system. */
class ModelDirectoryTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int LARGE_BYTES = 33 << 20;

    private final Simulation simulation = new Simulation(5);
    private final SimulatedMachine robot = simulation.addMachine("robot");
    private final Map<String, Long> sentBytesByDigest = new HashMap<>();
    private final byte[] backbone = createContent(600_000);

    @TempDir
    Path root;

    private long maxSentBytes = Long.MAX_VALUE;
    private ModelStore origin;
    private ModelFingerprints fingerprints;
    private ModelDirectory models;
    private List<String> retainedDigests = List.of();

    @BeforeEach
    void startOriginAndAgent() throws IOException {
        Environment environment = simulation.addMachine("origin").start();
        origin = ModelStore.open(environment.getDisk());
        new ModelServer(
                        origin,
                        environment.createEventLoop("models"),
                        environment.createWorker("disk"),
                        new ModelServer.Policy() {
                            @Override
                            public boolean tryAcquireBandwidth(String peerName, int byteCount) {
                                return sumSentBytes() < maxSentBytes;
                            }

                            @Override
                            public void onChunkSent(String peerName, ModelChunkRequest request, int byteCount) {
                                sentBytesByDigest.merge(request.getDigest(), (long) byteCount, Long::sum);
                            }
                        })
                .listen(environment.getNetwork(), ModelServices.ROBOT_MODELS);
        restartAgent();
    }

    @Test
    void unchangedFileIsNeitherDownloadedNorStoredAgain() throws IOException {
        ModelManifest first = publishRelease(Map.of("backbone", backbone, "head", createContent(100)));
        ModelManifest second = publishRelease(Map.of("moved/backbone", backbone, "head", createContent(100)));
        retainModels(first, second);
        fetchModel(first);
        sentBytesByDigest.clear();

        fetchModel(second);

        assertThat(sentBytesByDigest).hasSize(1).doesNotContainKey(ModelDigests.computeDigest(backbone));
        assertThat(Files.isSameFile(resolveFile(first, "backbone"), resolveFile(second, "moved/backbone")))
                .isTrue();
        assertThat(root.toFile().list()).containsExactlyInAnyOrder(first.getDigest(), second.getDigest());
        assertThat(isUnchanged(first)).isTrue();
        retainModels(second);
        assertThat(root.toFile().list()).containsExactly(second.getDigest());
        assertThat(isUnchanged(second)).isTrue();
        assertThat(models.verifyModel(second.getDigest())).isTrue();
    }

    @Test
    void fineTunedFileIsADeltaAlsoAfterARenamingAndARestart() throws IOException {
        byte[] fineTuned = TestWeights.createBf16(7, 400_000, 0.02);
        ModelManifest first = publishRelease(Map.of("v1.bin", TestWeights.createBf16(7, 400_000, 0)));
        ModelManifest second = publishRelease(Map.of("v2.bin", fineTuned));
        retainModels(first, second);
        fetchModel(first);
        assertThat(sumSentBytes()).isLessThan(fineTuned.length * 3L / 4);
        maxSentBytes = sumSentBytes() + fineTuned.length / 6;
        models.fetchModel(second, retainedDigests, () -> {});
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(root.resolve(second.getDigest())).doesNotExist();
        restartAgent();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(models.verifyModel(first.getDigest())).isTrue();
        maxSentBytes = Long.MAX_VALUE;
        retainModels(first, second);

        fetchModel(second);

        assertThat(resolveFile(second, "v2.bin")).hasBinaryContent(fineTuned);
        assertThat(sentBytesByDigest.get(ModelDigests.computeDigest(fineTuned))).isLessThan(fineTuned.length * 2L / 5);
        assertThat(root.toFile().list()).containsExactlyInAnyOrder(first.getDigest(), second.getDigest());
        assertThat(isUnchanged(first)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"damaged", "truncated", "deleted", "unknown to the server"})
    void unusableBaseCostsOnlyTheGain(String fault) throws IOException {
        byte[] base = TestWeights.createBf16(7, 400_000, 0);
        byte[] fineTuned = TestWeights.createBf16(7, 400_000, 0.02);
        ModelManifest first = publishRelease(Map.of("weights", base));
        ModelManifest second = publishRelease(Map.of("weights", fineTuned));
        retainModels(first, second);
        fetchModel(first);
        switch (fault) {
            case "damaged" -> flipBit(resolveFile(first, "weights"));
            case "truncated" -> Files.write(resolveFile(first, "weights"), Arrays.copyOf(base, 500_000));
            case "deleted" -> Files.delete(resolveFile(first, "weights"));
            default -> origin.deleteModel(ModelDigests.computeDigest(base));
        }

        fetchModel(second);

        assertThat(resolveFile(second, "weights")).hasBinaryContent(fineTuned);
        assertThat(sentBytesByDigest.get(ModelDigests.computeDigest(fineTuned))).isLessThan(fineTuned.length * 5L / 4);
        assertThat(root.resolve(first.getDigest())).isDirectory();
    }

    @Test
    void repairOfASharedFileRepairsTheFallbackToo() throws IOException {
        ModelManifest fallback = publishRelease(Map.of("backbone", backbone, "head", createContent(100)));
        ModelManifest knownGood = publishRelease(Map.of("backbone", backbone, "head", createContent(100)));
        retainModels(knownGood, fallback);
        fetchModel(fallback);
        fetchModel(knownGood);
        flipBit(resolveFile(knownGood, "backbone"));
        assertThat(isUnchanged(fallback)).isFalse();
        sentBytesByDigest.clear();

        fetchModel(knownGood);

        assertThat(sentBytesByDigest).containsOnlyKeys(ModelDigests.computeDigest(backbone));
        assertThat(resolveFile(fallback, "backbone")).hasBinaryContent(backbone);
        assertThat(models.verifyModel(knownGood.getDigest())).isTrue();
    }

    @Test
    void listingFileYieldsTheFilesOfOneHardwareRevision() throws IOException {
        Map<String, byte[]> contents = new HashMap<>(Map.of(".metadata", backbone, "a/__init__.py", new byte[0]));
        for (int index = 0; index < 200; index++) {
            contents.put("tensors/" + index, createContent(index));
        }
        List<ReleaseFile> files = new ArrayList<>(publishFiles(contents));
        for (String revision : List.of("rev-a", "rev-b")) {
            files.add(publishFiles(Map.of("engine", createContent(10))).get(0).toBuilder()
                    .setHardwareRevision(revision)
                    .build());
        }
        ModelManifest release = publishListing(files);
        retainModels(release);

        fetchModel(release.toBuilder()
                .clearFiles()
                .addAllFiles(Releases.selectFiles(release, "rev-b"))
                .build());

        contents.forEach(
                (path, content) -> assertThat(resolveFile(release, path)).hasBinaryContent(content));
        assertThat(ModelDigests.computeDigest(Files.readAllBytes(resolveFile(release, "engine"))))
                .isEqualTo(files.get(files.size() - 1).getDigest());
        assertThat(sentBytesByDigest)
                .doesNotContainKey(files.get(files.size() - 2).getDigest());
        retainModels();
        try (Stream<Path> entries = Files.walk(root)) {
            assertThat(entries.filter(Files::isRegularFile)).isEmpty();
        }
    }

    @Test
    void damagedListingFileNamesNoFiles() throws IOException {
        ModelManifest release = publishListing(publishFiles(Map.of("empty", new byte[0], "weights", backbone)));
        retainModels(release);
        fetchModel(release);
        Path listing = root.resolve(".listings").resolve(release.getDigest());
        Files.writeString(listing, Files.readString(listing).replace("weights", "weighty"));
        ModelStore listings = ModelStore.openLazily(LocalDisk.openLazily(root.resolve(".listings")));

        assertThatThrownBy(() -> Listings.visitFiles(listings, release, file -> {}))
                .hasMessageContaining("absent or damaged");
    }

    /** An agent of feature level 6 must not take the listing for a model of one file. */
    @Test
    void manifestWithAListingFileIsInvalidWithoutItsNewFields() throws IOException {
        ModelManifest release = publishRelease(Map.of("empty", new byte[0]));

        assertThat(Releases.hasValidListing(release)).isTrue();
        assertThat(Releases.hasValidListing(
                        release.toBuilder().clearListingSizeBytes().build()))
                .isFalse();
    }

    @Test
    void restartedAgentPassesALargeModelBeforeReadingIt() throws IOException {
        ModelManifest release = publishRelease(Map.of("weights", createContent(LARGE_BYTES)));
        retainModels(release);
        fetchModel(release);
        restartAgent();
        List<Consumer<Boolean>> contentChecks = new ArrayList<>();
        FingerprintChecker checker =
                new FingerprintChecker(fingerprints, (digest, onResult) -> contentChecks.add(onResult));
        List<Boolean> results = new ArrayList<>();

        checker.checkModel(release.getDigest(), results::add);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(results).containsExactly(true);

        contentChecks.remove(0).accept(false);
        assertThat(results).containsExactly(true, false);
    }

    @Test
    void restartedAgentReadsALargeModelThatWasWrittenTo() throws IOException {
        ModelManifest release = publishRelease(Map.of("weights", createContent(LARGE_BYTES)));
        retainModels(release);
        fetchModel(release);
        Path weights = resolveFile(release, "weights");
        FileTime modificationTime = Files.getLastModifiedTime(weights);
        flipBit(weights);
        Files.setLastModifiedTime(weights, modificationTime);

        restartAgent();

        assertThat(isUnchanged(release)).isFalse();
        assertThat(models.verifyModel(release.getDigest())).isFalse();
    }

    private void restartAgent() throws IOException {
        Environment environment = robot.start();
        ModelDownloader.Context context = new ModelDownloader.Context(
                ModelStore.openDespiteErrors(LocalDisk.open(root)),
                environment.getNetwork(),
                ModelServices.ROBOT_MODELS,
                () -> List.of(new NodeAddress("origin", "origin", 0)),
                environment.createEventLoop("agent"),
                environment.createWorker("models"),
                environment.createRandom());
        fingerprints = new ModelFingerprints(root, environment.getDisk(), context.worker(), context.eventLoop());
        models = new ModelDirectory(root, fingerprints, context);
    }

    private long sumSentBytes() {
        return sentBytesByDigest.values().stream().mapToLong(Long::longValue).sum();
    }

    private byte[] createContent(int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        simulation.getRandom().nextBytes(content);
        return content;
    }

    private List<ReleaseFile> publishFiles(Map<String, byte[]> contentsByPath) throws IOException {
        List<ReleaseFile> files = new ArrayList<>();
        for (Map.Entry<String, byte[]> file : new TreeMap<>(contentsByPath).entrySet()) {
            files.add(ReleaseFile.newBuilder()
                    .setPath(file.getKey())
                    .setDigest(publishContent(file.getValue()))
                    .setSizeBytes(file.getValue().length)
                    .build());
        }
        return files;
    }

    private String publishContent(byte[] content) throws IOException {
        String digest = ModelDigests.computeDigest(content);
        origin.importModel(digest, new ByteArrayInputStream(content));
        return digest;
    }

    private ModelManifest publishListing(List<ReleaseFile> files) throws IOException {
        return Releases.describeRelease(
                ModelManifest.newBuilder()
                        .setDigest(publishContent(Releases.formatListing(files)))
                        .build(),
                files);
    }

    private ModelManifest publishRelease(Map<String, byte[]> contentsByPath) throws IOException {
        return publishListing(publishFiles(contentsByPath));
    }

    private void retainModels(ModelManifest... releases) {
        retainedDigests = Stream.of(releases).map(ModelManifest::getDigest).toList();
        models.retainModels(retainedDigests, List.of(releases));
        simulation.runFor(Duration.ofSeconds(1));
    }

    private void fetchModel(ModelManifest model) {
        CompletableFuture<Boolean> stored = new CompletableFuture<>();
        models.fetchModel(model, retainedDigests, () -> stored.complete(true));
        simulation.awaitResult(stored, TIMEOUT);
        simulation.runFor(Duration.ofSeconds(1));
    }

    private boolean isUnchanged(ModelManifest model) {
        CompletableFuture<Boolean> unchanged = new CompletableFuture<>();
        fingerprints.checkUnchanged(model.getDigest(), unchanged::complete);
        return simulation.awaitResult(unchanged, TIMEOUT);
    }

    private Path resolveFile(ModelManifest release, String path) {
        return root.resolve(release.getDigest()).resolve(path);
    }

    /** It repeats the write until the change time advances, whose clock ticks only every few milliseconds. */
    private static void flipBit(Path path) throws IOException {
        Object changeTime = Files.getAttribute(path, "unix:ctime");
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            int flippedByte = file.read() ^ 1;
            while (Files.getAttribute(path, "unix:ctime").equals(changeTime)) {
                file.seek(0);
                file.write(flippedByte);
            }
        }
    }
}
