package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes the format of {@link ReportCodec}. Malformed input and values out of range throw
 * {@link IllegalArgumentException}. Not thread-safe.
 */
public final class ReportCursor {
    // The fixed fields of the current report.
    int intervalMillis;
    boolean working;
    int stuckCount;
    int safetyStopCount;
    int takeoverCount;
    int pickFailureCount;
    int pickAttemptCount;

    private final FieldReader fields;
    private boolean hasReading;
    private boolean isCounter;
    private int readingCode;
    private int zeroMask;

    /** A reusable copy of a report without its readings, for loops that cannot afford a {@link HealthReport}. */
    public static final class FixedFields {
        public int intervalMillis;
        public boolean working;
        public int stuckCount;
        public int safetyStopCount;
        public int takeoverCount;
        public int pickFailureCount;
        public int pickAttemptCount;
        public boolean hasReading;
    }

    public ReportCursor(ByteString bytes) {
        this(bytes.toByteArray(), 0, bytes.size(), MetricNames.MAX_COUNT);
    }

    /** {@code nameCount} is the size of the {@link MetricNames} to which the reports refer. */
    public ReportCursor(byte[] bytes, int offset, int sizeBytes, int nameCount) {
        fields = new FieldReader(bytes, offset, sizeBytes, nameCount);
    }

    public int getOffset() {
        return fields.getOffset();
    }

    public boolean hasRemaining() {
        return fields.hasRemaining();
    }

    /** Returns the next report without its readings, and skips those. */
    public HealthReport readReport() {
        HealthReport report = readFixedFields();
        skipReadings();
        return report;
    }

    public HealthReport readReport(MetricNames names) {
        HealthReport report = readFixedFields();
        List<MetricReading> readings = new ArrayList<>();
        while (hasReading) {
            int tag = readReading();
            ReportCodec.decodeReadings(names, tag, readingCode, zeroMask, readings::add);
        }
        return report.withReadings(readings);
    }

    /** Returns the next report without its readings. Call {@link #readReading} next, while {@link #hasReading}. */
    public HealthReport readFixedFields() {
        advanceReport();
        return new HealthReport(
                intervalMillis,
                working,
                stuckCount,
                safetyStopCount,
                takeoverCount,
                pickFailureCount,
                pickAttemptCount);
    }

    /** Skips the next report, and returns its interval. */
    public int readIntervalMillis() {
        advanceReport();
        skipReadings();
        return intervalMillis;
    }

    /** Like {@link #readFixedFields}, but allocates nothing. */
    public void advanceReport() {
        int flags = fields.readByte();
        hasReading = (flags & ReportCodec.READINGS_FLAG) != 0;
        working = (flags & 1) != 0;
        intervalMillis = (flags & 2) == 0
                ? ReportCodec.DEFAULT_INTERVAL_MILLIS
                : fields.readVarint("interval_millis", RobotLimits.MAX_INTERVAL_MILLIS);
        stuckCount = (flags & 4) == 0 ? 0 : readCount("stuck_count");
        safetyStopCount = (flags & 8) == 0 ? 0 : readCount("safety_stop_count");
        takeoverCount = (flags & 16) == 0 ? 0 : readCount("takeover_count");
        pickFailureCount = (flags & 32) == 0 ? 0 : readCount("pick_failure_count");
        pickAttemptCount = (flags & 64) == 0 ? 0 : readCount("pick_attempt_count");
    }

    /** Copies the fixed fields of the current report to {@code target}. */
    public void copyFixedFields(FixedFields target) {
        target.intervalMillis = intervalMillis;
        target.working = working;
        target.stuckCount = stuckCount;
        target.safetyStopCount = safetyStopCount;
        target.takeoverCount = takeoverCount;
        target.pickFailureCount = pickFailureCount;
        target.pickAttemptCount = pickAttemptCount;
        target.hasReading = hasReading;
    }

    void skipReadings() {
        while (hasReading) {
            readReading();
        }
    }

    public boolean hasReading() {
        return hasReading;
    }

    /** Returns the {@link MetricTag} of the next reading, without {@link MetricTag#HAS_NEXT}. */
    public int readReading() {
        int tag = fields.readTag();
        hasReading = (tag & MetricTag.HAS_NEXT) != 0;
        isCounter = MetricTag.isCounter(tag);
        readingCode = isCounter ? readCount("a counter") : fields.readValueCode();
        zeroMask = ReportCodec.hasZeroMask(tag, readingCode) ? fields.readNameMask(tag) : 0;
        return tag & ~MetricTag.HAS_NEXT;
    }

    /** Returns the count of the last reading, or the {@link ValueCodec} code of its value. */
    public int getReadingCode() {
        return readingCode;
    }

    /** Returns the further counters that the last reading declares as 0. Bit k stands for the name k + 1 after its own. */
    public int getZeroMask() {
        return zeroMask;
    }

    public double getReadingValue() {
        return isCounter ? readingCode : ValueCodec.decodeValue(readingCode);
    }

    private int readCount(String name) {
        return fields.readVarint(name, RobotLimits.MAX_EVENT_COUNT);
    }
}
