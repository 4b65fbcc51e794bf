package dev.koru.ingest.state;

import dev.koru.ingest.proto.PartitionSnapshot;
import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.report.MetricTag;
import dev.koru.protocol.wire.MetricTotal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The sums of the named readings in the stored reports, overall and by robot. They show operators which names robots send. */
final class MetricTotals {
    /** Beyond this, a new name replaces the undefined name that has been absent for the longest time. */
    static final int MAX_SERIES_COUNT = 1024;

    /** The same limit for one robot. The readings of one report never exceed it. */
    static final int MAX_ROBOT_SERIES_COUNT = MetricTag.COUNT;

    // The fields of one series in a robot's row.
    private static final int SERIES_ID = 0;
    private static final int READING_COUNT = 1;
    private static final int SUM = 2;
    private static final int FIELD_COUNT = 3;

    private static final double[] EMPTY_ROW = {};

    private final Map<MetricKey, Series> seriesByKey = new LinkedHashMap<>();
    private final Map<Long, Series> seriesById = new HashMap<>();
    private double[][] rowsBySlot;
    private long nextSeriesId;
    private Set<String> definedNames = Set.of();

    /** The sums of one name and kind. */
    static final class Series {
        private final long id;
        private final MetricKey key;
        private long readingCount;
        private double sum;
        private long lastArrivalEpochMillis;

        private Series(long id, MetricKey key) {
            this.id = id;
            this.key = key;
        }

        private MetricTotal describeTotal(long selectedCount, double selectedSum) {
            return MetricTotal.newBuilder()
                    .setName(key.name())
                    .setCounter(key.isCounter())
                    .setReadingCount(selectedCount)
                    .setSum(selectedSum)
                    .setLastArrivalEpochMillis(lastArrivalEpochMillis)
                    .build();
        }
    }

    MetricTotals(PartitionSnapshot snapshot) {
        for (PartitionSnapshot.MetricSeries saved : snapshot.getMetricSeriesList()) {
            MetricTotal total = saved.getTotal();
            Series series = addSeries(saved.getId(), new MetricKey(total.getName(), total.getCounter()));
            series.readingCount = total.getReadingCount();
            series.sum = total.getSum();
            series.lastArrivalEpochMillis = total.getLastArrivalEpochMillis();
        }
        rowsBySlot = new double[snapshot.getRobotMetricLengthsCount()][];
        for (int slot = 0, offset = 0; slot < rowsBySlot.length; slot++) {
            rowsBySlot[slot] = new double[snapshot.getRobotMetricLengths(slot)];
            for (int index = 0; index < rowsBySlot[slot].length; index++) {
                rowsBySlot[slot][index] = snapshot.getRobotMetricFields(offset++);
            }
        }
    }

    void setDefinedNames(Set<String> names) {
        definedNames = names;
    }

    /** Returns the series for readings that arrive now. */
    Series useSeries(MetricKey key, long epochMillis) {
        Series series = seriesByKey.get(key);
        if (series == null) {
            if (seriesByKey.size() >= MAX_SERIES_COUNT) {
                seriesByKey.values().stream()
                        .min(Comparator.comparingLong(this::getRetentionRank))
                        .ifPresent(oldest -> {
                            seriesByKey.remove(oldest.key);
                            seriesById.remove(oldest.id);
                        });
            }
            series = addSeries(nextSeriesId, key);
        }
        series.lastArrivalEpochMillis = epochMillis;
        return series;
    }

    void addReadings(int slot, Series series, int readingCount, double sum) {
        series.readingCount += readingCount;
        series.sum += sum;
        double[] row = getRow(slot);
        int offset = 0;
        while (offset < row.length && (long) row[offset + SERIES_ID] != series.id) {
            offset += FIELD_COUNT;
        }
        if (offset == row.length) {
            row = extendRow(slot, series);
            offset = row.length - FIELD_COUNT;
        }
        row[offset + READING_COUNT] += readingCount;
        row[offset + SUM] += sum;
    }

    /** The overall totals remain. */
    void clearRobot(int slot) {
        if (slot < rowsBySlot.length) {
            rowsBySlot[slot] = EMPTY_ROW;
        }
    }

