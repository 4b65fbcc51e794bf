package dev.koru.benchmark.ingest;

import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Five counters of rare events, and three measured values of which one is in every report. */
final class NamedMetrics {
    private static final int COUNTER_COUNT = 5;

    static final List<MetricDefinition> DEFINITIONS = IntStream.range(0, 8)
            .mapToObj(index -> MetricDefinition.newBuilder()
                    .setId(BuiltInMetrics.FIRST_CUSTOM_ID + index)
                    .setName("named_metric_" + index)
                    .setKind(index < COUNTER_COUNT ? MetricDefinition.Kind.KIND_INCIDENTS : MetricDefinition.Kind.KIND_VALUES)
                    .build())
            .toList();

    static final MetricNames NAMES = MetricNames.EMPTY.withNamesOf(new HealthReport(0, true, 0, 0, 0, 0, 0)
            .withReadings(DEFINITIONS.stream().map(metric -> MetricReading.ofCount(metric.getName(), 0)).toList()));

    private NamedMetrics() {}

    static List<MetricReading> drawReadings(SplittableRandom random) {
        List<MetricReading> readings = new ArrayList<>();
        for (int index = 0; index < DEFINITIONS.size(); index++) {
            String name = DEFINITIONS.get(index).getName();
            if (index < COUNTER_COUNT) {
                readings.add(MetricReading.ofCount(name, random.nextInt(2000) == 0 ? 1 : 0));
            } else if (index == COUNTER_COUNT || random.nextInt(120) == 0) {
                readings.add(MetricReading.ofValue(name, random.nextDouble(20, 60)));
            }
        }
        return readings;
    }
}
