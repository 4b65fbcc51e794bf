package dev.koru.simulator.replay;

import dev.koru.api.report.StoredReport;
import dev.koru.count.PartitionCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One named metric of a recorded report, reduced as in an agent's summary.
 *
 * @param count the sum of a counter, or the number of measured values
 * @param maximum NaN for a counter
 * @param sample one of the other measured values
 */
public record NamedReading(String name, long count, float maximum, float sample) {
    static List<NamedReading> listReadings(StoredReport report) {
        List<NamedReading> readings = new ArrayList<>();
        report.counters().forEach((name, count) -> readings.add(new NamedReading(name.intern(), count, Float.NaN, 0)));
        report.values().forEach((name, values) -> {
            List<Double> sorted = values.stream().sorted().toList();
            if (!sorted.isEmpty()) {
                // The seed makes the result independent of the order of the rows.
                long seed = ((long) report.robotId().hashCode() << 32) + report.sequence();
                int sampleIndex = new SplittableRandom(seed).nextInt(Math.max(1, sorted.size() - 1));
                readings.add(new NamedReading(
                        name.intern(),
                        sorted.size(),
                        sorted.get(sorted.size() - 1).floatValue(),
                        sorted.get(sampleIndex).floatValue()));
            }
        });
        return List.copyOf(readings);
    }

    void addToCounter(PartitionCounter counter) {
        if (Float.isNaN(maximum)) {
            counter.addCounter(counter.findHandle(name), count);
        } else {
            counter.addValues(counter.findHandle(name), count, maximum, sample);
        }
    }
}
