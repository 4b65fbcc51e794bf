package dev.koru.ingest.replica;

import dev.koru.count.PartitionCounter;
import dev.koru.ingest.state.ApplyResult;
import dev.koru.ingest.state.EventTally;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.protocol.wire.ReplicaStatus;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The meters of an ingest node. Only leaders count summaries and reports, so sums over nodes count each once. */
public final class IngestMetrics {
    private static final List<Integer> FRESHNESS_BUCKET_MILLIS = List.of(
            10, 25, 50, 60, 75, 100, 125, 150, 200, 250, 350, 500, 750, 1000, 1500, 2000, 3000, 5000, 10_000, 30_000);

    private record LaneCounters(Counter timely, Counter late, Counter duplicate) {
        void addResult(ApplyResult result) {
            timely.increment((double) (result.acceptedCount() - result.lateCount()));
            late.increment((double) result.lateCount());
            duplicate.increment((double) result.duplicateCount());
        }
    }

    private final MeterRegistry registry;
    private final Timer freshness;
    private final LaneCounters summaries;
    private final LaneCounters reports;
    private final Counter refusedRobots;
    private final Counter deferredRequests;

    public IngestMetrics(MeterRegistry registry) {
        this.registry = registry;
        freshness = Timer.builder("koru.ingest.summary.freshness")
                .description("Time from the arrival of a summary frame at a gateway until the leader has applied it")
                .serviceLevelObjectives(
                        FRESHNESS_BUCKET_MILLIS.stream().map(Duration::ofMillis).toArray(Duration[]::new))
                .register(registry);
        summaries = registerLane(registry, "koru.ingest.summaries");
        reports = registerLane(registry, "koru.ingest.reports");
        refusedRobots = registry.counter("koru.ingest.refused.robots");
        deferredRequests = registry.counter("koru.ingest.deferred.requests");
    }

    /** {@code batchAgeMillis} is the time since the gateway sealed the batch. */
    void recordSummaryBatch(ApplyResult result, long batchAgeMillis) {
        summaries.addResult(result);
        refusedRobots.increment(result.refusedRobotIds().size());
        for (int waitMillis : result.waitMillis()) {
            freshness.record(waitMillis + batchAgeMillis, TimeUnit.MILLISECONDS);
        }
    }

    void recordReportBatch(ApplyResult result) {
        reports.addResult(result);
        refusedRobots.increment(result.refusedRobotIds().size());
    }

    void recordTally(EventTally tally, List<MetricDefinition> definedMetrics) {
        registry.counter("koru.ingest.working.seconds").increment((double) tally.getWorkingMillis() / 1000);
        Stream.concat(
                        BuiltInMetrics.ALL.stream(),
                        definedMetrics.stream().filter(metric -> metric.getId() >= BuiltInMetrics.FIRST_CUSTOM_ID))
                // Only the gate's counter detects silences.
                .filter(metric -> PartitionCounter.countsEvents(metric) && metric.getId() != BuiltInMetrics.SILENCE)
                .forEach(metric -> registry.counter("koru.ingest.incidents", "metric", metric.getName())
                        .increment((double) tally.getEventCount(metric.getId())));
    }

    void recordDeferredRequest() {
        deferredRequests.increment();
    }

    ReplicaGauges registerReplica(int partitionId) {
        return new ReplicaGauges(partitionId);
    }

    private static LaneCounters registerLane(MeterRegistry registry, String name) {
        return new LaneCounters(
                registry.counter(name, "outcome", "timely"),
                registry.counter(name, "outcome", "late"),
                registry.counter(name, "outcome", "duplicate"));
    }

    /** The gauges of one replica. Its event loop sets them. */
    final class ReplicaGauges {
        private final int partitionId;
        private final Map<String, AtomicLong> values = new HashMap<>();
        private final List<Meter> meters = new ArrayList<>();

        private ReplicaGauges(int partitionId) {
            this.partitionId = partitionId;
        }

        void recordStatus(ReplicaStatus status, boolean isLeader) {
            setValue("koru.ingest.leader", isLeader ? 1 : 0);
            setValue("koru.ingest.stored.bytes", status.getStoredBytes());
            setValue("koru.ingest.missing.segments", status.getMissingSegmentCount());
            setValue("koru.ingest.storage.problem", status.getStorageProblem().isEmpty() ? 0 : 1);
            setValue("koru.ingest.archive.problem", status.getArchiveProblem().isEmpty() ? 0 : 1);
            setValue("koru.ingest.halted", status.getState() == ReplicaStatus.State.STATE_HALTED ? 1 : 0);
        }

        void removeGauges() {
            meters.forEach(registry::remove);
        }

        private void setValue(String name, long value) {
            values.computeIfAbsent(name, this::registerGauge).set(value);
        }

        private AtomicLong registerGauge(String name) {
            AtomicLong value = new AtomicLong();
            meters.add(Gauge.builder(name, value::get)
                    .tag("partition", Integer.toString(partitionId))
                    .register(registry));
            return value;
        }
    }
}
