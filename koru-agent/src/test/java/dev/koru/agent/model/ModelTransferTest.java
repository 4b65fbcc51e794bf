package dev.koru.agent.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.protobuf.ByteString;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import dev.koru.runtime.Environment;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Service;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import dev.koru.testkit.TestWeights;
import dev.koru.transfer.DigestMismatchException;
import dev.koru.transfer.FileRequest;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelServer;
import dev.koru.transfer.ModelServices;
import dev.koru.transfer.ModelStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ModelTransferTest {
    private static final int CHUNK_COUNT = 8;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Simulation simulation = new Simulation(3);
    private final SimulatedMachine robot = simulation.addMachine("robot");
    private byte[] content = new byte[CHUNK_COUNT * ModelStore.CHUNK_BYTES - 5];
    private String digest;
    private int servedBytes;
    private int maxServedBytes = Integer.MAX_VALUE;
    private String revokedName = "";
    private int rejectionCount;
    private OptionalLong cacheCapacityBytes = OptionalLong.empty();
    private final List<ClusterAddresses> learnedAddresses = new ArrayList<>();
    private final List<byte[]> releaseContents = new ArrayList<>();
    private ClusterAddresses addresses =
            ClusterAddresses.newBuilder().setListId(1).build();

    @BeforeEach
    void createModel() {
        simulation.getRandom().nextBytes(content);
        digest = ModelDigests.computeDigest(content);
    }

    @Test
    void resumesAfterARestart() throws IOException {
        startOrigin("origin");
        maxServedBytes = 5 * ModelStore.CHUNK_BYTES;
        CompletableFuture<Boolean> rateLimitedDownload = startDownload(robot, content.length, "origin");
        simulation.runFor(Duration.ofSeconds(100));
        assertThat(rateLimitedDownload).isNotDone();
        maxServedBytes = content.length;
        assertStored(robot, startDownload(robot, content.length, "origin"));
    }

    @Test
    void hashesAgainIfThePartialFileIsDeletedDuringTheDownload() throws IOException {
        startOrigin("origin");
        maxServedBytes = 5 * ModelStore.CHUNK_BYTES;
        CompletableFuture<Boolean> download = startDownload(robot, content.length, "origin");
        simulation.runFor(Duration.ofSeconds(10));
        robot.getDisk().getRoot().delete(digest + ".download");
        maxServedBytes = Integer.MAX_VALUE;

        assertStored(robot, download);
    }

    @Test
    void recoversFromPowerLossAtAnyWrite() throws IOException {
        startOrigin("origin");
        boolean interrupted = true;
        for (int operationCount = 0; interrupted; operationCount++) {
            robot.getDisk().wipe();
            CompletableFuture<Boolean> download = startDownload(robot, content.length, "origin");
            robot.getDisk().losePowerAfter(operationCount);
            simulation.runUntil(() -> !robot.isRunning() || download.isDone(), TIMEOUT);
            interrupted = !download.isDone();

            assertStored(robot, interrupted ? startDownload(robot, content.length, "origin") : download);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cacheReplacesADamagedCopyInsteadOfServingIt(boolean restarted) throws IOException {
        startOrigin("origin");
        SimulatedMachine cache = simulation.addMachine("cache");
        startCache(cache, "origin");
        assertStored(robot, startDownload(robot, content.length, "cache"));
        robot.getDisk().wipe();
        cache.getDisk().corruptFile(digest::equals);
        if (restarted) {
            startCache(cache, "origin");
        }

        assertStored(robot, startDownload(robot, content.length, "cache"));
        assertThat(rejectionCount).isZero();
    }

    @Test
    void siteCacheRefusesARevokedRobot() throws IOException {
        startOrigin("origin");
        startCache(simulation.addMachine("cache"), "origin");
        assertStored(robot, startDownload(robot, content.length, "cache"));
        robot.getDisk().wipe();
        revokedName = robot.getName();

        startDownload(robot, content.length, "cache");
        simulation.runFor(TIMEOUT);

        assertThat(robot.getDisk().getUsedBytes()).isZero();
    }

    @Test
    void siteCacheEndsTheDownloadOfARobotThatIsRevokedMeanwhile() throws IOException {
        startOrigin("origin");
        startCache(simulation.addMachine("cache"), "origin");
        maxServedBytes = ModelStore.CHUNK_BYTES;
        startDownload(robot, content.length, "cache");
        simulation.runFor(Duration.ofSeconds(10));
        revokedName = robot.getName();

        while (maxServedBytes < 2 * content.length) {
            maxServedBytes += ModelStore.CHUNK_BYTES;
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(servedBytes).isEqualTo(content.length);
        assertThat(robot.getDisk().getUsedBytes()).isBetween(1L, 7L * ModelStore.CHUNK_BYTES);
    }

    @Test
    void needsFarFewerRoundTripsThanChunks() throws IOException {
        content = new byte[160 * ModelStore.CHUNK_BYTES];
        createModel();
        startOrigin("origin");
        simulation.getNetwork().setLatency(Duration.ofMillis(100));

        assertThat(simulation.awaitResult(startDownload(robot, content.length, "origin"), Duration.ofSeconds(8)))
                .isTrue();
    }

    @Test
    void skipsFrozenServerAndTamperedCopy() throws IOException {
        startOrigin("frozen").pause();
        byte[] altered = content.clone();
        altered[altered.length / 2] ^= 1;
        ModelDownloader.Context tampered = createContext(simulation.addMachine("tampered"));
        tampered.network()
                .listen(
                        tampered.service(),
                        List.of(tampered.eventLoop()),
                        connection -> new ConnectionListener<ModelChunkRequest>() {
                            @Override
                            public void onMessage(ModelChunkRequest request) {
                                int offset = (int) request.getOffset();
                                connection.send(ModelChunk.newBuilder()
                                        .setDigest(digest)
                                        .setOffset(offset)
                                        .setSizeBytes(altered.length)
                                        .setData(ByteString.copyFrom(
                                                altered,
                                                offset,
                                                Math.min(request.getMaxBytes(), altered.length - offset)))
                                        .build());
                            }

                            @Override
                            public void onClose(String reason) {}
                        });
        startOrigin("origin");
        assertStored(robot, startDownload(robot, content.length, "absent", "frozen", "tampered", "origin"));
        assertThat(rejectionCount).isEqualTo(1);
    }

    @Test
    void refusesFileThatIsLargerThanItsManifest() throws IOException {
        startOrigin("origin");
        startDownload(robot, content.length - 1, "origin");
        simulation.runFor(TIMEOUT);
        assertThat(rejectionCount).isPositive();
        assertThat(robot.getDisk().getUsedBytes()).isZero();
    }

    @Test
    void waitsForSpaceInsteadOfFillingTheDisk() throws IOException {
        startOrigin("origin");
        robot.getDisk().setFreeBytes(content.length);
        CompletableFuture<Boolean> download = startDownload(robot, content.length, "origin");
        simulation.runFor(TIMEOUT);
        assertThat(robot.getDisk().getUsedBytes()).isZero();
        robot.getDisk().setFreeBytes(1L << 30);
        assertStored(robot, download);
    }

    @Test
    void replacesStoredModelThatBecameCorrupt() throws IOException {
        startOrigin("origin");
        assertStored(robot, startDownload(robot, content.length, "origin"));
        robot.getDisk().corruptFile(digest::equals);
        assertStored(robot, startDownload(robot, content.length, "origin"));
    }

    @Test
    void importRefusesWrongDigestAndPathNames() throws IOException {
        ModelStore store = ModelStore.open(robot.getDisk().getRoot());
        assertThatThrownBy(() -> store.importModel(digest, new ByteArrayInputStream(new byte[1])))
                .isInstanceOf(DigestMismatchException.class);
        assertThatThrownBy(() -> store.readChunk("../state", 0)).isInstanceOf(IllegalArgumentException.class);
        assertThat(robot.getDisk().getRoot().listNames()).isEmpty();
    }

    @Test
    void limitsTheConnectionsOfOneRobot() throws IOException {
        startOrigin("origin");
        ModelDownloader.Context context = createContext(robot, "origin");
        List<String> closeReasons = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            context.network()
                    .connect(
                            context.service(),
                            context.servers().get().get(0),
                            context.eventLoop(),
                            new ConnectionListener<>() {
                                @Override
                                public void onMessage(ModelChunk chunk) {}

                                @Override
                                public void onClose(String reason) {
                                    closeReasons.add(reason);
                                }
                            });
        }
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(closeReasons).hasSize(20 - 2 * Components.MAX_COUNT);
    }

    @Test
    void siteCacheDownloadsOnceForAllRobots() throws IOException {
        startOrigin("origin");
        startCache(simulation.addMachine("cache"), "origin");
        List<CompletableFuture<Boolean>> downloads = new ArrayList<>();
        for (int index = 0; index < 80; index++) {
            downloads.add(startDownload(simulation.addMachine("robot" + index), content.length, "cache", "origin"));
        }
        downloads.forEach(download -> simulation.awaitResult(download, TIMEOUT));
        assertThat(servedBytes).isEqualTo(content.length);
    }

    @Test
    void bypassesSiteCacheThatMakesNoProgress() throws IOException {
        startOrigin("origin");
        startServer(createContext(simulation.addMachine("empty")), new ModelServer.Policy() {});
        startCache(simulation.addMachine("cache"), "empty");
        assertStored(robot, startDownload(robot, content.length, "cache", "origin"));
    }

    private SimulatedMachine startOrigin(String name) throws IOException {
        SimulatedMachine machine = simulation.addMachine(name);
        ModelDownloader.Context context = createContext(machine);
        context.store().importModel(digest, new ByteArrayInputStream(content));
        for (byte[] fileContent : releaseContents) {
            context.store().importModel(ModelDigests.computeDigest(fileContent), new ByteArrayInputStream(fileContent));
        }
        startServer(context, new ModelServer.Policy() {
            @Override
            public void describeCluster(String peerName, ModelChunkRequest request, ModelChunk.Builder response) {
                response.setModelDigest(releaseContents.isEmpty() ? digest : "release");
                if (request.getAddressListId() != addresses.getListId()) {
                    response.setAddresses(addresses);
                }
            }

            @Override
            public boolean tryAcquireBandwidth(String peerName, int byteCount) {
                boolean acquired = servedBytes + byteCount <= maxServedBytes;
                servedBytes += acquired ? byteCount : 0;
                return acquired;
            }

            @Override
            public boolean isAuthorized(String peerName, String digest) {
                return !peerName.equals(revokedName);
            }
        });
        return machine;
    }

    private void startCache(SimulatedMachine machine, String originName) throws IOException {
        ModelDownloader.Context context = createContext(machine, originName);
        startServer(
                context,
                new SiteCache(context, machine.getDisk().getRoot(), cacheCapacityBytes, learnedAddresses::add)
                        .createPolicy(context.eventLoop()));
    }

    private CompletableFuture<Boolean> startDownload(SimulatedMachine machine, long maxSizeBytes, String... serverNames)
            throws IOException {
        CompletableFuture<Boolean> stored = new CompletableFuture<>();
        new ModelDownloader(createContext(machine, serverNames))
                .startDownload(new FileRequest(digest, maxSizeBytes), new ModelDownloader.Listener() {
                    @Override
                    public void onStored() {
                        stored.complete(true);
                    }

                    @Override
                    public void onRejected() {
                        rejectionCount++;
                    }
                });
        return stored;
    }

    private void assertStored(SimulatedMachine machine, CompletableFuture<Boolean> download) throws IOException {
        simulation.awaitResult(download, TIMEOUT);
        machine.losePower();
        assertThat(machine.getDisk().getRoot().readFile(digest).orElseThrow()).isEqualTo(content);
    }

    private static void startServer(ModelDownloader.Context context, ModelServer.Policy policy) {
        new ModelServer(context.store(), context.eventLoop(), context.worker(), policy)
                .listen(context.network(), context.service());
    }

    private static ModelDownloader.Context createContext(SimulatedMachine machine, String... serverNames)
            throws IOException {
        return createContext(machine, ModelServices.ROBOT_MODELS, serverNames);
    }

    private static ModelDownloader.Context createContext(
            SimulatedMachine machine, Service<ModelChunkRequest, ModelChunk> service, String... serverNames)
            throws IOException {
        Environment environment = machine.start();
        List<NodeAddress> servers = Stream.of(serverNames)
                .map(name -> new NodeAddress(name.equals("gateway") ? "" : name, name, 0))
                .toList();
        return new ModelDownloader.Context(
                ModelStore.open(environment.getDisk()),
                environment.getNetwork(),
                service,
                () -> servers,
                environment.createEventLoop("models"),
                environment.createWorker("disk"),
                environment.createRandom());
    }

    @ParameterizedTest
    @ValueSource(ints = {2 << 20, 16 << 20})
    void discardsADownloadWhoseSyncFailed(int sizeBytes) throws IOException {
        content = new byte[sizeBytes];
        createModel();
        startOrigin("origin");
        Disk disk = failFirstFileSync(Disk.class, robot.getDisk().getRoot(), new AtomicBoolean());
        CompletableFuture<Boolean> stored = new CompletableFuture<>();

        new ModelDownloader(createRobotContext(disk))
                .startDownload(new FileRequest(digest, content.length), () -> stored.complete(true));

        assertStored(robot, stored);
        // The first sync is at the end, or after 8 MiB.
        assertThat(servedBytes).isBetween(content.length + Math.min(content.length, 8 << 20), 2 * content.length);
    }

    private static <T> T failFirstFileSync(Class<T> type, Object delegate, AtomicBoolean failed) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    if (type == DiskFile.class && method.getName().equals("sync") && !failed.getAndSet(true)) {
                        throw new IOException("Input/output error");
                    }
                    Object result = method.invoke(delegate, arguments);
                    return result instanceof DiskFile ? failFirstFileSync(DiskFile.class, result, failed) : result;
                }));
    }

    @Test
    void releaseBecomesADirectoryWhoseDamageIsRepaired(@TempDir Path directory) throws IOException {
        startOrigin("origin");
        List<ReleaseFile> files = Stream.of("model.onnx", "weights/layer 1.bin")
                .map(path -> ReleaseFile.newBuilder()
                        .setPath(path)
                        .setDigest(digest)
                        .setSizeBytes(content.length)
                        .build())
                .toList();
        ModelManifest release = ModelManifest.newBuilder()
                .setDigest(Releases.computeDigest(files))
                .addAllFiles(files)
                .build();
        ModelDirectory models = openModels(directory);
        models.retainModels(List.of(release.getDigest()), List.of(release));
        Path weights = directory.resolve(release.getDigest()).resolve("weights/layer 1.bin");
        for (int fetchIndex = 0; fetchIndex < 2; fetchIndex++) {
            AtomicInteger storedCount = new AtomicInteger();
            models.fetchModel(release, List.of(), storedCount::incrementAndGet);
            models.fetchModel(release, List.of(), storedCount::incrementAndGet);
            simulation.runFor(TIMEOUT);

            assertThat(storedCount).hasValue(2);
            assertThat(weights).hasBinaryContent(content);
            assertThat(directory.toFile().list()).containsExactly(release.getDigest());
            Files.write(weights, new byte[content.length]);
            assertThat(models.verifyModel(release.getDigest())).isFalse();
        }
        assertThat(servedBytes).isEqualTo(2 * content.length);
    }

    @Test
    void releaseResumesAfterARestartAndIsAssembledWithoutASecondCopy(@TempDir Path directory) throws IOException {
        ModelManifest release = createRelease(3);
        startOrigin("origin");
        maxServedBytes = 5 * content.length / 2;
        ModelDirectory models = openModels(directory);
        models.fetchModel(release, List.of(), () -> {});
        simulation.runFor(TIMEOUT);
        ReleaseFile stored = release.getFilesList().stream()
                .filter(file -> Files.exists(directory.resolve(file.getDigest())))
                .findFirst()
                .orElseThrow();
        Object inode = Files.getAttribute(directory.resolve(stored.getDigest()), "fileKey");

        models = openModels(directory);
        models.retainModels(List.of(release.getDigest()), List.of(release));
        maxServedBytes = 3 * content.length;
        CompletableFuture<Boolean> assembled = new CompletableFuture<>();
        models.fetchModel(release, List.of(), () -> assembled.complete(true));
        simulation.awaitResult(assembled, TIMEOUT);

        assertThat(Files.getAttribute(directory.resolve(release.getDigest()).resolve(stored.getPath()), "fileKey"))
                .isEqualTo(inode);
        assertThat(directory.toFile().list()).containsExactly(release.getDigest());
    }

    @Test
    void siteCacheKeepsEveryFileOfALargeRelease() throws IOException {
        content = new byte[1000];
        createModel();
        ModelManifest release = createRelease(12);
        startOrigin("origin");
        startCache(simulation.addMachine("cache"), "origin");

        for (String name : List.of("first", "second")) {
            CompletableFuture<Boolean> stored = new CompletableFuture<>();
            new DownloadingModelSource(createContext(simulation.addMachine(name), "cache"))
                    .fetchModel(release, List.of(), () -> stored.complete(true));
            simulation.awaitResult(stored, TIMEOUT);
        }

        assertThat(servedBytes).isEqualTo(12 * content.length);
    }

    @Test
    void siteCacheKeepsTheLatestBytesAcrossRestarts() throws IOException {
        SimulatedMachine cache = simulation.addMachine("cache");
        content = new byte[1000];
        cacheCapacityBytes = OptionalLong.of(9500);
        List<String> digests = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            createModel();
            digests.add(digest);
            startOrigin("origin" + index);
            startCache(cache, "origin" + index);
            assertStored(robot, startDownload(robot, content.length, "cache"));
            simulation.runFor(Duration.ofMinutes(1));
        }

        assertThat(cache.getDisk().getRoot().listNames())
                .filteredOn(ModelDigests::isValid)
                .containsExactlyInAnyOrderElementsOf(digests.subList(3, 12));
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 100})
    void siteCacheDownloadsEachOfAHundredModelsOnce(int capacityInModels) throws IOException {
        content = new byte[100_000];
        createModel();
        ModelManifest models = createRelease(100);
        cacheCapacityBytes = OptionalLong.of((long) capacityInModels * content.length);
        startOrigin("origin");
        SimulatedMachine cache = simulation.addMachine("cache");
        startCache(cache, "origin");
        maxServedBytes = 0;
        List<CompletableFuture<Boolean>> downloads = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            digest = models.getFiles(index % 100).getDigest();
            downloads.add(startDownload(simulation.addMachine("robot" + index), content.length, "cache", "origin"));
        }

        for (int second = 0; second < 400 && !downloads.stream().allMatch(CompletableFuture::isDone); second++) {
            maxServedBytes = servedBytes + 3 * content.length;
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(cache.getDisk().getUsedBytes()).isLessThan(cacheCapacityBytes.getAsLong() + 10_000);
        }

        assertThat(downloads).allMatch(CompletableFuture::isDone);
        assertThat(servedBytes).isLessThan(110 * content.length);
    }

    @Test
    void deltaCrossesBothLinksOfASiteCacheDespiteALongerHeader() throws IOException {
        byte[] base = TestWeights.createBf16(3, 1_000_000, 0);
        byte[] weights = TestWeights.createBf16(3, 1_000_000, 0.02);
        content = ByteBuffer.allocate(weights.length + 13)
                .position(13)
                .put(weights)
                .array();
        digest = ModelDigests.computeDigest(content);
        releaseContents.add(base);
        startOrigin("origin");
        SimulatedMachine cache = simulation.addMachine("cache");
        startCache(cache, "origin");
        ModelDownloader downloader = new ModelDownloader(createContext(robot, "cache"));
        String baseDigest = ModelDigests.computeDigest(base);
        CompletableFuture<Boolean> baseStored = new CompletableFuture<>();
        downloader.startDownload(new FileRequest(baseDigest, base.length), () -> baseStored.complete(true));
        simulation.awaitResult(baseStored, TIMEOUT);
        long initialBytes = downloader.getReceivedBytes();
        servedBytes = 0;
        CompletableFuture<Boolean> stored = new CompletableFuture<>();

        downloader.startDownload(new FileRequest(digest, content.length, "", baseDigest), () -> stored.complete(true));

        assertStored(robot, stored);
        assertThat(servedBytes).isLessThan(content.length * 2 / 5);
        assertThat(downloader.getReceivedBytes() - initialBytes).isLessThan(content.length * 2L / 5);
    }

    @Test
    void robotsReturnToASiteCacheAfterItsRestart() throws IOException {
        startOrigin("gateway");
        SimulatedMachine cache = simulation.addMachine("cache");
        startCache(cache, "gateway");
        maxServedBytes = 0;
        List<CompletableFuture<Boolean>> downloads = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            downloads.add(startDownload(simulation.addMachine("robot" + index), content.length, "cache", "gateway"));
        }

        for (int step = 0; step < 2000 && !downloads.stream().allMatch(CompletableFuture::isDone); step++) {
            maxServedBytes += content.length / 400;
            simulation.runFor(Duration.ofMillis(250));
            if (step == 20) {
                cache.kill();
            } else if (step == 28) {
                startCache(cache, "gateway");
            }
        }

        assertThat(downloads).allMatch(CompletableFuture::isDone);
        assertThat(servedBytes).isLessThan(3 * content.length);
    }

    @ParameterizedTest
    @CsvSource({"true, 200, false", "false, 200, true", "false, 1000, false"})
    void downloadYieldsToAQueueThatPrecedesItsConnection(boolean background, long queueMillis, boolean completes)
            throws IOException {
        startOrigin("origin");
        simulation.getNetwork().setLatency(Duration.ofMillis(40));
        CompletableFuture<Boolean> stored = new CompletableFuture<>();

        new ModelDownloader(createContext(robot, "origin"))
                .startDownload(new FileRequest(digest, content.length), new ModelDownloader.Listener() {
                    @Override
                    public void onStored() {
                        stored.complete(true);
                    }

                    @Override
                    public boolean isBackground() {
                        return background;
                    }

                    @Override
                    public long getLinkQueueMillis() {
                        return queueMillis;
                    }
                });
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(stored.isDone()).isEqualTo(completes);
        assertThat(servedBytes).isBetween(1, completes ? content.length : 50_000);
    }

    @Test
    void robotsBypassASiteCacheThatIsSmallerThanTheFile() throws IOException {
        cacheCapacityBytes = OptionalLong.of(content.length - 1);
        startOrigin("origin");
        startCache(simulation.addMachine("cache"), "origin");

        assertStored(robot, startDownload(robot, content.length, "cache", "origin"));
    }

    @Test
    void smallFilesShareTheirRoundTripsAlsoThroughASiteCache() throws IOException {
        content = new byte[1000];
        createModel();
        ModelManifest release = createRelease(1000);
        startOrigin("origin");
        startCache(simulation.addMachine("cache"), "origin");
        simulation.getNetwork().setLatency(Duration.ofMillis(100));
        CompletableFuture<Boolean> stored = new CompletableFuture<>();

        new DownloadingModelSource(createContext(robot, "cache"))
                .fetchModel(release, List.of(), () -> stored.complete(true));

        assertThat(simulation.awaitResult(stored, Duration.ofSeconds(20))).isTrue();
        assertThat(servedBytes).isEqualTo(1000 * content.length);
    }

    @Test
    void resumedFetchReportsItsStoredBytesBeforeAnyRequest() throws IOException {
        ModelManifest release = createRelease(3);
        startOrigin("origin");
        maxServedBytes = 5 * content.length / 2;
        DownloadingModelSource source = new DownloadingModelSource(createContext(robot, "origin"));
        Cancellable firstFetch = source.fetchModel(release, List.of(), () -> {});
        simulation.runFor(TIMEOUT);
        firstFetch.cancel();
        long storedBytes = servedBytes;
        maxServedBytes = Integer.MAX_VALUE;
        ProgressRecorder recorder = new ProgressRecorder(false);

        source.fetchModel(release, List.of(), recorder);
        simulation.awaitResult(recorder.stored, TIMEOUT);

        assertThat(recorder.byteCounts).isSorted().startsWith(storedBytes).endsWith(3L * content.length);
    }

    @ParameterizedTest
    @CsvSource({"false, 20, 20", "true, 1, 8"})
    void onlyBackgroundFetchesSpreadTheirStarts(boolean background, int minStartedCount, int maxStartedCount)
            throws IOException {
        ModelManifest release =
                createRelease(1).toBuilder().setSizeBytes(content.length).build();
        startOrigin("origin");
        List<ProgressRecorder> recorders = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            recorders.add(new ProgressRecorder(background));
            new DownloadingModelSource(createContext(simulation.addMachine("robot-" + index), "origin"))
                    .fetchModel(release, List.of(), recorders.get(index));
        }

        simulation.runFor(Duration.ofSeconds(3));

        assertThat(recorders)
                .filteredOn(recorder -> !recorder.byteCounts.isEmpty())
                .hasSizeBetween(minStartedCount, maxStartedCount);
        recorders.forEach(recorder -> simulation.awaitResult(recorder.stored, TIMEOUT));
    }

    @Test
    void releaseThatDoesNotFitDownloadsNothing() throws IOException {
        ModelManifest release = createRelease(3);
        startOrigin("origin");
        robot.getDisk().setFreeBytes((32 << 20) + 2L * content.length + 1);

        new DownloadingModelSource(createContext(robot, "origin")).fetchModel(release, List.of(), () -> {});
        simulation.runFor(TIMEOUT);

        assertThat(servedBytes).isZero();
    }

    /** Only the controller that has received an upload has the model. */
    @Test
    void controllerReturnsToAStalledPeerOnceTheOthersLackTheModel() throws IOException {
        SimulatedMachine leader = simulation.addMachine("leader");
        ModelDownloader.Context origin = createContext(leader, ModelServices.NODE_MODELS);
        startServer(origin, new ModelServer.Policy() {});
        startServer(
                createContext(simulation.addMachine("peer"), ModelServices.NODE_MODELS), new ModelServer.Policy() {});
        ModelDownloader.Context follower =
                createContext(simulation.addMachine("follower"), ModelServices.NODE_MODELS, "leader", "peer");
        ModelDownloader downloader = new ModelDownloader(follower);
        leader.pause();
        Cancellable download = downloader.startDownload(new FileRequest(digest, content.length), () -> {});
        simulation.runFor(Duration.ofSeconds(31));
        download.cancel();
        leader.resume();
        origin.store().importModel(digest, new ByteArrayInputStream(content));
        CompletableFuture<Boolean> stored = new CompletableFuture<>();

        downloader.startDownload(new FileRequest(digest, content.length), () -> stored.complete(true));

        assertThat(simulation.awaitResult(stored, Duration.ofSeconds(2))).isTrue();
    }

    @Test
    void frozenServerDelaysAReleaseOnlyOnce() throws IOException {
        content = new byte[1000];
        createModel();
        ModelManifest release = createRelease(20);
        startOrigin("frozen").pause();
        startOrigin("origin");
        ModelDownloader.Context gateway = createContext(simulation.addMachine("gateway"), "origin");
        ModelDownloader downloader = new ModelDownloader(gateway);
        startServer(gateway, new ModelServer.Policy() {
            @Override
            public void onMiss(ModelChunkRequest request) {
                downloader.startDownload(new FileRequest(request.getDigest(), content.length), () -> {});
            }
        });
        CompletableFuture<Boolean> stored = new CompletableFuture<>();

        new DownloadingModelSource(createContext(robot, "frozen", "gateway"))
                .fetchModel(release, List.of(), () -> stored.complete(true));

        assertThat(simulation.awaitResult(stored, Duration.ofSeconds(90))).isTrue();
    }

    @Test
    void idleSiteCacheLearnsEachListOfAddresses() throws IOException {
        startOrigin("origin");
        startCache(simulation.addMachine("cache"), "origin");
        simulation.runFor(TIMEOUT);
        addresses = ClusterAddresses.newBuilder().setListId(2).build();
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(learnedAddresses).extracting(ClusterAddresses::getListId).containsExactly(1L, 2L);
    }

    @Test
    void replacesAStoredModelThatCannotBeRead() throws IOException {
        startOrigin("origin");
        assertStored(robot, startDownload(robot, content.length, "origin"));
        Disk healthy = robot.getDisk().getRoot();
        AtomicBoolean replaced = new AtomicBoolean();
        Disk disk = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (proxy, method, arguments) -> {
                    replaced.compareAndSet(false, method.getName().equals("rename"));
                    if (method.getName().equals("openFile") && arguments[0].equals(digest) && !replaced.get()) {
                        throw new IOException("Input/output error");
                    }
                    return method.invoke(healthy, arguments);
                });
        CompletableFuture<Boolean> stored = new CompletableFuture<>();

        new ModelDownloader(createRobotContext(disk))
                .startDownload(new FileRequest(digest, content.length), () -> stored.complete(true));

        assertStored(robot, stored);
        assertThat(replaced).isTrue();
    }

    @Test
    void chunkThatTheDiskRefusesIsNoProgress() throws IOException {
        startOrigin("origin");
        robot.getDisk().setFreeBytes(content.length);
        List<String> events = new ArrayList<>();
        new ModelDownloader(createContext(robot, "origin"))
                .startDownload(new FileRequest(digest, content.length), new ModelDownloader.Listener() {
                    @Override
                    public void onStored() {}

                    @Override
                    public void onProgress(long receivedBytes, long sizeBytes) {
                        events.add("progress");
                    }

                    @Override
                    public void onAttemptFailed(String cause) {
                        events.add("failure");
                    }
                });
        simulation.runFor(TIMEOUT);

        assertThat(events).containsOnly("failure");
    }

    private ModelManifest createRelease(int fileCount) {
        ModelManifest.Builder release = ModelManifest.newBuilder();
        for (int index = 0; index < fileCount; index++) {
            byte[] fileContent = new byte[content.length];
            simulation.getRandom().nextBytes(fileContent);
            releaseContents.add(fileContent);
            release.addFilesBuilder()
                    .setPath("file-" + index)
                    .setDigest(ModelDigests.computeDigest(fileContent))
                    .setSizeBytes(fileContent.length);
        }
        return release.setDigest(Releases.computeDigest(release.getFilesList())).build();
    }

    private ModelDirectory openModels(Path directory) throws IOException {
        ModelDownloader.Context context = createRobotContext(LocalDisk.open(directory));
        return new ModelDirectory(
                directory,
                new ModelFingerprints(directory, robot.getDisk().getRoot(), context.worker(), context.eventLoop()),
                context);
    }

    private ModelDownloader.Context createRobotContext(Disk disk) throws IOException {
        ModelDownloader.Context context = createContext(robot, "origin");
        return new ModelDownloader.Context(
                ModelStore.open(disk),
                context.network(),
                context.service(),
                context.servers(),
                context.eventLoop(),
                context.worker(),
                context.random());
    }

    @Test
    void siteCachePassesChunksOnBeforeItsDownloadEnds() throws IOException {
        startOrigin("origin");
        startCache(simulation.addMachine("cache"), "origin");
        maxServedBytes = content.length / 2;
        CompletableFuture<Boolean> download = startDownload(robot, content.length, "cache");
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(robot.getDisk().getUsedBytes()).isGreaterThan(content.length / 4);

        maxServedBytes = content.length;
        assertStored(robot, download);
    }

    @Test
    void concurrentCheckOfADamagedModelDoesNotDeleteItsReplacement(@TempDir Path directory) throws Exception {
        ModelStore store = ModelStore.open(LocalDisk.open(directory));
        String smallDigest = ModelDigests.computeDigest(new byte[1]);
        for (int trialIndex = 0; trialIndex < 100; trialIndex++) {
            Files.write(directory.resolve(smallDigest), new byte[] {1});
            FutureTask<Boolean> otherCheck = new FutureTask<>(() -> store.verifyModel(smallDigest));
            new Thread(otherCheck).start();
            if (!store.verifyModel(smallDigest)) {
                store.importModel(smallDigest, new ByteArrayInputStream(new byte[1]));
            }
            otherCheck.get();

            assertThat(store.verifyModel(smallDigest)).isTrue();
        }
    }

    private static final class ProgressRecorder implements ModelDownloader.Listener {
        final CompletableFuture<Boolean> stored = new CompletableFuture<>();
        final List<Long> byteCounts = new ArrayList<>();
        private final boolean background;

        ProgressRecorder(boolean background) {
            this.background = background;
        }

        @Override
        public void onStored() {
            stored.complete(true);
        }

        @Override
        public void onProgress(long receivedBytes, long sizeBytes) {
            byteCounts.add(receivedBytes);
        }

        @Override
        public boolean isBackground() {
            return background;
        }
    }
}
