package dev.koru.simulator.fault;

import static java.util.Objects.requireNonNull;

import dev.koru.server.local.LocalNode;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.scenario.LiveRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Starts nodes, with a {@link SyncDelayAgent} only if the scenario slows disks. */
public final class NodeStarter {
    private final @Nullable SlowDisks disks;

    public NodeStarter(LiveRun settings, Path workDirectory) throws IOException {
        disks = settings.hasAction(Action.Kind.SLOW_DISK, Action.Kind.STALL_DISK)
                ? new SlowDisks(workDirectory.resolve("slow-disks"))
                : null;
    }

    public void startNode(LocalNode node) throws IOException {
        node.start(
                disks == null ? Map.of() : disks.createEnvironment(node.spec().name()));
    }

    SlowDisks getDisks() {
        return requireNonNull(disks);
    }
}
