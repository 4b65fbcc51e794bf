package dev.koru.ingest.segment;

import com.google.protobuf.ByteString;
import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportCursor;
import dev.koru.protocol.wire.StoredReport;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Predicate;

/** Iterates over the reports and gaps of a segment file. Every replica's copy yields the same order. Not thread-safe. */
public final class SegmentReader implements Iterator<StoredReport> {
    private final long baseEpochMillis;
    private final Predicate<ReportStream> streamFilter;
    private final Iterator<ReportStream> streams;
    private final ByteReader streamSizes;
    private final ByteReader shapes;
    private final ByteReader arrivals;
    private final ByteReader ages;
    private final ByteReader reports;
    private final Deque<StoredReport> rowReports = new ArrayDeque<>();
    private StoredReport streamTemplate = StoredReport.getDefaultInstance();
    private ReportCursor streamReports = new ReportCursor(ByteString.EMPTY);
    private boolean streamSelected;
    private int remainingRowCount;
    private long expectedSequence;
    private long expectedArrivalMillis;

    /**
     * Opens {@code file} and skips the streams that {@code streamFilter} rejects.
     *
     * @throws IOException if the file is corrupt or has an unknown format
     */
    public SegmentReader(byte[] file, Predicate<ReportStream> streamFilter) throws IOException {
        SegmentColumns columns = SegmentFormat.unwrapColumns(file);
        this.streamFilter = streamFilter;
        baseEpochMillis = columns.getBaseEpochMillis();
        streams = ReportStream.readAll(Compression.decompress(columns.getStreams()))
                .iterator();
        streamSizes = openColumn(columns.getStreamSizes());
        shapes = openColumn(columns.getShapes());
        arrivals = openColumn(columns.getArrivals());
        ages = openColumn(columns.getAges());
        reports = openColumn(columns.getReports());
    }

    @Override
    public boolean hasNext() {
        while (rowReports.isEmpty() && (remainingRowCount > 0 || streams.hasNext())) {
            if (remainingRowCount > 0) {
                readRow();
            } else {
                startStream(streams.next());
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

    private void startStream(ReportStream stream) {
        streamSelected = streamFilter.test(stream);
        streamTemplate = StoredReport.newBuilder()
                .setRobotName(stream.robotName())
                .setSiteName(stream.siteName())
                .setBootId(stream.bootId())
                .setModelId(stream.modelId())
                .build();
        remainingRowCount = streamSizes.readInt();
        streamReports = new ReportCursor(reports.readBytes(streamSizes.readInt()));
        expectedSequence = 0;
        expectedArrivalMillis = baseEpochMillis;
    }

    private void readRow() {
        long sequence = expectedSequence + shapes.readSignedVarint();
        long shape = shapes.readVarint();
        long arrivalMillis = expectedArrivalMillis + arrivals.readSignedVarint();
        long endMillis = arrivalMillis - ages.readVarint();
        int reportCount = BlockShape.getReportCount(shape);
        expectedSequence = sequence + reportCount;
        expectedArrivalMillis = arrivalMillis + SegmentEncoder.EXPECTED_ARRIVAL_GAP_MILLIS;
        remainingRowCount--;
        if (!streamSelected) {
            return;
        }
        StoredReport.Builder row = streamTemplate.toBuilder()
                .setSequence(sequence)
                .setArrivalEpochMillis(arrivalMillis)
                .setEndEpochMillis(endMillis)
                .setLate(BlockShape.isLate(shape));
        if (BlockShape.isGap(shape)) {
            rowReports.add(row.setGapReportCount(reportCount).build());
        } else {
            expandRow(row, reportCount);
        }
    }

    /** A row has the end time of its last report, so the earlier ones are dated backwards from it. */
    private void expandRow(StoredReport.Builder row, int reportCount) {
        HealthReport[] decoded = new HealthReport[reportCount];
        for (int index = 0; index < reportCount; index++) {
            decoded[index] = streamReports.readReport();
        }
        long firstSequence = row.getSequence();
        for (int index = reportCount - 1; index >= 0; index--) {
            HealthReport report = decoded[index];
            rowReports.addFirst(row.setSequence(firstSequence + index)
                    .setIntervalMillis(report.intervalMillis())
                    .setWorking(report.working())
                    .setStuckCount(report.stuckCount())
                    .setSafetyStopCount(report.safetyStopCount())
                    .setTakeoverCount(report.takeoverCount())
                    .setPickFailureCount(report.pickFailureCount())
                    .setPickAttemptCount(report.pickAttemptCount())
                    .build());
            row.setEndEpochMillis(row.getEndEpochMillis() - report.intervalMillis());
        }
    }

    private static ByteReader openColumn(ByteString column) {
        return new ByteReader(Compression.decompress(column));
    }
}
