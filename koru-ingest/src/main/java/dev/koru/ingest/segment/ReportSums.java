package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.ByteReader;
import dev.koru.ingest.encoding.ByteWriter;
import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricTag;
import dev.koru.protocol.report.ReportCursor.FixedFields;
import dev.koru.protocol.report.ValueCodec;
import dev.koru.protocol.wire.MetricTotal;
import dev.koru.protocol.wire.ReportCounts;
import java.util.Map;

/** The sums over reports that have one list of metric names. Not thread-safe. */
final class ReportSums implements ReadingDecoder.Consumer {
    private static final int REPORTS = 0;
    private static final int LATE_REPORTS = 1;
    private static final int WORKING_MILLIS = 2;
    private static final int STUCK_EVENTS = 3;
    private static final int SAFETY_STOPS = 4;
    private static final int TAKEOVERS = 5;
    private static final int PICK_FAILURES = 6;
    private static final int PICK_ATTEMPTS = 7;
    private static final int COUNT_FIELDS = 8;

    private final MetricNames names;
    private final long[] counts = new long[COUNT_FIELDS];

    /** These three have a name's counter at twice its index, followed by its measured values. */
    private final long[] readingCounts;

    private final double[] readingSums;
    private final long[] lastArrivalMillis;

    private long minEndMillis = Long.MAX_VALUE;
    private long maxEndMillis = Long.MIN_VALUE;

    /** That of the report whose readings are being added. */
    private long arrivalMillis;

    /** Selects the sums that a report belongs to. */
    @FunctionalInterface
    interface Selector {
        Selection selectSums(ReportStream stream, long endMillis, boolean late);
    }

    /** The sums also take the stream's other reports with the same late flag that ended in this half-open interval. */
    record Selection(ReportSums sums, long fromMillis, long toMillis) {}

    ReportSums(MetricNames names) {
        this.names = names;
        readingCounts = new long[2 * names.names().size()];
        readingSums = new double[readingCounts.length];
        lastArrivalMillis = new long[readingCounts.length];
    }

    /** Adds each remaining report of {@code cursor} to the sums that {@code selector} returns. */
    @SuppressWarnings("ReferenceEquality") // A cursor has one instance for each stream.
    static void addReports(RowCursor cursor, Selector selector) {
        Selection selection = null;
        ReportStream stream = null;
        boolean late = false;
        while (cursor.advanceItem()) {
            if (!cursor.isGap()) {
                long endMillis = cursor.getEndMillis();
                if (selection == null
                        || stream != cursor.getStream()
                        || late != cursor.isLate()
                        || endMillis < selection.fromMillis()
                        || endMillis >= selection.toMillis()) {
                    stream = cursor.getStream();
                    late = cursor.isLate();
                    selection = selector.selectSums(stream, endMillis, late);
                }
                selection.sums().addReport(cursor);
            }
        }
    }

    /** The inverse of {@link #writeTo}. */
    static ReportSums readFrom(ByteReader input, MetricNames names, long baseMillis) {
        ReportSums sums = new ReportSums(names);
        sums.minEndMillis = baseMillis + input.readSignedVarint();
        sums.maxEndMillis = sums.minEndMillis + input.readVarint();
        for (int index = 0; index < COUNT_FIELDS; index++) {
            sums.counts[index] = input.readVarint();
        }
        for (int index = 0; index < sums.readingCounts.length; index++) {
            sums.readingCounts[index] = input.readVarint();
            if (sums.readingCounts[index] > 0) {
                sums.readingSums[index] = Double.longBitsToDouble(Long.reverseBytes(input.readVarint()));
                sums.lastArrivalMillis[index] = sums.maxEndMillis + input.readSignedVarint();
            }
        }
        return sums;
    }

    /** Times near {@code baseMillis} take the fewest bytes. So do sums that are integers, whose last bytes are 0. */
    void writeTo(ByteWriter output, long baseMillis) {
        output.writeSignedVarint(minEndMillis - baseMillis);
        output.writeVarint(maxEndMillis - minEndMillis);
        for (long count : counts) {
            output.writeVarint(count);
        }
        for (int index = 0; index < readingCounts.length; index++) {
            output.writeVarint(readingCounts[index]);
            if (readingCounts[index] > 0) {
                output.writeVarint(Long.reverseBytes(Double.doubleToRawLongBits(readingSums[index])));
                output.writeSignedVarint(lastArrivalMillis[index] - maxEndMillis);
            }
        }
    }

