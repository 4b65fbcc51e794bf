package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.protobuf.ByteString;
import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteDownloadRate;
import dev.koru.api.fleet.Selector;
import dev.koru.api.json.Json;
import dev.koru.api.model.ModelDownloads;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.PrefetchRequest;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.testkit.Simulation;
import dev.koru.testkit.TestWeights;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delivers models to production agents. The first four robots are at {@code site-0}. */
class ModelDeliveryTest {
    private static final int SITE_ROBOT_COUNT = 4;
    private static final Selector FIRST_SITE = new Selector(List.of("site-0"), List.of(), List.of());

    private Simulation simulation;
    private RunningFleet fleet;

    @Test
    void prefetchKeepsToItsWindowAndItsSitesRate() throws IOException {
        startFleet(1);
        limitFirstSite(150_000);
        ModelInfo model = registerModel("large", new byte[0], createRandomBytes(2_000_000));
        LocalTime start =
                LocalTime.ofInstant(model.registeredAt(), ZoneOffset.UTC).plusSeconds(20);

        prefetchModel("large", createWindow(start, start.plusSeconds(25)), false);
        runSeconds(15);
        assertThat(getDownloads("large").total()).isEqualTo(new ModelDownloads.Site("", 4, 0, 0, 0, 4, 0, null));

        runSeconds(25);
        assertThat(getDownloads("large").total().downloadingCount()).isEqualTo(SITE_ROBOT_COUNT);
        assertThat(getDownloads("large").total().remainingSeconds()).isPositive();

        runSeconds(20);
        long storedBytes = countStoredBytes(model);
        runSeconds(30);
        assertThat(countStoredBytes(model)).isEqualTo(storedBytes).isBetween(1_500_000L, 4_800_000L);
        assertThat(getDownloads("large").total().percent()).isBetween(10, 60);
        assertThat(getDownloads("large").total().pausedCount()).isEqualTo(SITE_ROBOT_COUNT);

        prefetchModel("large", null, false);
        runSeconds(120);
        assertThat(getDownloads("large").sites())
                .containsExactly(new ModelDownloads.Site("site-0", 4, 4, 0, 0, 0, 100, null));
        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(VirtualModel.INSTALLED.getDigest()));

