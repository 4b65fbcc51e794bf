package dev.koru.simulator.measurement;

import dev.koru.simulator.wire.FleetCounters;
import dev.koru.simulator.worker.WorkerProtocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds disruptions in the fleet's counters, so that it also measures faults that the scenario did not script. Thread-safe. */
public final class DisruptionTracker {
    /** A disruption ends after this long without stale robots or a burst of dials, which includes new standby connections. */
    private static final long QUIET_MILLIS = 15_000;

    /** In a small fleet, 1% would be the dropouts of single robots. */
    private static final int MIN_THRESHOLD = 5;

    private record Sample(long timeMillis, FleetCounters counters, long electionCount) {}

    private final long threshold;
    private final long staleMillis;
    private final Consumer<Disruption> listener;
    private final List<Disruption> disruptions = new ArrayList<>();
    /** The samples of the last {@link #staleMillis}, and one before. */
    private final Deque<Sample> recentSamples = new ArrayDeque<>();

    private @Nullable Sample baseline;
    private long startMillis;
    private long lastStaleMillis;
    private long lastBusyMillis;
    private long peakStaleCount;

    /** {@code listener} receives each disruption once it has ended. */
    public DisruptionTracker(int robotCount, Consumer<Disruption> listener) {
        threshold = Math.max(MIN_THRESHOLD, robotCount / 100);
        staleMillis = WorkerProtocol.getStaleMillis(robotCount);
        this.listener = listener;
    }

    /** {@code counters} and {@code electionCount} are cumulative. */
    public synchronized void addSample(long timeMillis, FleetCounters counters, long electionCount) {
        Sample sample = new Sample(timeMillis, counters, electionCount);
        Sample earlier = recentSamples.isEmpty() ? sample : recentSamples.getFirst();
        recentSamples.addLast(sample);
        while (timeMillis - recentSamples.getFirst().timeMillis() > staleMillis) {
            recentSamples.removeFirst();
        }
        boolean stale = counters.getStaleRobotCount() > threshold;
        boolean losing = counters.getLostConnectionCount() - earlier.counters().getLostConnectionCount() > threshold;
        boolean dialing = counters.getGatewayDialCount() - earlier.counters().getGatewayDialCount() > threshold;
        if (baseline == null && (stale || losing)) {
            baseline = earlier;
            startMillis = stale ? timeMillis - staleMillis : timeMillis;
            lastStaleMillis = startMillis;
            peakStaleCount = 0;
        }
        peakStaleCount = Math.max(peakStaleCount, counters.getStaleRobotCount());
        lastStaleMillis = stale ? timeMillis : lastStaleMillis;
        lastBusyMillis = stale || losing || dialing ? timeMillis : lastBusyMillis;
        if (baseline != null && timeMillis - lastBusyMillis >= QUIET_MILLIS) {
            Disruption disruption = createDisruption(baseline, sample);
            disruptions.add(disruption);
            baseline = null;
            listener.accept(disruption);
        }
    }

    /** Returns whether the latest sample had stale robots, lost connections or a burst of dials. */
    public synchronized boolean isDisrupted() {
        return baseline != null && lastBusyMillis == recentSamples.getLast().timeMillis();
    }

    /** Returns the disruptions so far, including one that has not ended. */
    public synchronized List<Disruption> listDisruptions() {
        List<Disruption> result = new ArrayList<>(disruptions);
        if (baseline != null) {
            result.add(createDisruption(baseline, recentSamples.getLast()));
        }
        return result;
    }

    private Disruption createDisruption(Sample first, Sample last) {
        long lostCount =
                last.counters().getLostConnectionCount() - first.counters().getLostConnectionCount();
        long dialCount =
                last.counters().getGatewayDialCount() - first.counters().getGatewayDialCount();
        return new Disruption(
                startMillis,
                last.counters().getStaleRobotCount() > threshold ? null : lastStaleMillis - startMillis,
                peakStaleCount,
                lostCount,
                dialCount,
                lostCount == 0 ? null : Math.round(100.0 * dialCount / lostCount) / 100.0,
                last.electionCount() - first.electionCount());
    }
}
