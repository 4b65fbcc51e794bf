package dev.koru.simulator.live;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.fault.Undo;
import dev.koru.simulator.measurement.LoadWindow;
import dev.koru.simulator.wire.CoordinatorMessage;
import dev.koru.simulator.wire.FleetCounters;
import dev.koru.simulator.wire.FleetEvent;
import dev.koru.simulator.wire.HealthSignal;
import dev.koru.simulator.wire.HistoryChunk;
import dev.koru.simulator.wire.RobotHistory;
import dev.koru.simulator.wire.WorkerAssignment;
import dev.koru.simulator.wire.WorkerMessage;
import dev.koru.simulator.wire.WorkerStatus;
import dev.koru.simulator.worker.CompressedHistories;
import dev.koru.simulator.worker.RobotRange;
import dev.koru.simulator.worker.WorkerProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.HdrHistogram.Histogram;

/** The coordinator's side of the robot workers. Thread-safe. */
final class WorkerPool {
    /** Receives the workers' events on the pool's event loop. */
    interface Listener {
        /** Every signal of every worker up to {@code watermarkMillis} has now been delivered. */
        void onSignals(List<HealthSignal> signals, long watermarkMillis);

        void onWorkerLost(String reason);
    }

    private static final Duration HISTORY_TIMEOUT = Duration.ofMinutes(5);

    private final EventLoop eventLoop;
    private final RunClock clock;
    private final WorkerAssignment template;
    private final List<RobotRange> ranges;
    private final Listener listener;
    private final List<Worker> workers = new CopyOnWriteArrayList<>();
    private final List<LoadWindow> windows = new CopyOnWriteArrayList<>();
    private final List<HistoryChunk> historyChunks = Collections.synchronizedList(new ArrayList<>());
    private final AtomicInteger historyCount = new AtomicInteger();
    private final AtomicInteger clockErrorMicros = new AtomicInteger();

    WorkerPool(
            EventLoop eventLoop,
            RunClock clock,
            WorkerAssignment template,
            List<RobotRange> ranges,
            Listener listener) {
        this.eventLoop = eventLoop;
        this.clock = clock;
        this.template = template;
        this.ranges = ranges;
        this.listener = listener;
    }

    /** Assigns the ranges to workers in the order in which they connect. */
    void listen(Network network) {
        network.listen(WorkerProtocol.SERVICE, List.of(eventLoop), Worker::new);
    }

    int getSize() {
        return ranges.size();
    }

    long countReadyWorkers() {
        return workers.stream().filter(worker -> worker.status.hasCounters()).count();
    }

    void broadcast(CoordinatorMessage.Builder builder) {
        CoordinatorMessage message = builder.build();
        eventLoop.execute(() -> workers.forEach(worker -> worker.connection.send(message)));
    }

    void sendEvent(BitSet robots, FleetEvent.Builder event) {
        for (int index = 0; index < workers.size(); index++) {
            BitSet selected =
                    robots.get(ranges.get(index).first(), ranges.get(index).end());
            CoordinatorMessage message = CoordinatorMessage.newBuilder()
                    .setFleetEvent(event.setRobots(ByteString.copyFrom(selected.toByteArray())))
                    .build();
            Worker worker = workers.get(index);
            eventLoop.execute(() -> worker.connection.send(message));
        }
    }

    /** Holds the traffic between all robots and the named gateways until the result runs. */
    Undo cutGateways(List<String> gatewayNames) {
        BitSet robots = new BitSet();
        robots.set(0, ranges.get(ranges.size() - 1).end());
        FleetEvent.GatewayCut cut =
                FleetEvent.GatewayCut.newBuilder().addAllNames(gatewayNames).build();
        sendEvent(robots, FleetEvent.newBuilder().setGatewayCut(cut.toBuilder().setStarted(true)));
        return () -> sendEvent(robots, FleetEvent.newBuilder().setGatewayCut(cut));
    }

