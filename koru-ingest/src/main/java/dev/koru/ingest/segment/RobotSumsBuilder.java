package dev.koru.ingest.segment;

import com.google.protobuf.ByteString;
import dev.koru.ingest.encoding.ByteWriter;
import dev.koru.ingest.proto.ComponentModelIds;
import dev.koru.ingest.proto.RobotSumsFile;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.runtime.Checksums;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/** Sums consecutive segments by robot, site, models, hour and late flag, and encodes {@link RobotSums}. Not thread-safe. */
final class RobotSumsBuilder {
    private static final long MAX_HEAP_BYTES = 64 << 20;
    private static final int HEAP_BYTES_PER_ROW = 400;
    private static final int HEAP_BYTES_PER_METRIC_NAME = 48;

    private record Key(
            String robotName,
            String siteName,
            long modelId,
            ComponentModelIds otherModels,
            ByteString metricNames,
            long epochHour,
            boolean late) {}

    private final Map<Key, ReportSums> rows = new LinkedHashMap<>();
    private long minArrivalMillis = Long.MAX_VALUE;
    private long maxArrivalMillis = Long.MIN_VALUE;
    private long heapBytes;

    /** {@code content} must have all chunks. */
    void addSegment(SegmentContent content) {
        SegmentColumns shared = content.shared();
        // Format version 1 has no arrival times, so only a query without a time window can use its sums.
        boolean hasTimes = shared.hasMinArrivalEpochMillis();
        minArrivalMillis = Math.min(minArrivalMillis, hasTimes ? shared.getMinArrivalEpochMillis() : Long.MIN_VALUE);
        maxArrivalMillis = Math.max(maxArrivalMillis, hasTimes ? shared.getMaxArrivalEpochMillis() : Long.MAX_VALUE);
        ReportSums.addReports(new RowCursor(content, ReportFilter.ALL, 0), this::selectSums);
    }

    /** Returns whether a further segment belongs in another file. */
    boolean isFull() {
        return heapBytes >= MAX_HEAP_BYTES;
    }

    byte[] encodeFile() {
        Map<ByteString, Integer> nameNumbers = new LinkedHashMap<>();
        Map<ComponentModelIds, Integer> componentNumbers = new LinkedHashMap<>();
        ByteWriter keys = new ByteWriter(0);
        ByteWriter sums = new ByteWriter(0);
        rows.forEach((key, row) -> {
            keys.writeString(key.robotName());
            keys.writeString(key.siteName());
            keys.writeVarint(key.modelId());
            keys.writeVarint(nameNumbers.computeIfAbsent(key.metricNames(), absent -> nameNumbers.size()));
            keys.writeVarint(componentNumbers.computeIfAbsent(key.otherModels(), absent -> componentNumbers.size()));
            keys.writeByte(key.late() ? 1 : 0);
            row.writeTo(sums, minArrivalMillis);
        });
        byte[] content = RobotSumsFile.newBuilder()
                .setMinArrivalEpochMillis(minArrivalMillis)
                .setMaxArrivalEpochMillis(maxArrivalMillis)
                .addAllMetricNames(nameNumbers.keySet())
                .addAllComponentModels(componentNumbers.keySet())
                .setKeys(keys.compressContent())
                .setSums(sums.compressContent())
                .build()
                .toByteArray();
        return Checksums.sealRecord(
                        ByteBuffer.allocate(content.length + Checksums.BYTES).put(content))
                .array();
    }

    private ReportSums.Selection selectSums(ReportStream stream, long endMillis, boolean late) {
        long epochHour = Math.floorDiv(endMillis, SegmentSummer.HOUR_MILLIS);
        Key key = new Key(
                stream.robotName(),
                stream.siteName(),
                stream.modelId(),
                stream.otherModels(),
                stream.metricNames().encoded(),
                epochHour,
                late);
        ReportSums sums = rows.computeIfAbsent(key, absent -> {
            heapBytes += HEAP_BYTES_PER_ROW
                    + (long) HEAP_BYTES_PER_METRIC_NAME
                            * stream.metricNames().names().size();
            return new ReportSums(stream.metricNames());
        });
        return new ReportSums.Selection(
                sums, epochHour * SegmentSummer.HOUR_MILLIS, (epochHour + 1) * SegmentSummer.HOUR_MILLIS);
    }
}