        prefetchModel("large", null, true);
        runSeconds(5);
        assertThat(countStoredBytes(model)).isZero();
    }

    @Test
    void planBoundsTheTransferAndAPrefetchedModelNeedsNone() throws IOException {
        startFleet(2);
        ModelInfo model = registerModel("large", new byte[0], createRandomBytes(2_000_000));
        prefetchModel("large", null, false);
        runSeconds(20);
        limitFirstSite(1000);

        RolloutPlan plan = fleet.client().call(api -> api.rollouts().planRollout(createSpec("large")));
        startRollout("large");
        runSeconds(15);

        assertThat(plan.fleetTransfer())
                .isEqualTo(new RolloutPlan.Transfer("site-0", 2_000_000, 8_000_000, 1000, false, 8000));
        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(model.digest()));
    }

    /** The second model is a delta against the first, and the third has a listing file. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void modelsArriveDespiteCrashesOfNodesAndRobots(int seed) throws IOException {
        startFleet(seed);
        limitFirstSite(100_000);
        ModelInfo base = registerModel("base", new byte[0], TestWeights.createBf16(seed, 100_000, 0));
        startRollout("base");
        awaitAndPromote(base);
        ModelInfo fineTuned = registerModel("fine-tuned", new byte[0], TestWeights.createBf16(seed, 100_000, 0.02));
        ModelInfo release = registerRelease(IntStream.range(0, 150)
                .mapToObj(index -> createRandomBytes(20 * index))
                .toList());

        for (ModelInfo model : List.of(fineTuned, release)) {
            prefetchModel(model.name(), null, false);
            startRollout(model.name());
            for (int faultIndex = 0; faultIndex < 3; faultIndex++) {
                simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(1500)));
                VirtualRobot robot = fleet.robots().get(simulation.getRandom().nextInt(SITE_ROBOT_COUNT));
                VirtualNode node = simulation.choose(fleet.cluster().listNodes());
                if (!robot.isRunning(model.digest())) {
                    robot.crash(true);
                    robot.start();
                }
                Runnable restart = node.hold();
                node.getMachine().losePower();
                restart.run();
            }
            awaitAndPromote(model);
        }
    }

    private void startFleet(int seed) throws IOException {
        simulation = new Simulation(seed);
        fleet = RunningFleet.start(simulation);
    }

    private void limitFirstSite(long bytesPerSecond) {
        Settings change = new Settings(
                null, null, null, null, List.of(), null, null, List.of(new SiteDownloadRate("site-0", bytesPerSecond)));
        fleet.client().mutate((api, context) -> api.cluster().changeSettings(context, change));
    }

    private ModelInfo registerRelease(List<byte[]> contents) {
        List<ReleaseFile> files = new ArrayList<>();
        for (byte[] content : contents) {
            files.add(ReleaseFile.newBuilder()
                    .setPath("file-" + files.size())
                    .setDigest(ModelDigests.computeDigest(content))
                    .setSizeBytes(content.length)
                    .build());
        }
        ByteString concatenation =
                ByteString.copyFrom(contents.stream().map(ByteString::copyFrom).toList());
        return registerModel("release", Releases.formatListing(files), concatenation.toByteArray());
    }

    private ModelInfo registerModel(String name, byte[] listing, byte[] content) {
        String digest = ModelDigests.computeDigest(listing.length == 0 ? content : listing);
        ModelRegistration registration = new ModelRegistration(
                name,
                digest,
                (long) listing.length + content.length,
                SharedCredentials.signModel(digest),
                false,
                false,
                listing.length);
        return fleet.client()
                .mutate((api, context) -> api.models()
                        .openUpload(registration)
                        .thenCompose(upload -> upload.write(listing)
                                .thenCompose(written -> upload.write(content))
                                .thenCompose(written -> upload.commit(context))));
    }

    private void prefetchModel(String name, PrefetchRequest.Window window, boolean cancel) {
        fleet.client()
                .mutate((api, context) ->
                        api.downloads().prefetchModel(context, name, new PrefetchRequest(FIRST_SITE, window, cancel)));
    }

    private static PrefetchRequest.Window createWindow(LocalTime start, LocalTime end) {
        DateTimeFormatter format = DateTimeFormatter.ofPattern("HH:mm:ss");
        return new PrefetchRequest.Window(format.format(start), format.format(end), "UTC");
    }

    private ModelDownloads getDownloads(String name) {
        return fleet.client().call(api -> api.downloads().getDownloads(name));
    }

    private static RolloutSpec createSpec(String name) {
        try {
            return Json.configure(YAMLMapper.builder())
                    .readValue(
                            "{name: %s, model: %s, shadow: true, stages: [{percent: 100}]}".formatted(name, name),
                            RolloutSpec.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void startRollout(String name) {
        fleet.client().mutate((api, context) -> api.rollouts().startRollout(context, createSpec(name)));
    }

    private void awaitAndPromote(ModelInfo model) {
        simulation.runUntil(
                () -> fleet.robots().stream().allMatch(robot -> robot.isRunning(model.digest())),
                Duration.ofMinutes(5));
        long revision = fleet.client()
                .call(api -> api.rollouts().getStatus(model.name()))
                .revision();
        fleet.client()
                .mutate((api, context) -> api.rollouts()
                        .advanceRollout(context, model.name(), new AdvanceRequest(revision, true, "delivered", false)));
        runSeconds(10);
        assertThat(getDownloads(model.name()).total().readyCount())
                .isEqualTo(fleet.robots().size());
    }

    private long countStoredBytes(ModelInfo model) throws IOException {
        long storedBytes = 0;
        for (VirtualRobot robot : fleet.robots()) {
            for (String name : List.of(model.digest(), model.digest() + ".download")) {
                storedBytes +=
                        robot.getMachine().getDisk().getRoot().readFile(name).orElse(new byte[0]).length;
            }
        }
        return storedBytes;
    }

    private byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        simulation.getRandom().nextBytes(bytes);
        return bytes;
    }

    private void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }
}
