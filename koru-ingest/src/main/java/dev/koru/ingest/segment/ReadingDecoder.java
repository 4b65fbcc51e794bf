package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricTag;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.report.TagCache;
import dev.koru.protocol.wire.StoredReport;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The inverse of {@link ReadingEncoder}. Call it for every report that has readings, in file order. Not thread-safe. */
final class ReadingDecoder {
    private final ByteReader tags;
    private final Map<MetricKey, ReadingColumn.Reader> columns = new HashMap<>();
    private final Map<MetricNames, TagCache<ReadingColumn.Reader>> columnsByNames = new HashMap<>();

    ReadingDecoder(SegmentColumns segment) {
        tags = ByteReader.fromCompressed(segment.getReadingTags());
        for (SegmentColumns.Readings column : segment.getReadingsList()) {
            columns.put(new MetricKey(column.getName(), column.getCounter()), new ReadingColumn.Reader(column));
        }
    }

    /** Adds the next report's readings to {@code report}, or skips them if it is null. */
    void readReadings(MetricNames names, StoredReport.@Nullable Builder report) {
        TagCache<ReadingColumn.Reader> streamColumns = columnsByNames.computeIfAbsent(names, this::createCache);
        for (boolean hasNext = true; hasNext; ) {
            int tag = tags.readByte();
            hasNext = (tag & MetricTag.HAS_NEXT) != 0;
            int code = streamColumns.resolveTag(tag & ~MetricTag.HAS_NEXT).readCode();
            int zeroMask = ReportCodec.hasZeroMask(tag, code) ? tags.readByte() : 0;
            if (report != null) {
                ReportCodec.decodeReadings(
                        names,
                        tag,
                        code,
                        zeroMask,
                        reading -> report.addReadings(StoredReport.Reading.newBuilder()
                                .setName(reading.name())
                                .setCounter(reading.isCounter())
                                .setValue(reading.value())));
            }
        }
    }

    private TagCache<ReadingColumn.Reader> createCache(MetricNames names) {
        return new TagCache<>(names, key -> Objects.requireNonNull(columns.get(key)));
    }
}
