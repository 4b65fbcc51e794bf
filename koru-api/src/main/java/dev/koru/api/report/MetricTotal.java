package dev.koru.api.report;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The readings of one name and kind.
 *
 * @param name the name under which robots report the metric
 * @param counter whether the readings are increments of a counter, or else measured values
 * @param readingCount number of readings
 * @param sum sum of the readings
 * @param lastReceivedAt the last arrival, from any robot
 */
public record MetricTotal(String name, boolean counter, long readingCount, double sum, Instant lastReceivedAt) {
    /** Adds up the totals that have the same name and kind, and sorts the result by name. */
    public static List<MetricTotal> mergeTotals(Stream<MetricTotal> totals) {
        return List.copyOf(totals.collect(Collectors.toMap(
                        total -> total.name + " " + total.counter,
                        Function.identity(),
                        MetricTotal::addTotal,
                        TreeMap::new))
                .values());
    }

    public double computeMean() {
        return sum / (double) readingCount;
    }

    private MetricTotal addTotal(MetricTotal other) {
        return new MetricTotal(
                name,
                counter,
                readingCount + other.readingCount,
                sum + other.sum,
                Collections.max(List.of(lastReceivedAt, other.lastReceivedAt)));
    }
}
