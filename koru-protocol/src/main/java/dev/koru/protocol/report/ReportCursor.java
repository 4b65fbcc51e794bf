package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes the format of {@link ReportCodec}. Malformed input and values out of range throw
 * {@link IllegalArgumentException}. Not thread-safe.
 */
public final class ReportCursor {
    private final FieldReader fields;
    private boolean hasReading;
    private boolean isCounter;
    private int readingCode;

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
        while (hasReading) {
            readReading();
        }
        return report;
    }

    public HealthReport readReport(MetricNames names) {
        HealthReport report = readFixedFields();
        List<MetricReading> readings = new ArrayList<>();
        while (hasReading) {
            int tag = readReading();
            readings.add(ReportCodec.decodeReading(names, tag, readingCode));
        }
        return report.withReadings(readings);
    }

    /** Returns the next report without its readings. Call {@link #readReading} next, while {@link #hasReading}. */
    public HealthReport readFixedFields() {
        int flags = fields.readByte();
        hasReading = (flags & ReportCodec.READINGS_FLAG) != 0;
        return new HealthReport(
                (flags & 2) == 0
                        ? ReportCodec.DEFAULT_INTERVAL_MILLIS
                        : fields.readVarint("interval_millis", RobotLimits.MAX_INTERVAL_MILLIS),
                (flags & 1) != 0,
                (flags & 4) == 0 ? 0 : readCount("stuck_count"),
                (flags & 8) == 0 ? 0 : readCount("safety_stop_count"),
                (flags & 16) == 0 ? 0 : readCount("takeover_count"),
                (flags & 32) == 0 ? 0 : readCount("pick_failure_count"),
                (flags & 64) == 0 ? 0 : readCount("pick_attempt_count"));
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
        return tag & ~MetricTag.HAS_NEXT;
    }

    /** Returns the count of the last reading, or the {@link ValueCodec} code of its value. */
    public int getReadingCode() {
        return readingCode;
    }

    public double getReadingValue() {
        return isCounter ? readingCode : ValueCodec.decodeValue(readingCode);
    }

    private int readCount(String name) {
        return fields.readVarint(name, RobotLimits.MAX_EVENT_COUNT);
    }
}
