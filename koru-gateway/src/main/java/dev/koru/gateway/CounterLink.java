package dev.koru.gateway;

import dev.koru.cluster.NodeContext;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.CounterReceipt;
import dev.koru.protocol.wire.RobotCounters;
import dev.koru.protocol.wire.RobotGauges;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * Sends each changed incident counter straight to every controller replica, without a timer. It has its own event loop and
 * connections, so a flood of counters delays no order, confirmation or report. Nothing is repeated: the partitions bring the
 * same counters.
 */
final class CounterLink {
    private static final Duration HEARTBEAT_PERIOD = Duration.ofMillis(250);

    /** The windows of all gateways together. A gate reads that many counters in about 50 ms, which bounds the delay of its order. */
    static final int CLUSTER_WINDOW_SIZE = 32_768;

    /** A robot's counters, whose reports ended at {@code endMillis}. */
    record Change(RobotCounters counters, long generation, int partitionId, long endMillis) {}

    private final NodeContext context;
    private final EventLoop eventLoop;
    private final List<Shard> shards;
    private final Map<String, CounterConnection> connections = new TreeMap<>();
    private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean sendScheduled = new AtomicBoolean();
    private volatile FleetView view = FleetView.EMPTY;
    private volatile CountedMetrics metrics = new CountedMetrics(List.of());
    private volatile int windowSize = CLUSTER_WINDOW_SIZE;
    private long nextGaugeMillis = Long.MIN_VALUE;

    /** {@code shards} must be complete before {@link #start}. */
    CounterLink(NodeContext context, List<Shard> shards) {
        this.context = context;
        this.shards = shards;
        eventLoop = context.environment().createEventLoop("gateway-counters");
    }

    void start() {
        eventLoop.scheduleRepeating(HEARTBEAT_PERIOD, this::maintainConnections);
    }

    /** Only one thread may call it. */
    void applyView(FleetView next) {
        ClusterSettings settings = next.getClusterView().settings();
        if (next.getGeneration() != view.getGeneration()
                || !settings.getMetricsList()
                        .equals(view.getClusterView().settings().getMetricsList())) {
            metrics = new CountedMetrics(settings.getMetricsList());
        }
        windowSize = (int) Math.ceil(next.getGatewayShare(CLUSTER_WINDOW_SIZE));
        view = next;
    }

    /** Thread-safe. */
    CountedMetrics getMetrics() {
        return metrics;
    }

    /** Returns how many counters may await the receipt of one replica. */
    int getWindowSize() {
        return windowSize;
    }

    long getGeneration() {
        return view.getGeneration();
    }

    /** Thread-safe. */
    void addChange(Change change) {
        changes.add(change);
        if (!sendScheduled.getAndSet(true)) {
            eventLoop.execute(this::sendChanges);
        }
    }

    void recordReceipt(CounterReceipt receipt) {
        receipt.getDebouncesList().forEach(metrics::setDebounce);
        if (receipt.getDelayedPartitionIdsCount() > 0) {
            collectGauges();
        }
    }

    private void sendChanges() {
        sendScheduled.set(false);
        for (Change change = changes.poll(); change != null; change = changes.poll()) {
            for (CounterConnection connection : connections.values()) {
                connection.addChange(change);
            }
        }
        connections.values().forEach(connection -> connection.sendBatches(false));
    }

    private void maintainConnections() {
        List<String> names =
                FeatureLevels.supportsActivationCounts(view.getClusterView().settings())
                        ? context.directory().getNodeNames(Topology.Node::getController)
                        : List.of();
        connections.entrySet().removeIf(entry -> {
            Optional<NodeAddress> address = context.directory().findAddress(entry.getKey());
            boolean obsolete = !entry.getValue().isUsable()
                    || !names.contains(entry.getKey())
                    || !address.equals(Optional.of(entry.getValue().getAddress()));
            if (obsolete) {
                entry.getValue().close();
            }
            return obsolete;
        });
        for (String name : names) {
            context.directory()
                    .findAddress(name)
                    .ifPresent(address -> connections.computeIfAbsent(
                            name, absent -> new CounterConnection(context, eventLoop, address, this)));
        }
        connections.values().forEach(connection -> connection.sendBatches(true));
    }

    /** A robot's state changes only with its summaries, so two samples in each summary period suffice. */
    private void collectGauges() {
        if (eventLoop.getTimeMillis() < nextGaugeMillis) {
            return;
        }
        nextGaugeMillis = eventLoop.getTimeMillis() + Math.max(500, view.getSummaryPeriodMillis() / 2);
        Set<Integer> partitionIds = connections.values().stream()
                .flatMap(connection -> connection.getDelayedPartitionIds().stream())
                .collect(Collectors.toSet());
        long generation = getGeneration();
        for (int index = 0; index < shards.size(); index++) {
            Shard shard = shards.get(index);
            int shardIndex = index;
            shard.getEventLoop().execute(() -> {
                RobotGauges gauges = shard.countRobots(partitionIds)
                        .setShardIndex(shardIndex)
                        .build();
                eventLoop.execute(() -> sendGauges(gauges, generation));
            });
        }
    }

    private void sendGauges(RobotGauges gauges, long generation) {
        for (CounterConnection connection : connections.values()) {
            if (generation == getGeneration()) {
                connection.addGauges(gauges);
                connection.sendBatches(false);
            }
        }
    }
}
