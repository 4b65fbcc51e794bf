package dev.koru.ingest.segment;

import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.ingest.proto.SegmentDirectory;
import dev.koru.ingest.proto.SegmentRows;
import dev.koru.protocol.report.MetricNames;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Turns the rows of an {@link OpenSegment} into a segment file. It groups the rows by stream, in robot id order, and
 * divides the streams into chunks, so that one robot's reports can be read without the others.
 */
public final class SegmentEncoder {
    /** Agents send one frame per second. */
    static final long EXPECTED_ARRIVAL_GAP_MILLIS = 1000;

    /** A chunk ends with the stream that brings its rows to this size. journal/report-index.md compares other sizes. */
    private static final int CHUNK_ROW_BYTES = 128 << 10;

    private SegmentEncoder() {}

    public static byte[] encodeSegment(SegmentRows source) {
        SegmentColumns.Builder shared = SegmentColumns.newBuilder()
                .addAllMetricNames(source.getMetricNamesList())
                .addAllComponentModels(source.getComponentModelsList())
                .setBaseEpochMillis(source.getBaseEpochMillis())
                .setMinArrivalEpochMillis(source.getMinArrivalEpochMillis())
                .setMaxArrivalEpochMillis(source.getMaxArrivalEpochMillis());
        if (!source.getIndexed()) {
            encodeChunks(source, Integer.MAX_VALUE, chunk -> shared.mergeFrom(chunk.buildColumns()));
            return SegmentFormat.wrapColumns(shared.build());
        }
        SegmentDirectory.Builder directory = SegmentDirectory.newBuilder().setShared(shared);
        List<SegmentColumns> chunks = new ArrayList<>();
        encodeChunks(source, CHUNK_ROW_BYTES, chunk -> {
            directory.addChunks(chunk.buildEntry());
            chunks.add(chunk.buildColumns());
        });
        return SegmentFormat.wrapChunks(directory, chunks);
    }

    /** Passes at least one chunk to {@code consumer}. */
    private static void encodeChunks(SegmentRows source, int chunkRowBytes, Consumer<ChunkEncoder> consumer) {
        ByteBuffer rows = source.getRows().asReadOnlyByteBuffer().slice();
        int[] streamOffsets = computeStreamOffsets(rows, source.getStreamCount());
        byte[] groupedRows = groupRows(rows, streamOffsets.clone());
        IntBuffer nameNumbers =
                source.getStreamNameNumbers().asReadOnlyByteBuffer().asIntBuffer();
        IntBuffer componentNumbers =
                source.getStreamComponentNumbers().asReadOnlyByteBuffer().asIntBuffer();
        IntBuffer keys = source.getStreamKeys().asReadOnlyByteBuffer().asIntBuffer();
        byte[] streams = source.getStreams().toByteArray();
        List<MetricNames> nameLists = MetricNames.parseTable(source.getMetricNamesList());
        int expectedRowBytes = Math.min(chunkRowBytes, groupedRows.length);
        ChunkEncoder chunk = new ChunkEncoder(source, nameLists, expectedRowBytes);
        for (long key : sortStreams(keys)) {
            int index = (int) key;
            if (streamOffsets[index] == streamOffsets[index + 1]) {
                continue;
            }
            if (chunk.getRowBytes() >= chunkRowBytes) {
                consumer.accept(chunk);
                chunk = new ChunkEncoder(source, nameLists, expectedRowBytes);
            }
            chunk.addStream(
                    Arrays.copyOfRange(streams, index == 0 ? 0 : keys.get(2 * index - 1), keys.get(2 * index + 1)),
                    source.getComponentModelsCount() > 0 ? componentNumbers.get(index) : 0);
            chunk.addRows(groupedRows, streamOffsets[index], streamOffsets[index + 1], nameNumbers.get(index));
        }
        consumer.accept(chunk);
    }

    /** Each element of the result has a robot id in its high half and a stream index in its low half. */
    private static long[] sortStreams(IntBuffer keys) {
        long[] sorted = new long[keys.limit() / 2];
        Arrays.setAll(sorted, index -> ((long) keys.get(2 * index) << Integer.SIZE) | index);
        Arrays.sort(sorted);
        return sorted;
    }

    /** Returns the start offset of each stream in the result of {@link #groupRows}, followed by its size. */
    private static int[] computeStreamOffsets(ByteBuffer rows, int streamCount) {
        int[] offsets = new int[streamCount + 1];
        for (int offset = 0; offset < rows.limit(); ) {
            int rowBytes = Integer.BYTES + rows.getInt(offset + Integer.BYTES);
            offsets[rows.getInt(offset) + 1] += rowBytes;
            offset += Integer.BYTES + rowBytes;
        }
        for (int index = 0; index < streamCount; index++) {
            offsets[index + 1] += offsets[index];
        }
        return offsets;
    }

    /** A counting sort that drops the stream indexes. The cache misses of its writes overlap, unlike those of a gather. */
    private static byte[] groupRows(ByteBuffer rows, int[] writeOffsets) {
        byte[] grouped = new byte[writeOffsets[writeOffsets.length - 1]];
        for (int offset = 0; offset < rows.limit(); ) {
            int streamIndex = rows.getInt(offset);
            int rowBytes = Integer.BYTES + rows.getInt(offset + Integer.BYTES);
            rows.get(offset + Integer.BYTES, grouped, writeOffsets[streamIndex], rowBytes);
            writeOffsets[streamIndex] += rowBytes;
            offset += Integer.BYTES + rowBytes;
        }
        return grouped;
    }
}
