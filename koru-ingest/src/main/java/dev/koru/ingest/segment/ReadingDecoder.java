package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricTag;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.report.TagCache;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The inverse of {@link ReadingEncoder}. Call it for every report that has readings, in file order. Not thread-safe. */
final class ReadingDecoder {
    private final ByteReader tags;
    private final Map<MetricKey, ReadingColumn.Reader> columns = new HashMap<>();
    private final Map<MetricNames, Stream> streamsByNames = new HashMap<>();

    /** Receives encoded readings, in the form of {@link ReportCodec#decodeReadings}. */
    @FunctionalInterface
    interface Consumer {
        Consumer DISCARD = (tag, code, zeroMask) -> {};

        void acceptReading(int tag, int code, int zeroMask);
    }

    /** Reads the reports of the streams that have one list of names. */
    final class Stream {
        private final TagCache<ReadingColumn.Reader> streamColumns;

        private Stream(MetricNames names) {
            streamColumns = new TagCache<>(names, key -> Objects.requireNonNull(columns.get(key)));
        }

        /** Passes the next report's readings to {@code consumer}. */
        void readReadings(Consumer consumer) {
            for (boolean hasNext = true; hasNext; ) {
                int tag = tags.readByte();
                hasNext = (tag & MetricTag.HAS_NEXT) != 0;
                int code = streamColumns.resolveTag(tag & ~MetricTag.HAS_NEXT).readCode();
                consumer.acceptReading(tag, code, ReportCodec.hasZeroMask(tag, code) ? tags.readByte() : 0);
            }
        }
    }

    ReadingDecoder(SegmentColumns chunk) {
        tags = ByteReader.fromCompressed(chunk.getReadingTags());
        for (SegmentColumns.Readings column : chunk.getReadingsList()) {
            columns.put(new MetricKey(column.getName(), column.getCounter()), new ReadingColumn.Reader(column));
        }
    }

    Stream openStream(MetricNames names) {
        return streamsByNames.computeIfAbsent(names, Stream::new);
    }
}
