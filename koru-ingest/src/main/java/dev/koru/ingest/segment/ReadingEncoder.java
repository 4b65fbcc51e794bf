package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteWriter;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricTag;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.report.ReportCursor;
import dev.koru.protocol.report.TagCache;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Moves the readings of a chunk's reports into one column per metric. Not thread-safe. */
final class ReadingEncoder {
    private final ByteWriter tags = new ByteWriter(0);
    private final Map<MetricKey, ReadingColumn.Writer> columns = new LinkedHashMap<>();
    private final Map<Integer, TagCache<ReadingColumn.Writer>> columnsByNames = new HashMap<>();
    private final List<MetricNames> nameLists;

    ReadingEncoder(List<MetricNames> nameLists) {
        this.nameLists = nameLists;
    }

    /** Keeps the readings of {@code reports}, and appends the rest to {@code fixedFields}. */
    void splitReports(byte[] reports, int offset, int endOffset, int namesNumber, ByteWriter fixedFields) {
        if (namesNumber == 0) {
            fixedFields.writeBytes(reports, offset, endOffset - offset);
            return;
        }
        TagCache<ReadingColumn.Writer> streamColumns = columnsByNames.computeIfAbsent(namesNumber, this::createCache);
        ReportCursor cursor = new ReportCursor(reports, offset, endOffset - offset, MetricNames.MAX_COUNT);
        while (cursor.hasRemaining()) {
            int startOffset = cursor.getOffset();
            cursor.advanceReport();
            fixedFields.writeBytes(reports, startOffset, cursor.getOffset() - startOffset);
            while (cursor.hasReading()) {
                int tag = cursor.readReading();
                tags.writeByte(cursor.hasReading() ? tag | MetricTag.HAS_NEXT : tag);
                streamColumns.resolveTag(tag).addCode(cursor.getReadingCode());
                if (ReportCodec.hasZeroMask(tag, cursor.getReadingCode())) {
                    tags.writeByte(cursor.getZeroMask());
                }
            }
        }
    }

    void writeTo(SegmentColumns.Builder segment) {
        segment.setReadingTags(tags.compressContent());
        columns.forEach((key, column) ->
                segment.addReadings(column.encodeColumn().setName(key.name()).setCounter(key.isCounter())));
    }

    private TagCache<ReadingColumn.Writer> createCache(int namesNumber) {
        return new TagCache<>(
                nameLists.get(namesNumber), key -> columns.computeIfAbsent(key, absent -> new ReadingColumn.Writer()));
    }
}
