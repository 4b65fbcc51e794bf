package dev.koru.simulator.fault;

import dev.koru.runtime.Port;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.scenario.Link;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws single-node faults, which a cluster must survive one after another. */
public final class RandomFaults {
    private static final List<Action.Kind> KINDS = List.of(
            Action.Kind.KILL,
            Action.Kind.KILL,
            Action.Kind.PAUSE,
            Action.Kind.PAUSE,
            Action.Kind.PARTITION,
            Action.Kind.PARTITION,
            Action.Kind.PARTITION,
            Action.Kind.FLAP,
            Action.Kind.EMPTY_DISK,
            Action.Kind.OLD_DISK,
            Action.Kind.CORRUPT_DISK);
    private static final List<Action.Target> TARGETS =
            List.of(Action.Target.LEADER, Action.Target.INGEST, Action.Target.ANY);
    private static final List<List<Port>> PORT_SETS = List.of(
            List.of(),
            List.of(),
            List.of(),
            List.of(Port.CONTROLLER),
            List.of(Port.CONTROLLER_RAFT),
            List.of(Port.INGEST),
            List.of(Port.INGEST_RAFT));
    /** Longer than the gate's silence timeout. */
    private static final long MAX_DURATION_MILLIS = 15_000;

    private RandomFaults() {}

    /** Returns a fault that has the other values of {@code template}. */
    public static Action drawFault(Action template, RandomGenerator random) {
        return new Action(
                drawElement(KINDS, random),
                template.at(),
                template.stage(),
                template.delay(),
                Duration.ofMillis(random.nextLong(MAX_DURATION_MILLIS)),
                drawElement(TARGETS, random),
                drawElement(List.of(Action.Direction.values()), random),
                drawElement(PORT_SETS, random),
                template.robots(),
                null,
                template.reportsPerSecond(),
                template.backlog(),
                template.acknowledgementLoss(),
                List.of(),
                Duration.ZERO,
                null,
                null,
                template.queueKilobytes(),
                null,
                Link.ROBOT);
    }

    private static <T> T drawElement(List<T> elements, RandomGenerator random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