    long getMinEndMillis() {
        return minEndMillis;
    }

    long getMaxEndMillis() {
        return maxEndMillis;
    }

    @Override
    public void acceptReading(int tag, int code, int zeroMask) {
        int counterIndex = 2 * MetricTag.getNameIndex(tag);
        if (MetricTag.isCounter(tag)) {
            addReadings(counterIndex, 1, code, arrivalMillis);
        } else {
            addReadings(counterIndex + 1, 1, ValueCodec.decodeValue(code), arrivalMillis);
        }
        for (int mask = zeroMask; mask != 0; mask &= mask - 1) {
            addReadings(counterIndex + 2 * (1 + Integer.numberOfTrailingZeros(mask)), 1, 0, arrivalMillis);
        }
    }

    /** {@code other} must have the same names. */
    void addSums(ReportSums other) {
        for (int index = 0; index < COUNT_FIELDS; index++) {
            counts[index] += other.counts[index];
        }
        for (int index = 0; index < readingCounts.length; index++) {
            addReadings(index, other.readingCounts[index], other.readingSums[index], other.lastArrivalMillis[index]);
        }
        minEndMillis = Math.min(minEndMillis, other.minEndMillis);
        maxEndMillis = Math.max(maxEndMillis, other.maxEndMillis);
    }

    void addTo(ReportCounts.Builder totals, Map<MetricKey, MetricTotal.Builder> metrics) {
        totals.setReportCount(totals.getReportCount() + counts[REPORTS])
                .setLateReportCount(totals.getLateReportCount() + counts[LATE_REPORTS])
                .setWorkingMillis(totals.getWorkingMillis() + counts[WORKING_MILLIS])
                .setStuckCount(totals.getStuckCount() + counts[STUCK_EVENTS])
                .setSafetyStopCount(totals.getSafetyStopCount() + counts[SAFETY_STOPS])
                .setTakeoverCount(totals.getTakeoverCount() + counts[TAKEOVERS])
                .setPickFailureCount(totals.getPickFailureCount() + counts[PICK_FAILURES])
                .setPickAttemptCount(totals.getPickAttemptCount() + counts[PICK_ATTEMPTS]);
        for (int index = 0; index < readingCounts.length; index++) {
            if (readingCounts[index] > 0) {
                MetricTotal.Builder total = metrics.computeIfAbsent(
                        new MetricKey(names.names().get(index / 2), index % 2 == 0),
                        key -> MetricTotal.newBuilder().setName(key.name()).setCounter(key.isCounter()));
                total.setReadingCount(total.getReadingCount() + readingCounts[index])
                        .setSum(total.getSum() + readingSums[index])
                        .setLastArrivalEpochMillis(
                                Math.max(total.getLastArrivalEpochMillis(), lastArrivalMillis[index]));
            }
        }
    }

    private void addReport(RowCursor cursor) {
        FixedFields report = cursor.getReport();
        counts[REPORTS] += cursor.isPosted() ? 0 : 1;
        counts[LATE_REPORTS] += cursor.isLate() ? 1 : 0;
        counts[WORKING_MILLIS] += report.working ? report.intervalMillis : 0;
        counts[STUCK_EVENTS] += report.stuckCount;
        counts[SAFETY_STOPS] += report.safetyStopCount;
        counts[TAKEOVERS] += report.takeoverCount;
        counts[PICK_FAILURES] += report.pickFailureCount;
        counts[PICK_ATTEMPTS] += report.pickAttemptCount;
        minEndMillis = Math.min(minEndMillis, cursor.getEndMillis());
        maxEndMillis = Math.max(maxEndMillis, cursor.getEndMillis());
        arrivalMillis = cursor.getArrivalMillis();
        cursor.readReadings(this);
    }

    private void addReadings(int index, long count, double sum, long lastMillis) {
        readingCounts[index] += count;
        readingSums[index] += sum;
        lastArrivalMillis[index] = Math.max(lastArrivalMillis[index], lastMillis);
    }
}
