package dev.koru.ingest.segment;

import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.report.ReportCursor.FixedFields;
import dev.koru.protocol.wire.StoredReport;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * Iterates over the reports and gaps of a segment file that match a filter. Every replica's copy yields the same order.
 * Not thread-safe.
 */
public final class SegmentReader implements Iterator<StoredReport> {
    private final RowCursor cursor;
    private final String component;
    private boolean hasItem;

    /**
     * Opens {@code file} after the first {@code skipCount} matches.
     *
     * @throws IOException if the file is corrupt or has an unknown format
     */
    public SegmentReader(byte[] file, ReportFilter filter, long skipCount) throws IOException {
        this(SegmentFormat.parseFile(file, filter), filter, skipCount);
    }

    SegmentReader(SegmentContent content, ReportFilter filter, long skipCount) {
        cursor = new RowCursor(content, filter, skipCount);
        component = filter.component();
        hasItem = cursor.advanceItem();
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
        return hasItem;
    }

    @Override
    public StoredReport next() {
        if (!hasItem) {
            throw new NoSuchElementException();
        }
        ReportStream stream = cursor.getStream();
        StoredReport.Builder stored = StoredReport.newBuilder()
                .setRobotName(stream.robotName())
                .setSiteName(stream.siteName())
                .setBootId(stream.bootId())
                .setModelId(stream.getModelId(component))
                .setSequence(cursor.getSequence())
                .setPosted(cursor.isPosted())
                .setArrivalEpochMillis(cursor.getArrivalMillis())
                .setEndEpochMillis(cursor.getEndMillis())
                .setLate(cursor.isLate())
                .setGapReportCount(cursor.getGapReportCount());
        if (!cursor.isGap()) {
            addReport(stored);
        }
        hasItem = cursor.advanceItem();
        return stored.build();
    }

    private void addReport(StoredReport.Builder stored) {
        FixedFields report = cursor.getReport();
        stored.setIntervalMillis(report.intervalMillis)
                .setWorking(report.working)
                .setStuckCount(report.stuckCount)
                .setSafetyStopCount(report.safetyStopCount)
                .setTakeoverCount(report.takeoverCount)
                .setPickFailureCount(report.pickFailureCount)
                .setPickAttemptCount(report.pickAttemptCount);
        cursor.readReadings((tag, code, zeroMask) -> ReportCodec.decodeReadings(
                cursor.getStream().metricNames(),
                tag,
                code,
                zeroMask,
                reading -> stored.addReadings(StoredReport.Reading.newBuilder()
                        .setName(reading.name())
                        .setCounter(reading.isCounter())
                        .setValue(reading.value()))));
    }
}
