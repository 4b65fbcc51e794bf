package dev.koru.ingest.state;

import dev.koru.ingest.segment.EncodedBlock;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricTag;
import dev.koru.protocol.report.ReportCursor;
import dev.koru.protocol.report.TagCache;
import java.util.List;

/** Adds the readings of one batch's blocks to the {@link MetricTotals}, with one update per block and metric. */
final class ReadingSummer {
    private final MetricTotals totals;
    private final List<TagCache<MetricTotals.Series>> seriesByNames;

    // Of the current block. The counts and sums are indexed by tag.
    private final int[] tags = new int[MetricTag.COUNT];
    private final int[] readingCounts = new int[MetricTag.COUNT];
    private final double[] sums = new double[MetricTag.COUNT];
    private int tagCount;

    ReadingSummer(MetricTotals totals, List<MetricNames> nameLists, long epochMillis) {
        this.totals = totals;
        seriesByNames = nameLists.stream()
                .map(names -> new TagCache<>(names, key -> totals.useSeries(key, epochMillis)))
                .toList();
    }

    void sumReadings(int slot, int namesIndex, EncodedBlock block) {
        tagCount = 0;
        for (ReportCursor cursor = block.openCursor(); cursor.hasRemaining(); ) {
            cursor.advanceReport();
            while (cursor.hasReading()) {
                int tag = cursor.readReading();
                countReading(tag);
                sums[tag] += cursor.getReadingValue();
                for (int mask = cursor.getZeroMask(); mask != 0; mask &= mask - 1) {
                    countReading(tag + 1 + Integer.numberOfTrailingZeros(mask));
                }
            }
        }
        TagCache<MetricTotals.Series> series = seriesByNames.get(namesIndex);
        for (int index = 0; index < tagCount; index++) {
            int tag = tags[index];
            totals.addReadings(slot, series.resolveTag(tag), readingCounts[tag], sums[tag]);
            readingCounts[tag] = 0;
            sums[tag] = 0;
        }
    }

    private void countReading(int tag) {
        if (readingCounts[tag]++ == 0) {
            tags[tagCount++] = tag;
        }
    }
}
