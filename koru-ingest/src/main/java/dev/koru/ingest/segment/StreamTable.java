package dev.koru.ingest.segment;

import com.google.protobuf.ByteString;
import dev.koru.ingest.encoding.ByteWriter;
import dev.koru.ingest.proto.ComponentModelIds;
import dev.koru.ingest.proto.SegmentRows;
import java.util.LinkedHashMap;
import java.util.Map;

/** The streams of an {@link OpenSegment}. It only grows, so successive segments can share it. Not thread-safe. */
final class StreamTable {
    private final long firstStreamNumber;
    private final ByteWriter streams = new ByteWriter(0);
    private final ByteWriter streamKeys = new ByteWriter(0);
    private final ByteWriter streamNameNumbers = new ByteWriter(0);
    private final Map<ByteString, Integer> nameNumbers = new LinkedHashMap<>();
    private final ByteWriter streamComponentNumbers = new ByteWriter(0);
    private final Map<ComponentModelIds, Integer> componentNumbers = new LinkedHashMap<>();
    private int streamCount;
    private int nameBytes;

    StreamTable(long firstStreamNumber) {
        this.firstStreamNumber = firstStreamNumber;
    }

    static StreamTable fromRows(SegmentRows captured) {
        StreamTable table = new StreamTable(captured.getFirstStreamNumber());
        table.streamCount = captured.getStreamCount();
        table.streams.writeBytes(captured.getStreams());
        table.streamKeys.writeBytes(captured.getStreamKeys());
        table.streamNameNumbers.writeBytes(captured.getStreamNameNumbers());
        while (table.streamNameNumbers.getSize() < Integer.BYTES * table.streamCount) {
            table.streamNameNumbers.writeFixedInt(0);
        }
        captured.getMetricNamesList().forEach(table::getNamesNumber);
        table.streamComponentNumbers.writeBytes(captured.getStreamComponentNumbers());
        while (table.streamComponentNumbers.getSize() < Integer.BYTES * table.streamCount) {
            table.streamComponentNumbers.writeFixedInt(0);
        }
        captured.getComponentModelsList().forEach(table::getComponentsNumber);
        return table;
    }

    /** Returns an empty table that continues the numbering. */
    StreamTable createSuccessor() {
        return new StreamTable(firstStreamNumber + streamCount);
    }

    long getFirstStreamNumber() {
        return firstStreamNumber;
    }

    boolean hasMetricNames() {
        return !nameNumbers.isEmpty();
    }

    int getSizeBytes() {
        return streams.getSize() + nameBytes;
    }

    int addStream(int robotId, ReportStream stream) {
        stream.writeTo(streams);
        streamKeys.writeFixedInt(robotId);
        streamKeys.writeFixedInt(streams.getSize());
        streamNameNumbers.writeFixedInt(getNamesNumber(stream.metricNames().encoded()));
        streamComponentNumbers.writeFixedInt(getComponentsNumber(stream.otherModels()));
        return streamCount++;
    }

    int getComponentsNumber(ComponentModelIds models) {
        if (models.getComponentsCount() == 0) {
            return 0;
        }
        nameBytes += componentNumbers.containsKey(models) ? 0 : models.getSerializedSize();
        return componentNumbers.computeIfAbsent(models, absent -> componentNumbers.size() + 1);
    }

    int getNamesNumber(ByteString names) {
        if (names.isEmpty()) {
            return 0;
        }
        nameBytes += nameNumbers.containsKey(names) ? 0 : names.size();
        return nameNumbers.computeIfAbsent(names, absent -> nameNumbers.size() + 1);
    }

    SegmentRows.Builder captureStreams() {
        return SegmentRows.newBuilder()
                .setStreams(streams.toByteString())
                .setStreamKeys(streamKeys.toByteString())
                .setStreamNameNumbers(streamNameNumbers.toByteString())
                .addAllMetricNames(nameNumbers.keySet())
                .addAllComponentModels(componentNumbers.keySet())
                .setStreamComponentNumbers(
                        componentNumbers.isEmpty() ? ByteString.EMPTY : streamComponentNumbers.toByteString())
                .setStreamCount(streamCount)
                .setFirstStreamNumber(firstStreamNumber);
    }
}