    /** Loads a robot's totals into the CPU cache. The result has no meaning. */
    long touchRobot(int slot) {
        double[] row = getRow(slot);
        return row.length == 0 ? 0 : (long) row[row.length - 1];
    }

    List<MetricTotal> listTotals() {
        return seriesByKey.values().stream()
                .map(series -> series.describeTotal(series.readingCount, series.sum))
                .toList();
    }

    List<MetricTotal> listRobotTotals(int slot) {
        List<MetricTotal> totals = new ArrayList<>();
        double[] row = getRow(slot);
        for (int offset = 0; offset < row.length; offset += FIELD_COUNT) {
            Series series = seriesById.get((long) row[offset + SERIES_ID]);
            if (series != null) {
                totals.add(series.describeTotal((long) row[offset + READING_COUNT], row[offset + SUM]));
            }
        }
        return totals;
    }

    /** The result writes the current totals, on any thread. */
    Consumer<PartitionSnapshot.Builder> captureTotals() {
        List<PartitionSnapshot.MetricSeries> savedSeries = seriesByKey.values().stream()
                .map(series -> PartitionSnapshot.MetricSeries.newBuilder()
                        .setId(series.id)
                        .setTotal(series.describeTotal(series.readingCount, series.sum))
                        .build())
                .toList();
        int slotCount = rowsBySlot.length;
        while (slotCount > 0 && rowsBySlot[slotCount - 1].length == 0) {
            slotCount--;
        }
        double[][] rows =
                Arrays.stream(rowsBySlot, 0, slotCount).map(double[]::clone).toArray(double[][]::new);
        return snapshot -> {
            snapshot.addAllMetricSeries(savedSeries);
            for (double[] row : rows) {
                snapshot.addRobotMetricLengths(row.length);
                Arrays.stream(row).forEach(snapshot::addRobotMetricFields);
            }
        };
    }

    /** The newest series is replaced only by a newer one, so no id is used twice. */
    private Series addSeries(long id, MetricKey key) {
        Series series = new Series(id, key);
        seriesByKey.put(key, series);
        seriesById.put(id, series);
        nextSeriesId = id + 1;
        return series;
    }

    private double[] getRow(int slot) {
        return slot < rowsBySlot.length ? rowsBySlot[slot] : EMPTY_ROW;
    }

    /** Appends {@code series} to a robot's row, and returns that. */
    private double[] extendRow(int slot, Series series) {
        int slotCount = rowsBySlot.length;
        if (slot >= slotCount) {
            rowsBySlot = Arrays.copyOf(rowsBySlot, slot + 1 + slot / 4);
            Arrays.fill(rowsBySlot, slotCount, rowsBySlot.length, EMPTY_ROW);
        }
        double[] row = rowsBySlot[slot];
        int offset = row.length;
        if (offset >= MAX_ROBOT_SERIES_COUNT * FIELD_COUNT) {
            offset = findReplaceableOffset(row);
        }
        double[] extended = Arrays.copyOf(row, offset < row.length ? row.length : row.length + FIELD_COUNT);
        int lastOffset = extended.length - FIELD_COUNT;
        System.arraycopy(extended, lastOffset, extended, offset, FIELD_COUNT);
        Arrays.fill(extended, lastOffset, extended.length, 0);
        extended[lastOffset + SERIES_ID] = (double) series.id;
        rowsBySlot[slot] = extended;
        return extended;
    }

    /** Returns the length of {@code row} if all of its names are defined. */
    private int findReplaceableOffset(double[] row) {
        int replaceableOffset = row.length;
        long minRank = Long.MAX_VALUE;
        for (int offset = 0; offset < row.length; offset += FIELD_COUNT) {
            Series series = seriesById.get((long) row[offset + SERIES_ID]);
            long rank = series == null ? Long.MIN_VALUE : getRetentionRank(series);
            if (rank < minRank) {
                minRank = rank;
                replaceableOffset = offset;
            }
        }
        return replaceableOffset;
    }

    private long getRetentionRank(Series series) {
        return definedNames.contains(series.key.name()) ? Long.MAX_VALUE : series.lastArrivalEpochMillis;
    }
}
