package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.encoding.ByteWriter;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.ingest.proto.SegmentRows;
import dev.koru.protocol.report.MetricNames;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Arrays;

/**
 * Turns the rows of an {@link OpenSegment} into a segment file. It groups the rows by stream, in robot id order, and
 * splits them into columns of varints. A row's sequence number and arrival time are stored as the difference from a
 * prediction by the previous row of its stream.
 */
public final class SegmentEncoder {
    /** Agents send one frame per second. */
    static final long EXPECTED_ARRIVAL_GAP_MILLIS = 1000;

    private static final int ROW_HEADER_BYTES = 2 * Integer.BYTES;

    private final ByteWriter streamSizes;
    private final ByteWriter shapes;
    private final ByteWriter arrivals;
    private final ByteWriter ages;
    private final ByteWriter reports;
    private final ByteWriter streamNameNumbers = new ByteWriter(0);
    private final ReadingEncoder readings;

    private SegmentEncoder(SegmentRows source) {
        readings = new ReadingEncoder(MetricNames.parseTable(source.getMetricNamesList()));
        int columnBytes = 3 * source.getRowCount();
        streamSizes = new ByteWriter(3 * source.getStreamCount());
        shapes = new ByteWriter(columnBytes);
        arrivals = new ByteWriter(columnBytes);
        ages = new ByteWriter(columnBytes);
        reports = new ByteWriter(source.getRows().size() - ROW_HEADER_BYTES * source.getRowCount());
    }

    public static byte[] encodeSegment(SegmentRows source) {
        SegmentEncoder encoder = new SegmentEncoder(source);
        ByteBuffer rows = source.getRows().asReadOnlyByteBuffer().slice();
        int[] streamOffsets = computeStreamOffsets(rows, source.getStreamCount());
        byte[] groupedRows = groupRows(rows, streamOffsets.clone());
        IntBuffer nameNumbers =
                source.getStreamNameNumbers().asReadOnlyByteBuffer().asIntBuffer();
        IntBuffer componentNumbers =
                source.getStreamComponentNumbers().asReadOnlyByteBuffer().asIntBuffer();
        ByteWriter sortedComponentNumbers = new ByteWriter(0);
        IntBuffer keys = source.getStreamKeys().asReadOnlyByteBuffer().asIntBuffer();
        byte[] streams = source.getStreams().toByteArray();
        ByteWriter sortedStreams = new ByteWriter(streams.length);
        for (long key : sortStreams(keys)) {
            int index = (int) key;
            if (streamOffsets[index] == streamOffsets[index + 1]) {
                continue;
            }
            int startOffset = index == 0 ? 0 : keys.get(2 * index - 1);
            sortedStreams.writeBytes(streams, startOffset, keys.get(2 * index + 1) - startOffset);
            encoder.encodeStream(groupedRows, streamOffsets[index], streamOffsets[index + 1], nameNumbers.get(index));
            if (source.getComponentModelsCount() > 0) {
                sortedComponentNumbers.writeVarint(componentNumbers.get(index));
            }
        }
        SegmentColumns.Builder columns = SegmentColumns.newBuilder();
        if (source.getComponentModelsCount() > 0) {
            columns.addAllComponentModels(source.getComponentModelsList())
                    .setStreamComponentNumbers(sortedComponentNumbers.compressContent());
        }
        encoder.readings.writeTo(columns);
        return SegmentFormat.wrapColumns(columns.addAllMetricNames(source.getMetricNamesList())
                .setStreamNameNumbers(encoder.streamNameNumbers.compressContent())
                .setBaseEpochMillis(source.getBaseEpochMillis())
                .setMinArrivalEpochMillis(source.getMinArrivalEpochMillis())
                .setMaxArrivalEpochMillis(source.getMaxArrivalEpochMillis())
                .setStreams(sortedStreams.compressContent())
                .setStreamSizes(encoder.streamSizes.compressContent())
                .setShapes(encoder.shapes.compressContent())
                .setArrivals(encoder.arrivals.compressContent())
                .setAges(encoder.ages.compressContent())
                .setReports(encoder.reports.compressContent())
                .build());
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

    private void encodeStream(byte[] groupedRows, int startOffset, int endOffset, int namesNumber) {
        ByteReader rows = new ByteReader(groupedRows);
        rows.setPosition(startOffset);
        int reportsOffset = reports.getSize();
        int rowCount = 0;
        long expectedSequence = 0;
        long expectedArrival = 0;
        while (rows.getPosition() < endOffset) {
            int rowEndOffset = rows.readFixedInt() + rows.getPosition();
            long sequence = rows.readVarint();
            long shape = rows.readVarint();
            long arrival = rows.readSignedVarint();
            shapes.writeSignedVarint(sequence - expectedSequence);
            shapes.writeVarint(shape);
            arrivals.writeSignedVarint(arrival - expectedArrival);
            ages.writeVarint(rows.readVarint());
            readings.splitReports(groupedRows, rows.getPosition(), rowEndOffset, namesNumber, reports);
            rows.setPosition(rowEndOffset);
            expectedSequence = sequence + BlockShape.getReportCount(shape);
            expectedArrival = arrival + EXPECTED_ARRIVAL_GAP_MILLIS;
            rowCount++;
        }
        streamNameNumbers.writeVarint(namesNumber);
        streamSizes.writeVarint(rowCount);
        streamSizes.writeVarint(reports.getSize() - reportsOffset);
    }
}
