package dev.koru.benchmark.ingest;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Sends batches on a fixed schedule, with the gateways in phase. Latency counts from a batch's scheduled time. */
final class LoadGenerator {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Workload.TICK_MILLIS);

    private final IngestSystem system;
    private final Workload workload;
    private final AtomicLong acknowledgedCount = new AtomicLong();
    private final Recorder latencyMillis = new Recorder(3);
    private final long startNanos = System.nanoTime();
    private long tick;

    LoadGenerator(IngestSystem system, Workload workload) {
        this.system = system;
        this.workload = workload;
    }

    void offerLoad(int seconds) {
        for (long endTick = tick + (long) seconds * Workload.TICKS_PER_SECOND; tick < endTick; tick++) {
            List<Workload.GatewayBatch> batches = IntStream.range(0, workload.getGatewayCount())
                    .mapToObj(gateway -> workload.createBatches(tick, gateway))
                    .flatMap(Arrays::stream)
                    .toList();
            long dueNanos = startNanos + (tick + 1) * TICK_NANOS;
            while (System.nanoTime() - dueNanos < 0) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            batches.forEach(batch -> sendBatch(batch, dueNanos));
        }
    }

    long getAcknowledgedCount() {
        return acknowledgedCount.get();
    }

    /** Returns the latencies since the previous call. */
    Histogram takeLatencies() {
        return latencyMillis.getIntervalHistogram();
    }

    private void sendBatch(Workload.GatewayBatch batch, long dueNanos) {
        int reportCount = batch.countReports();
        IngestSystem.Acknowledgements acknowledgements = system.sendBatch(batch);
        acknowledgements.reports().thenRun(() -> acknowledgedCount.addAndGet(reportCount));
        acknowledgements
                .gateInput()
                .thenRun(() -> latencyMillis.recordValue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - dueNanos)));
    }
}
