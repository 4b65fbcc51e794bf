package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.ReportCursor;
import dev.koru.protocol.report.ReportCursor.FixedFields;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/**
 * Decodes the reports and gaps of a segment that match a filter, without allocating a message for each. Every replica's copy
 * yields the same order, in any format version. Not thread-safe.
 */
final class RowCursor {
    private final SegmentColumns shared;
    private final List<MetricNames> nameLists;
    private final ReportFilter filter;
    private final Iterator<SegmentColumns> chunks;
    private long skipCount;

    private Iterator<ReportStream> streams = Collections.emptyIterator();
    private Columns columns = new Columns(SegmentColumns.getDefaultInstance());

    private ReportStream stream = new ReportStream("", "", 0, 0, MetricNames.EMPTY);
    private ReadingDecoder.Stream readings = columns.readings.openStream(MetricNames.EMPTY);
    private boolean streamSelected;
    private long cutoffEpochMillis;
    private int remainingRowCount;

    private long firstSequence;
    private long shape;
    private long arrivalMillis;
    private long lastEndMillis;

    /** The fixed fields of the current row's reports. */
    private FixedFields[] reports = {};

    private int itemCount;
    private int itemIndex = -1;
    private long endMillis;
    private boolean hasUnreadReadings;

    private static final class Columns {
        final ByteReader streamSizes;
        final ByteReader shapes;
        final ByteReader arrivals;
        final ByteReader ages;
        final ReportCursor reports;
        final ReadingDecoder readings;

        Columns(SegmentColumns chunk) {
            streamSizes = ByteReader.fromCompressed(chunk.getStreamSizes());
            shapes = ByteReader.fromCompressed(chunk.getShapes());
            arrivals = ByteReader.fromCompressed(chunk.getArrivals());
            ages = ByteReader.fromCompressed(chunk.getAges());
            byte[] fields = chunk.getReports().isEmpty() ? new byte[0] : Compression.decompress(chunk.getReports());
            reports = new ReportCursor(fields, 0, fields.length, 0);
            readings = new ReadingDecoder(chunk);
        }
    }

    /** Starts before the match that follows the first {@code skipCount}. A gap is one match. */
    RowCursor(SegmentContent content, ReportFilter filter, long skipCount) {
        shared = content.shared();
        nameLists = MetricNames.parseTable(shared.getMetricNamesList());
        chunks = content.chunks().iterator();
        this.filter = filter;
        this.skipCount = skipCount;
    }

    /** Moves to the next match. Returns false if there is none. */
    boolean advanceItem() {
        while (true) {
            readReadings(ReadingDecoder.Consumer.DISCARD);
            if (itemIndex + 1 == itemCount && !advanceRow()) {
                return false;
            }
            itemIndex++;
            if (!isGap()) {
                hasUnreadReadings = reports[itemIndex].hasReading;
                endMillis += reports[itemIndex].intervalMillis;
            }
            if (skipCount == 0) {
                return true;
            }
            skipCount--;
        }
    }

    ReportStream getStream() {
        return stream;
    }

    long getSequence() {
        return firstSequence + itemIndex;
    }

    long getArrivalMillis() {
        return arrivalMillis;
    }

    long getEndMillis() {
        return endMillis;
    }

    boolean isPosted() {
        return firstSequence == EncodedBlock.POSTED_SEQUENCE;
    }

    boolean isLate() {
        return BlockShape.isLate(shape);
    }

    boolean isGap() {
        return BlockShape.isGap(shape);
    }

    int getGapReportCount() {
        return isGap() ? BlockShape.getReportCount(shape) : 0;
    }

    /** Returns the current report without its readings. It must not be a gap. The next row overwrites the result. */
    FixedFields getReport() {
        return reports[itemIndex];
    }

    /** Passes the current report's readings to {@code consumer}, unless an earlier call has. */
    void readReadings(ReadingDecoder.Consumer consumer) {
        if (hasUnreadReadings) {
            hasUnreadReadings = false;
            readings.readReadings(consumer);
        }
    }

    /** Moves to the next matching row, and decodes its fixed fields. */
    private boolean advanceRow() {
        while (true) {
            while (remainingRowCount == 0) {
                if (!advanceStream()) {
                    return false;
                }
            }
            readRowHeader();
            int reportCount = isGap() ? 0 : BlockShape.getReportCount(shape);
            if (isRowSelected() && (isGap() || reportCount > 0)) {
                decodeReports(reportCount);
                return true;
            }
            for (int index = 0; index < reportCount; index++) {
                columns.reports.advanceReport();
                if (columns.reports.hasReading()) {
                    readings.readReadings(ReadingDecoder.Consumer.DISCARD);
                }
            }
        }
    }

    private void readRowHeader() {
        firstSequence += BlockShape.getReportCount(shape) + columns.shapes.readSignedVarint();
        shape = columns.shapes.readVarint();
        arrivalMillis += SegmentEncoder.EXPECTED_ARRIVAL_GAP_MILLIS + columns.arrivals.readSignedVarint();
        lastEndMillis = arrivalMillis - columns.ages.readVarint();
        remainingRowCount--;
    }

    private boolean isRowSelected() {
        return streamSelected
                && filter.matchesRow(arrivalMillis, isLate())
                && (cutoffEpochMillis == Long.MAX_VALUE
                        || BlockShape.getMinEndMillis(shape, lastEndMillis) < cutoffEpochMillis);
    }

    /** A row has the end time of its last report, so the earlier ones are dated backwards from it. */
    private void decodeReports(int reportCount) {
        if (reportCount > reports.length) {
            reports = new FixedFields[reportCount];
            Arrays.setAll(reports, index -> new FixedFields());
        }
        endMillis = lastEndMillis;
        for (int index = 0; index < reportCount; index++) {
            columns.reports.advanceReport();
            columns.reports.copyFixedFields(reports[index]);
            endMillis -= reports[index].intervalMillis;
        }
        itemCount = Math.max(1, reportCount);
        itemIndex = -1;
    }

    private boolean advanceStream() {
        while (!streams.hasNext()) {
            if (!chunks.hasNext()) {
                return false;
            }
            openChunk(chunks.next());
        }
        stream = streams.next();
        streamSelected = filter.matchesStream(stream);
        cutoffEpochMillis = filter.getCutoffEpochMillis(stream);
        readings = columns.readings.openStream(stream.metricNames());
        remainingRowCount = columns.streamSizes.readInt();
        // The size of the stream's reports is of no use for skipping, because their readings are in other columns.
        columns.streamSizes.readInt();
        firstSequence = 0;
        shape = 0;
        arrivalMillis = shared.getBaseEpochMillis() - SegmentEncoder.EXPECTED_ARRIVAL_GAP_MILLIS;
        return true;
    }

    /** Decodes nothing after the last matching stream. */
    private void openChunk(SegmentColumns chunk) {
        List<ReportStream> all = ReportStream.readAll(chunk, nameLists, shared.getComponentModelsList());
        int count = all.size();
        while (count > 0 && !filter.matchesStream(all.get(count - 1))) {
            count--;
        }
        streams = all.subList(0, count).iterator();
        if (count > 0) {
            columns = new Columns(chunk);
        }
    }
}
