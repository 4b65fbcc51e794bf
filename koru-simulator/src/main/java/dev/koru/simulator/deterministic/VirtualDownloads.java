package dev.koru.simulator.deterministic;

import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteDownloadRate;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.PrefetchRequest;
import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.Disk;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Issues random prefetches and download rates, and inspects the robots' model files. */
final class VirtualDownloads {
    private final Simulation simulation;
    private final VirtualFleet fleet;
    private final VirtualClient client;
    private final VirtualOperator operator;

    /** Makes the further models of {@code operator} fine-tunes and releases. */
    VirtualDownloads(Simulation simulation, VirtualFleet fleet, VirtualClient client, VirtualOperator operator) {
        this.simulation = simulation;
        this.fleet = fleet;
        this.client = client;
        this.operator = operator;
        operator.useLargeModels();
    }

    void issueRandomCommand() {
        SplittableRandom random = simulation.getRandom();
        int choice = random.nextInt(8);
        if (choice < 3) {
            prefetchNextModel(new PrefetchRequest(
                    random.nextBoolean() ? Selector.ALL : fleet.drawSelector(), drawWindow(), false));
        } else if (choice == 3) {
            prefetchNextModel(new PrefetchRequest(fleet.drawSelector(), null, true));
        } else if (choice == 4) {
            String site = simulation.choose(fleet.getInventory().robots()).site();
            SiteDownloadRate rate = new SiteDownloadRate(site, simulation.choose(List.of(0L, 20_000L, 200_000L)));
            Settings change = new Settings(null, null, null, null, List.of(), null, null, List.of(rate));
            client.mutate((api, context) -> api.cluster().changeSettings(context, change));
        }
    }

    /** The model is that of the operator's next rollout. */
    void prefetchNextModel(PrefetchRequest request) {
        VirtualModel model = operator.createNextModel();
        operator.registerModel(model);
        client.mutate((api, context) -> api.downloads().prefetchModel(context, model.getName(), request));
    }

    /** Returns whether every robot has every file of {@code model} intact. */
    boolean isStored(VirtualModel model) {
        return fleet.listRobots().stream()
                .allMatch(robot -> model.listFiles().stream()
                        .allMatch(
                                content -> hasFile(robot.getMachine().getDisk().getRoot(), content)));
    }

    private static boolean hasFile(Disk disk, byte[] content) {
        String digest = ModelDigests.computeDigest(content);
        try {
            return disk.readFile(digest)
                    .filter(stored -> ModelDigests.computeDigest(stored).equals(digest))
                    .isPresent();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns no window, or one that begins within a minute. */
    private PrefetchRequest.@Nullable Window drawWindow() {
        SplittableRandom random = simulation.getRandom();
        LocalTime start = LocalTime.ofInstant(Simulation.START_TIME, ZoneOffset.UTC)
                .plusSeconds(simulation.getTimeMillis() / 1000 + random.nextInt(60));
        DateTimeFormatter format = DateTimeFormatter.ofPattern("HH:mm:ss");
        return random.nextBoolean()
                ? null
                : new PrefetchRequest.Window(
                        format.format(start), format.format(start.plusSeconds(random.nextInt(1, 30))), "UTC");
    }
}
