package dev.koru.gateway;

import dev.koru.count.Debounce;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.CounterReceipt;
import dev.koru.protocol.wire.MetricDebounce;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The metrics for which agents keep counters, and the debounce times that the controllers have named for some cohorts. Thread-safe. */
final class CountedMetrics {
    private final Map<Integer, MetricDefinition> definitionsById = new TreeMap<>();
    private final List<MetricDebounce> defaultDebounces;
    private final Map<Integer, List<MetricDebounce>> debouncesByCohortId = new ConcurrentHashMap<>();

    /** {@code settingsMetrics} may omit the built-in metrics. */
    CountedMetrics(List<MetricDefinition> settingsMetrics) {
        Stream.concat(BuiltInMetrics.ALL.stream(), settingsMetrics.stream())
                .filter(BuiltInMetrics::hasReportedEvents)
                .forEach(metric -> definitionsById.put(metric.getId(), metric));
        defaultDebounces = definitionsById.values().stream()
                .map(metric -> MetricDebounce.newBuilder()
                        .setMetricId(metric.getId())
                        .setMetricName(metric.getName())
                        .setDebounceMillis(Debounce.MAX_MILLIS)
                        .build())
                .toList();
    }

    boolean hasMetric(int metricId) {
        return definitionsById.containsKey(metricId);
    }

    boolean countsFailures(int metricId) {
        MetricDefinition metric = definitionsById.get(metricId);
        return metric != null && metric.getKind() == MetricDefinition.Kind.KIND_FAILURES;
    }

    /** Returns the same instance until the list changes. */
    List<MetricDebounce> getDebounces(int cohortId) {
        return debouncesByCohortId.getOrDefault(cohortId, defaultDebounces);
    }

    /** Only one thread may call it. */
    void setDebounce(CounterReceipt.CohortDebounce change) {
        List<MetricDebounce> previous = getDebounces(change.getCohortId());
        List<MetricDebounce> next = previous.stream()
                .map(debounce -> debounce.getMetricId() == change.getMetricId()
                        ? debounce.toBuilder()
                                .setDebounceMillis(change.getDebounceMillis())
                                .build()
                        : debounce)
                .toList();
        if (!next.equals(previous)) {
            debouncesByCohortId.put(change.getCohortId(), next);
        }
    }
}
