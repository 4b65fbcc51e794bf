package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.encoding.ByteWriter;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.ingest.proto.SegmentDirectory;
import dev.koru.ingest.proto.SegmentRows;
import dev.koru.protocol.report.MetricNames;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Splits the rows of consecutive streams into columns of varints. A row's sequence number and arrival time are stored as the
 * difference from a prediction by the previous row of its stream. Not thread-safe.
 */
final class ChunkEncoder {
    private final SegmentRows source;
    private final ByteWriter streams = new ByteWriter(0);
    private final ByteWriter streamSizes = new ByteWriter(0);
    private final ByteWriter nameNumbers = new ByteWriter(0);
    private final ByteWriter componentNumbers = new ByteWriter(0);
    private final ByteWriter shapes;
    private final ByteWriter arrivals;
    private final ByteWriter ages;
    private final ByteWriter reports;
    private final ReadingEncoder readings;
    private final LongStream.Builder keys = LongStream.builder();
    private long minEndEpochMillis = Long.MAX_VALUE;
    private int rowBytes;

    ChunkEncoder(SegmentRows source, List<MetricNames> nameLists, int expectedRowBytes) {
        this.source = source;
        readings = new ReadingEncoder(nameLists);
        shapes = new ByteWriter(expectedRowBytes / 4);
        arrivals = new ByteWriter(expectedRowBytes / 4);
        ages = new ByteWriter(expectedRowBytes / 4);
        reports = new ByteWriter(expectedRowBytes / 2);
    }

    /** Returns the size of the rows that were added. */
    int getRowBytes() {
        return rowBytes;
    }

    /** {@code stream} is a result of {@link ReportStream#writeTo}. Its rows follow with {@link #addRows}. */
    void addStream(byte[] stream, int componentsNumber) {
        streams.writeBytes(stream, 0, stream.length);
        componentNumbers.writeVarint(componentsNumber);
        ReportStream.listKeys(new ByteReader(stream), keys);
        if (componentsNumber > 0) {
            source.getComponentModels(componentsNumber - 1).getModelIdsList().forEach(keys::add);
        }
    }

    void addRows(byte[] groupedRows, int startOffset, int endOffset, int namesNumber) {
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
            long age = rows.readVarint();
            shapes.writeSignedVarint(sequence - expectedSequence);
            shapes.writeVarint(shape);
            arrivals.writeSignedVarint(arrival - expectedArrival);
            ages.writeVarint(age);
            readings.splitReports(groupedRows, rows.getPosition(), rowEndOffset, namesNumber, reports);
            rows.setPosition(rowEndOffset);
            minEndEpochMillis = Math.min(
                    minEndEpochMillis, BlockShape.getMinEndMillis(shape, source.getBaseEpochMillis() + arrival - age));
            expectedSequence = sequence + BlockShape.getReportCount(shape);
            expectedArrival = arrival + SegmentEncoder.EXPECTED_ARRIVAL_GAP_MILLIS;
            rowCount++;
        }
        nameNumbers.writeVarint(namesNumber);
        streamSizes.writeVarint(rowCount);
        streamSizes.writeVarint(reports.getSize() - reportsOffset);
        rowBytes += endOffset - startOffset;
    }

    SegmentColumns buildColumns() {
        SegmentColumns.Builder columns = SegmentColumns.newBuilder();
        if (source.getComponentModelsCount() > 0) {
            columns.setStreamComponentNumbers(componentNumbers.compressContent());
        }
        readings.writeTo(columns);
        return columns.setStreamNameNumbers(nameNumbers.compressContent())
                .setStreams(streams.compressContent())
                .setStreamSizes(streamSizes.compressContent())
                .setShapes(shapes.compressContent())
                .setArrivals(arrivals.compressContent())
                .setAges(ages.compressContent())
                .setReports(reports.compressContent())
                .build();
    }

    /** Call it once. The entry lacks the chunk's position and checksum. */
    SegmentDirectory.Chunk.Builder buildEntry() {
        return SegmentDirectory.Chunk.newBuilder()
                .setKeyFilter(KeyFilter.createFilter(keys.build().distinct().toArray()))
                .setMinEndEpochMillis(minEndEpochMillis);
    }
}
