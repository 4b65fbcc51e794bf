package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.ReportCursor;
import dev.koru.protocol.wire.StoredReport;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * Iterates over the reports and gaps of a segment file that match a filter. Every replica's copy yields the same order.
 * Not thread-safe.
 */
public final class SegmentReader implements Iterator<StoredReport> {
    private final long baseEpochMillis;
    private final ReportFilter filter;
    private final Iterator<ReportStream> streams;
    private final ByteReader streamSizes;
    private final ByteReader shapes;
    private final ByteReader arrivals;
    private final ByteReader ages;
    private final ReportCursor reports;
    private final ReadingDecoder readings;
    private final Deque<StoredReport> rowReports = new ArrayDeque<>();
    private ReportStream stream = new ReportStream("", "", 0, 0, MetricNames.EMPTY);
    private boolean streamSelected;
    private long cutoffEpochMillis;
    private int remainingRowCount;
    private long expectedSequence;
    private long expectedArrivalMillis;
    private long skipCount;

    /**
     * Opens {@code file} after the first {@code skipCount} matches.
     *
     * @throws IOException if the file is corrupt or has an unknown format
     */
    public SegmentReader(byte[] file, ReportFilter filter, long skipCount) throws IOException {
        SegmentColumns stored = SegmentFormat.unwrapColumns(file);
        SegmentColumns columns = stored.hasMinArrivalEpochMillis()
                        && !filter.overlapsArrivals(
                                stored.getMinArrivalEpochMillis(), stored.getMaxArrivalEpochMillis())
                ? SegmentColumns.getDefaultInstance()
                : stored;
        this.filter = filter;
        this.skipCount = skipCount;
        baseEpochMillis = columns.getBaseEpochMillis();
        streams = ReportStream.readAll(columns).iterator();
        streamSizes = ByteReader.fromCompressed(columns.getStreamSizes());
        shapes = ByteReader.fromCompressed(columns.getShapes());
        arrivals = ByteReader.fromCompressed(columns.getArrivals());
        ages = ByteReader.fromCompressed(columns.getAges());
        byte[] fixedFields =
                columns.getReports().isEmpty() ? new byte[0] : Compression.decompress(columns.getReports());
        reports = new ReportCursor(fixedFields, 0, fixedFields.length, 0);
        readings = new ReadingDecoder(columns);
    }

    /** Two releases can encode the same rows differently, so files that differ are decoded. */
    static boolean haveSameRows(byte[] firstFile, byte[] secondFile) throws IOException {
        if (Arrays.equals(firstFile, secondFile)) {
            return true;
        }
        SegmentReader first = new SegmentReader(firstFile, ReportFilter.ALL, 0);
        SegmentReader second = new SegmentReader(secondFile, ReportFilter.ALL, 0);
        while (first.hasNext() && second.hasNext()) {
            if (!first.next().equals(second.next())) {
                return false;
            }
        }
        return first.hasNext() == second.hasNext();
    }

    @Override
    public boolean hasNext() {
        while (rowReports.isEmpty() && (remainingRowCount > 0 || streams.hasNext())) {
            if (remainingRowCount > 0) {
                readRow();
            } else {
                startStream();
            }
        }
        return !rowReports.isEmpty();
    }

    @Override
    public StoredReport next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return rowReports.removeFirst();
    }

    private void startStream() {
        stream = streams.next();
        streamSelected = filter.matchesStream(stream);
        cutoffEpochMillis = filter.getCutoffEpochMillis(stream);
        remainingRowCount = streamSizes.readInt();
        // The size of the stream's reports is of no use for skipping, because their readings are in other columns.
        streamSizes.readInt();
        expectedSequence = 0;
        expectedArrivalMillis = baseEpochMillis;
    }

    private void readRow() {
        long sequence = expectedSequence + shapes.readSignedVarint();
        long shape = shapes.readVarint();
        long arrivalMillis = expectedArrivalMillis + arrivals.readSignedVarint();
        long endMillis = arrivalMillis - ages.readVarint();
        int reportCount = BlockShape.getReportCount(shape);
        boolean isGap = BlockShape.isGap(shape);
        expectedSequence = sequence + reportCount;
        expectedArrivalMillis = arrivalMillis + SegmentEncoder.EXPECTED_ARRIVAL_GAP_MILLIS;
        remainingRowCount--;
        boolean selected = streamSelected
                && filter.matchesRow(arrivalMillis, BlockShape.isLate(shape))
                && (cutoffEpochMillis == Long.MAX_VALUE
                        || BlockShape.getMinEndMillis(shape, endMillis) < cutoffEpochMillis);
        int matchCount = !selected ? 0 : isGap ? 1 : reportCount;
        if (matchCount <= skipCount) {
            skipCount -= matchCount;
            skipReports(isGap ? 0 : reportCount);
            return;
        }
        StoredReport row = StoredReport.newBuilder()
                .setRobotName(stream.robotName())
                .setSiteName(stream.siteName())
                .setBootId(stream.bootId())
                .setModelId(stream.getModelId(filter.component()))
                .setSequence(sequence)
                .setPosted(sequence == EncodedBlock.POSTED_SEQUENCE)
                .setArrivalEpochMillis(arrivalMillis)
                .setEndEpochMillis(endMillis)
                .setLate(BlockShape.isLate(shape))
                .setGapReportCount(isGap ? reportCount : 0)
                .build();
        if (isGap) {
            rowReports.add(row);
        } else {
            expandRow(row, reportCount);
        }
        for (; skipCount > 0; skipCount--) {
            rowReports.removeFirst();
        }
    }

    private void skipReports(int reportCount) {
        for (int index = 0; index < reportCount; index++) {
            reports.advanceReport();
            if (reports.hasReading()) {
                readings.readReadings(stream.metricNames(), null);
            }
        }
    }

    /** A row has the end time of its last report, so the earlier ones are dated backwards from it. */
    private void expandRow(StoredReport row, int reportCount) {
        StoredReport.Builder[] decoded = new StoredReport.Builder[reportCount];
        Arrays.setAll(decoded, index -> readReport(row.toBuilder().setSequence(row.getSequence() + index)));
        long endMillis = row.getEndEpochMillis();
        for (int index = reportCount - 1; index >= 0; index--) {
            rowReports.addFirst(decoded[index].setEndEpochMillis(endMillis).build());
            endMillis -= decoded[index].getIntervalMillis();
        }
    }

    private StoredReport.Builder readReport(StoredReport.Builder stored) {
        HealthReport report = reports.readFixedFields();
        if (reports.hasReading()) {
            readings.readReadings(stream.metricNames(), stored);
        }
        return stored.setIntervalMillis(report.intervalMillis())
                .setWorking(report.working())
                .setStuckCount(report.stuckCount())
                .setSafetyStopCount(report.safetyStopCount())
                .setTakeoverCount(report.takeoverCount())
                .setPickFailureCount(report.pickFailureCount())
                .setPickAttemptCount(report.pickAttemptCount());
    }
}
