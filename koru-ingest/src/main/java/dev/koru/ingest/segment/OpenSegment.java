package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteWriter;
import dev.koru.ingest.proto.ComponentModelIds;
import dev.koru.ingest.proto.SegmentRows;
import dev.koru.protocol.report.MetricNames;

/**
 * The blocks that were stored since the last seal. They are durable through the log and its snapshots. Not thread-safe.
 *
 * <p>A row is the stream index and the size of the rest as 32-bit integers, the varints first sequence, shape, arrival
 * offset and age, and the encoded reports. The stream table can be inherited, so a stream can have no rows.
 */
public final class OpenSegment {
    private final StreamTable streams;
    private final ByteWriter rows;
    private int rowCount;
    private long reportCount;
    private long baseEpochMillis;
    private long minArrivalEpochMillis = Long.MAX_VALUE;
    private long maxArrivalEpochMillis = Long.MIN_VALUE;

    public OpenSegment() {
        this(new StreamTable(1), 0);
    }

    private OpenSegment(StreamTable streams, int expectedBytes) {
        this.streams = streams;
        rows = new ByteWriter(expectedBytes);
    }

    public static OpenSegment fromRows(SegmentRows captured) {
        OpenSegment segment = new OpenSegment(StreamTable.fromRows(captured), 0);
        segment.rows.writeBytes(captured.getRows());
        segment.rowCount = captured.getRowCount();
        segment.reportCount = captured.getReportCount();
        segment.baseEpochMillis = captured.getBaseEpochMillis();
        segment.minArrivalEpochMillis = captured.getMinArrivalEpochMillis();
        segment.maxArrivalEpochMillis = captured.getMaxArrivalEpochMillis();
        return segment;
    }

    /** Returns an empty successor. With {@code keepsStreams} it inherits the stream table, unless that is too large. */
    public OpenSegment createSuccessor(boolean keepsStreams) {
        return keepsStreams && streams.getSizeBytes() <= rows.getSize() / 2
                ? new OpenSegment(streams, getSizeBytes())
                : new OpenSegment(streams.createSuccessor(), 0);
    }

    /** Streams are numbered from 1 across all segments. Returns the number of the stream at index 0. */
    public long getFirstStreamNumber() {
        return streams.getFirstStreamNumber();
    }

    public boolean hasRows() {
        return rowCount > 0;
    }

    /** Returns the index of the new stream. The file orders streams by {@code robotId}, so that their names compress. */
    public int addStream(int robotId, ReportStream stream) {
        return streams.addStream(robotId, stream);
    }

    /** Returns a number that identifies {@code names} among the streams of this segment. */
    public int getNamesNumber(MetricNames names) {
        return streams.getNamesNumber(names.encoded());
    }

    /** Likewise for the models of a robot's other components. */
    public int getComponentsNumber(ComponentModelIds models) {
        return streams.getComponentsNumber(models);
    }

    public void appendBlock(int streamIndex, EncodedBlock block, long arrivalEpochMillis, boolean late) {
        if (rowCount++ == 0) {
            baseEpochMillis = arrivalEpochMillis;
        }
        minArrivalEpochMillis = Math.min(minArrivalEpochMillis, arrivalEpochMillis);
        maxArrivalEpochMillis = Math.max(maxArrivalEpochMillis, arrivalEpochMillis);
        reportCount += block.isGap() || block.firstSequence() == EncodedBlock.POSTED_SEQUENCE ? 0 : block.reportCount();
        rows.writeFixedInt(streamIndex);
        rows.writeFixedInt(0);
        int startOffset = rows.getSize();
        rows.writeVarint(block.firstSequence());
        rows.writeVarint(BlockShape.packShape(block.reportCount(), late, block.isGap()));
        rows.writeSignedVarint(arrivalEpochMillis - baseEpochMillis);
        rows.writeVarint(block.ageMillis());
        rows.writeBytes(block.bytes(), block.offset(), block.sizeBytes());
        rows.setFixedInt(startOffset - Integer.BYTES, rows.getSize() - startOffset);
    }

    /** Readings double the size of a row. A segment with them is twice as large, so a stream has as many rows to share its cost. */
    public boolean isFull(int thresholdBytes) {
        return getSizeBytes() >= (streams.hasMetricNames() ? 2L : 1L) * thresholdBytes;
    }

    private int getSizeBytes() {
        return streams.getSizeBytes() + rows.getSize();
    }

    /** Returns the current content in constant time. */
    public SegmentRows captureRows() {
        return streams.captureStreams()
                .setRows(rows.toByteString())
                .setRowCount(rowCount)
                .setReportCount(reportCount)
                .setBaseEpochMillis(baseEpochMillis)
                .setMinArrivalEpochMillis(minArrivalEpochMillis)
                .setMaxArrivalEpochMillis(maxArrivalEpochMillis)
                .build();
    }
}
