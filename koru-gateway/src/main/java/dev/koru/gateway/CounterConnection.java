package dev.koru.gateway;

import dev.koru.cluster.NodeContext;
import dev.koru.protocol.Services;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.CounterBatch;
import dev.koru.protocol.wire.CounterReceipt;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.RobotCounters;
import dev.koru.protocol.wire.RobotGauges;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * The stream of counters to one controller replica. A window bounds what the replica's gate has yet to read. Beyond it, a robot's
 * latest counters replace its waiting ones, which loses no event. Runs on the event loop of its {@link CounterLink}.
 */
final class CounterConnection implements ConnectionListener<ControllerResponse> {
    /** The gate decides between two batches. */
    private static final int MAX_BATCH_COUNTER_COUNT = 128;

    private static final long SILENCE_TIMEOUT_MILLIS = 5000;

    private record ActivationKey(int robotId, long bootId, long firstSequence) {}

    private record SentBatch(int counterCount, boolean hasGauges) {}

    private final CounterLink link;
    private final EventLoop eventLoop;
    private final NodeAddress address;
    private final Connection<ControllerRequest> connection;
    private final Map<ActivationKey, CounterLink.Change> waitingChanges = new LinkedHashMap<>();
    private final Map<Integer, RobotGauges> waitingGauges = new TreeMap<>();
    private final Queue<SentBatch> sentBatches = new ArrayDeque<>();
    private CounterReceipt lastReceipt = CounterReceipt.getDefaultInstance();
    private boolean hasReceipt;
    private long receiptMillis;
    private int sentCounterCount;
    private boolean gaugesInFlight;
    private boolean closed;

    CounterConnection(NodeContext context, EventLoop eventLoop, NodeAddress address, CounterLink link) {
        this.link = link;
        this.eventLoop = eventLoop;
        this.address = address;
        receiptMillis = eventLoop.getTimeMillis();
        connection = context.environment().getNetwork().connect(Services.CONTROLLER, address, eventLoop, this);
    }

    NodeAddress getAddress() {
        return address;
    }

    boolean isUsable() {
        return !closed && eventLoop.getTimeMillis() - receiptMillis <= SILENCE_TIMEOUT_MILLIS;
    }

    void close() {
        connection.close();
    }

    List<Integer> getDelayedPartitionIds() {
        return lastReceipt.getDelayedPartitionIdsList();
    }

    void addChange(CounterLink.Change change) {
        RobotCounters counters = change.counters();
        if (connection.isOpen()) {
            waitingChanges.put(
                    new ActivationKey(
                            counters.getRobotId(),
                            counters.getBootId(),
                            counters.getCounts().getFirstReportSequence()),
                    change);
        }
    }

    void addGauges(RobotGauges gauges) {
        if (lastReceipt.getDelayedPartitionIdsCount() > 0) {
            waitingGauges.put(gauges.getShardIndex(), gauges);
        }
    }

    /** Sends what the window allows. With {@code heartbeat}, sends at least an empty batch. */
    void sendBatches(boolean heartbeat) {
        if (!connection.isWritable()) {
            return;
        }
        boolean sent = false;
        while (!waitingChanges.isEmpty() && sentCounterCount < link.getWindowSize()) {
            sendBatch(takeCounters());
            sent = true;
        }
        if (!waitingGauges.isEmpty() && !gaugesInFlight) {
            sendBatch(CounterBatch.newBuilder().addAllGauges(waitingGauges.values()));
            waitingGauges.clear();
        } else if (heartbeat && !sent) {
            sendBatch(CounterBatch.newBuilder());
        }
    }

    @Override
    public void onOpen() {
        sendBatches(true);
    }

    @Override
    public void onWritable() {
        sendBatches(false);
    }

    @Override
    public void onMessage(ControllerResponse response) {
        if (!response.hasCounterReceipt() || sentBatches.isEmpty()) {
            return;
        }
        SentBatch batch = sentBatches.remove();
        sentCounterCount -= batch.counterCount();
        gaugesInFlight &= !batch.hasGauges();
        lastReceipt = response.getCounterReceipt();
        hasReceipt = true;
        receiptMillis = eventLoop.getTimeMillis();
        link.recordReceipt(lastReceipt);
        sendBatches(false);
    }

    @Override
    public void onClose(String reason) {
        closed = true;
    }

    private CounterBatch.Builder takeCounters() {
        CounterBatch.Builder batch = CounterBatch.newBuilder();
        Iterator<CounterLink.Change> changes = waitingChanges.values().iterator();
        while (changes.hasNext() && batch.getCountersCount() < MAX_BATCH_COUNTER_COUNT) {
            CounterLink.Change change = changes.next();
            changes.remove();
            long ageMillis = eventLoop.getTimeMillis() - change.endMillis();
            if (ageMillis <= RobotLimits.LATE_AGE_MILLIS && change.generation() == link.getGeneration()) {
                RobotCounters.Builder counters = change.counters().toBuilder().setAgeMillis((int) ageMillis);
                if (lastReceipt.getStalePartitionIdsList().contains(change.partitionId())) {
                    removeFailures(counters);
                }
                batch.addCounters(counters);
            }
        }
        return batch;
    }

    private void removeFailures(RobotCounters.Builder counters) {
        List<IncidentCounter> incidents = counters.getCounts().getCountersList().stream()
                .filter(counter -> !link.getMetrics().countsFailures(counter.getMetricId()))
                .toList();
        counters.getCountsBuilder().clearCounters().addAllCounters(incidents);
    }

    private void sendBatch(CounterBatch.Builder batch) {
        if (hasReceipt) {
            batch.setEchoedTimeMillis(lastReceipt.getTimeMillis());
        }
        sentBatches.add(new SentBatch(batch.getCountersCount(), batch.getGaugesCount() > 0));
        sentCounterCount += batch.getCountersCount();
        gaugesInFlight |= batch.getGaugesCount() > 0;
        connection.send(ControllerRequest.newBuilder()
                .setCounterBatch(batch.setGeneration(link.getGeneration()))
                .build());
    }
}
