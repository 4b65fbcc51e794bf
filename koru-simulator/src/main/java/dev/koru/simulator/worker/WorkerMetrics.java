package dev.koru.simulator.worker;

import com.google.protobuf.ByteString;
import dev.koru.simulator.robot.SiteUplink;
import dev.koru.simulator.wire.FleetCounters;
import dev.koru.simulator.wire.HealthSignal;
import dev.koru.simulator.wire.WorkerStatus;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The live measurements of all robots of a worker. Thread-safe. */
final class WorkerMetrics {
    final LongAdder connectedRobots = new LongAdder();
    final LongAdder connectingRobots = new LongAdder();
    final LongAdder candidateRobots = new LongAdder();
    final LongAdder offlineCandidateRobots = new LongAdder();
    final LongAdder drainingRobots = new LongAdder();
    final LongAdder staleRobots = new LongAdder();
    final LongAdder dials = new LongAdder();
    final LongAdder gatewayDials = new LongAdder();
    final LongAdder lostConnections = new LongAdder();
    final LongAdder pendingBacklogs = new LongAdder();
    final LongAdder producedReports = new LongAdder();
    final LongAdder acknowledgedReports = new LongAdder();
    final LongAdder resentReports = new LongAdder();
    final AtomicLong generatorLagMillis = new AtomicLong();
    final Recorder freshnessMillis = new Recorder(WorkerProtocol.HISTOGRAM_DIGITS);
    /** By site index. Empty unless the scenario limits uplinks. */
    final ConcurrentMap<Integer, SiteUplink> uplinks = new ConcurrentHashMap<>();
    /** Emptied with each status, so it holds the signals of one status period. */
    final Queue<HealthSignal> signals = new ConcurrentLinkedQueue<>();

    /** Returns the counters, and takes what has accumulated since the previous call. */
    WorkerStatus.Builder takeStatus() {
        WorkerStatus.Builder status = WorkerStatus.newBuilder()
                .setGeneratorLagMillis((int) generatorLagMillis.getAndSet(0))
                .setCounters(FleetCounters.newBuilder()
                        .setConnectedRobotCount(connectedRobots.sum())
                        .setConnectingRobotCount(connectingRobots.sum())
                        .setCandidateRobotCount(candidateRobots.sum())
                        .setOfflineCandidateRobotCount(offlineCandidateRobots.sum())
                        .setDrainingRobotCount(drainingRobots.sum())
                        .setProducedReportCount(producedReports.sum())
                        .setAcknowledgedReportCount(acknowledgedReports.sum())
                        .setStaleRobotCount(staleRobots.sum())
                        .setDialCount(dials.sum())
                        .setGatewayDialCount(gatewayDials.sum())
                        .setLostConnectionCount(lostConnections.sum())
                        .setPendingBacklogCount(pendingBacklogs.sum())
                        .setResentReportCount(resentReports.sum()));
        for (SiteUplink uplink : uplinks.values()) {
            SiteUplink.Counters site = uplink.getCounters();
            FleetCounters.Builder sums = status.getCountersBuilder();
            sums.setUplinkBytesPerSecond(sums.getUplinkBytesPerSecond() + site.bytesPerSecond())
                    .setUplinkCarriedBytes(sums.getUplinkCarriedBytes() + site.carriedBytes())
                    .setUplinkStoredBytes(sums.getUplinkStoredBytes() + site.storedBytes())
                    .setUplinkDroppedPacketCount(sums.getUplinkDroppedPacketCount() + site.droppedPacketCount());
        }
        for (HealthSignal signal = signals.poll(); signal != null; signal = signals.poll()) {
            status.addSignals(signal);
        }
        Histogram freshness = freshnessMillis.getIntervalHistogram();
        ByteBuffer buffer = ByteBuffer.allocate(freshness.getNeededByteBufferCapacity());
        freshness.encodeIntoByteBuffer(buffer);
        return status.setFreshnessHistogram(ByteString.copyFrom(buffer.flip()));
    }

    /** One robot's membership in a count. Not thread-safe. */
    static final class CountedFlag {
        private final LongAdder count;
        private boolean value;

        CountedFlag(LongAdder count) {
            this.count = count;
        }

        boolean isSet() {
            return value;
        }

        void setValue(boolean newValue) {
            if (newValue != value) {
                value = newValue;
                count.add(newValue ? 1 : -1);
            }
        }
    }
}
