package dev.koru.ingest.state;

import dev.koru.ingest.proto.PartitionSnapshot;
import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.wire.MetricTotal;
import dev.koru.protocol.wire.TotalsQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The sums of the named readings in the stored reports, by site. They show operators which names robots send. */
final class MetricTotals {
    /** Beyond this, a new name replaces the undefined name that has been absent for the longest time. */
    static final int MAX_SERIES_COUNT = 1024;

    private final Map<MetricKey, Series> seriesByKey = new LinkedHashMap<>();
    private Set<String> definedNames = Set.of();

    /** The sums of one name and kind. */
    static final class Series {
        private long[] readingCounts = {};
        private double[] sums = {};
        private long lastArrivalEpochMillis;

        void addReading(int siteId, double value) {
            int index = toIndex(siteId);
            if (index >= sums.length) {
                readingCounts = Arrays.copyOf(readingCounts, index + 1);
                sums = Arrays.copyOf(sums, index + 1);
            }
            readingCounts[index]++;
            sums[index] += value;
        }
    }

    MetricTotals(PartitionSnapshot snapshot) {
        for (PartitionSnapshot.MetricSeries saved : snapshot.getMetricSeriesList()) {
            Series series = new Series();
            series.readingCounts = saved.getReadingCountsList().stream()
                    .mapToLong(Long::longValue)
                    .toArray();
            series.sums = saved.getSumsList().stream()
                    .mapToDouble(Double::doubleValue)
                    .toArray();
            series.lastArrivalEpochMillis = saved.getLastArrivalEpochMillis();
            seriesByKey.put(new MetricKey(saved.getName(), saved.getCounter()), series);
        }
    }

    void setDefinedNames(Set<String> names) {
        definedNames = names;
    }

    /** Returns the series for readings that arrive now. */
    Series useSeries(MetricKey key, long epochMillis) {
        if (seriesByKey.size() >= MAX_SERIES_COUNT && !seriesByKey.containsKey(key)) {
            seriesByKey.entrySet().stream()
                    .filter(entry -> !definedNames.contains(entry.getKey().name()))
                    .min(Comparator.comparingLong(entry -> entry.getValue().lastArrivalEpochMillis))
                    .ifPresent(oldest -> seriesByKey.remove(oldest.getKey()));
        }
        Series series = seriesByKey.computeIfAbsent(key, absent -> new Series());
        series.lastArrivalEpochMillis = epochMillis;
        return series;
    }

    List<MetricTotal> listTotals(TotalsQuery query) {
        List<MetricTotal> totals = new ArrayList<>();
        seriesByKey.forEach((key, series) -> {
            int endIndex = query.hasSiteId()
                    ? Math.min(series.sums.length, toIndex(query.getSiteId()) + 1)
                    : series.sums.length;
            int startIndex = query.hasSiteId() ? Math.min(endIndex, toIndex(query.getSiteId())) : 0;
            long readingCount =
                    Arrays.stream(series.readingCounts, startIndex, endIndex).sum();
            if (readingCount > 0) {
                totals.add(MetricTotal.newBuilder()
                        .setName(key.name())
                        .setCounter(key.isCounter())
                        .setReadingCount(readingCount)
                        .setSum(Arrays.stream(series.sums, startIndex, endIndex).sum())
                        .setLastArrivalEpochMillis(series.lastArrivalEpochMillis)
                        .build());
            }
        });
        return totals;
    }

    void writeTo(PartitionSnapshot.Builder snapshot) {
        seriesByKey.forEach((key, series) -> {
            PartitionSnapshot.MetricSeries.Builder saved = snapshot.addMetricSeriesBuilder()
                    .setName(key.name())
                    .setCounter(key.isCounter())
                    .setLastArrivalEpochMillis(series.lastArrivalEpochMillis);
            Arrays.stream(series.readingCounts).forEach(saved::addReadingCounts);
            Arrays.stream(series.sums).forEach(saved::addSums);
        });
    }

    private static int toIndex(int siteId) {
        return siteId - ReportBatchWriter.REMOVED_SITE_ID;
    }
}
