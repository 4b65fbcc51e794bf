package dev.koru.count;

import dev.koru.count.proto.CounterSnapshot;
import dev.koru.count.proto.CounterSnapshot.TimedMetric;
import dev.koru.protocol.wire.CriticalMetric;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.ArrayList;
import java.util.List;

/** Decides which events need an entry in {@link EventTimes}. */
public final class CriticalMetrics {
    /** Room for unread events of an earlier rollout, and for those between a promotion and its arrival here. */
    private static final int SPARE_ENTRY_COUNT = 1000;

    private static final int MAX_ENTRY_COUNT = 5000;

    private List<TimedMetric> metrics = List.of();

    CriticalMetrics() {}

    /** Describes one critical event of a rollout to the partitions. */
    public static CriticalMetric createMetric(MetricDefinition definition, int count, long modelId, boolean promoted) {
        return CriticalMetric.newBuilder()
                .setMetricId(definition.getId())
                .setModelId(modelId)
                .setCount(count)
                .setPromoted(promoted)
                .build();
    }

    /** A model that is promoted in one rollout and active in another is omitted. */
    List<Long> listUnpromotedModelIds() {
        List<Long> modelIds = new ArrayList<>(0);
        metrics.forEach(timed -> modelIds.add(timed.getMetric().getModelId()));
        for (TimedMetric timed : metrics) {
            if (timed.getMetric().getPromoted()) {
                modelIds.removeIf(id -> id == timed.getMetric().getModelId());
            }
        }
        return modelIds;
    }

    /** Returns whether the metrics have changed. */
    boolean setMetrics(List<CriticalMetric> newMetrics, long nowMillis) {
        if (metrics.stream().map(TimedMetric::getMetric).toList().equals(newMetrics)) {
            return false;
        }
        metrics = newMetrics.stream()
                .map(metric -> TimedMetric.newBuilder()
                        .setMetric(metric)
                        .setEndMillis(metric.getPromoted() ? nowMillis : Long.MAX_VALUE)
                        .build())
                .toList();
        return true;
    }

    boolean isCritical(long modelId, int metricId) {
        return getEntryLimit(modelId, metricId, Long.MIN_VALUE) > 0;
    }

    /** Returns how many entries a cohort may keep, or 0 if no rollout can count an event at {@code occurredMillis}. */
    int getEntryLimit(long modelId, int metricId, long occurredMillis) {
        long limit = 0;
        for (int index = 0; index < metrics.size(); index++) {
            CriticalMetric metric = metrics.get(index).getMetric();
            if (metric.getModelId() == modelId
                    && metric.getMetricId() == metricId
                    && occurredMillis <= metrics.get(index).getEndMillis()) {
                // Events that count can alternate with those that do not.
                limit = Math.max(limit, 2L * metric.getCount() + SPARE_ENTRY_COUNT);
            }
        }
        return (int) Math.min(MAX_ENTRY_COUNT, limit);
    }

    void saveState(CounterSnapshot.Builder state) {
        state.addAllCriticalMetrics(metrics);
    }

    void restoreState(CounterSnapshot state) {
        metrics = state.getCriticalMetricsList();
    }
}