    FleetCounters sumCounters() {
        List<FleetCounters> counters =
                workers.stream().map(worker -> worker.status.getCounters()).toList();
        FleetCounters.Builder sums = FleetCounters.newBuilder();
        for (FieldDescriptor field : FleetCounters.getDescriptor().getFields()) {
            sums.setField(
                    field,
                    counters.stream()
                            .mapToLong(part -> (Long) part.getField(field))
                            .sum());
        }
        return sums.build();
    }

    /** Feeds the workers' statuses to {@code window} until the result is cancelled. */
    Cancellable addWindow(LoadWindow window) {
        windows.add(window);
        return () -> windows.remove(window);
    }

    /** Returns the largest error that any running worker's estimate of the reference clock has had, rounded up. */
    long getClockErrorMillis() {
        return clockErrorMicros.get() / 1_000L + 1;
    }

    /** Returns the histories from {@code sinceMillis} on. */
    synchronized Collection<RobotHistory> collectHistories(long sinceMillis) throws InterruptedException {
        int robotCount = ranges.get(ranges.size() - 1).end();
        broadcast(CoordinatorMessage.newBuilder().setSendHistoriesSinceMillis(sinceMillis));
        if (!clock.waitUntil(() -> historyCount.get() == robotCount, HISTORY_TIMEOUT)) {
            throw new IllegalStateException("received " + historyCount + " robot histories, expected " + robotCount);
        }
        Collection<RobotHistory> histories = new CompressedHistories(historyChunks);
        historyChunks.clear();
        historyCount.set(0);
        return histories;
    }

    /** Returns the process name of each worker, by the index of its first robot. */
    NavigableMap<Integer, String> mapProcessNames() {
        NavigableMap<Integer, String> names = new TreeMap<>();
        for (int index = 0; index < workers.size(); index++) {
            names.put(ranges.get(index).first(), workers.get(index).processName);
        }
        return names;
    }

    private final class Worker implements ConnectionListener<WorkerMessage> {
        private final Connection<CoordinatorMessage> connection;
        private volatile String processName = "";
        private volatile WorkerStatus status = WorkerStatus.getDefaultInstance();

        Worker(Connection<CoordinatorMessage> connection) {
            this.connection = connection;
        }

        @Override
        public void onOpen() {
            if (workers.size() == ranges.size()) {
                connection.close();
                return;
            }
            RobotRange range = ranges.get(workers.size());
            workers.add(this);
            connection.send(CoordinatorMessage.newBuilder()
                    .setAssignment(
                            template.toBuilder().setFirstRobot(range.first()).setRobotCount(range.getSize()))
                    .build());
        }

        @Override
        public void onMessage(WorkerMessage message) {
            if (message.hasClockProbe()) {
                connection.send(CoordinatorMessage.newBuilder()
                        .setClockProbe(message.getClockProbe().toBuilder().setReferenceNanos(clock.getNanos()))
                        .build());
            } else if (message.hasStatus()) {
                applyStatus(message.getStatus());
            } else if (message.hasProcessName()) {
                processName = message.getProcessName();
            } else {
                historyChunks.add(message.getHistoryChunk());
                historyCount.addAndGet(message.getHistoryChunk().getRobotCount());
            }
        }

        @Override
        public void onClose(String reason) {
            if (workers.contains(this)) {
                listener.onWorkerLost(reason);
            }
        }

        private void applyStatus(WorkerStatus newStatus) {
            status = newStatus;
            if (newStatus.getCounters().getConnectedRobotCount() > 0) {
                clockErrorMicros.accumulateAndGet(newStatus.getClockErrorMicros(), Math::max);
            }
            Histogram freshness = WorkerProtocol.parseHistogram(newStatus.getFreshnessHistogram());
            windows.forEach(window -> window.addStatus(freshness, newStatus.getGeneratorLagMillis()));
            listener.onSignals(
                    newStatus.getSignalsList(),
                    workers.stream()
                            .mapToLong(worker -> worker.status.getWatermarkMillis())
                            .min()
                            .orElseThrow());
        }
    }
}
