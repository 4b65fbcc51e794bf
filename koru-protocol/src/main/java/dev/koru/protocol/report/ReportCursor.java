package dev.koru.protocol.report;

/** Decodes the format of {@link ReportCodec} without allocating. The getters describe the last report. Not thread-safe. */
public final class ReportCursor {
    private static final int INCIDENT_FLAGS = 0b0011_1100;

    private final byte[] bytes;
    private int offset;
    private int endOffset;
    private int flags;
    private int intervalMillis;
    private int stuckCount;
    private int safetyStopCount;
    private int takeoverCount;
    private int pickFailureCount;
    private int pickAttemptCount;

    public ReportCursor(byte[] bytes) {
        this.bytes = bytes;
        endOffset = bytes.length;
    }

    /** Restricts the cursor to a part of its array. */
    public void selectRange(int startOffset, int sizeBytes) {
        offset = startOffset;
        endOffset = startOffset + sizeBytes;
    }

    public int getOffset() {
        return offset;
    }

    public boolean hasRemaining() {
        return offset < endOffset;
    }

    /** Throws {@link IllegalArgumentException} if the next report is malformed or a value is out of range. */
    public void readReport() {
        flags = readByte();
        if (flags < 0) {
            throw new IllegalArgumentException("the reserved flag bit is set");
        }
        intervalMillis = (flags & 2) == 0
                ? ReportCodec.DEFAULT_INTERVAL_MILLIS
                : readVarint("interval_millis", RobotLimits.MAX_INTERVAL_MILLIS);
        stuckCount = 0;
        safetyStopCount = 0;
        takeoverCount = 0;
        pickFailureCount = 0;
        if (hasIncident()) {
            stuckCount = readCount(4, "stuck_count");
            safetyStopCount = readCount(8, "safety_stop_count");
            takeoverCount = readCount(16, "takeover_count");
            pickFailureCount = readCount(32, "pick_failure_count");
        }
        pickAttemptCount = readCount(64, "pick_attempt_count");
    }

    public HealthReport toReport() {
        return new HealthReport(
                intervalMillis,
                isWorking(),
                stuckCount,
                safetyStopCount,
                takeoverCount,
                pickFailureCount,
                pickAttemptCount);
    }

    public boolean isWorking() {
        return (flags & 1) != 0;
    }

    /** Returns false if the stuck, safety stop, takeover and pick failure counts are all absent. */
    public boolean hasIncident() {
        return (flags & INCIDENT_FLAGS) != 0;
    }

    public int getIntervalMillis() {
        return intervalMillis;
    }

    public int getStuckCount() {
        return stuckCount;
    }

    public int getSafetyStopCount() {
        return safetyStopCount;
    }

    public int getTakeoverCount() {
        return takeoverCount;
    }

    public int getPickFailureCount() {
        return pickFailureCount;
    }

    public int getPickAttemptCount() {
        return pickAttemptCount;
    }

    private int readCount(int flag, String name) {
        return (flags & flag) == 0 ? 0 : readVarint(name, RobotLimits.MAX_EVENT_COUNT);
    }

    /** No value of two bytes exceeds a maximum, and every value of four does. */
    private int readVarint(String name, int maximum) {
        int first = readByte();
        if (first >= 0) {
            return first;
        }
        int second = readByte();
        int value = (first & 0x7F) | ((second & 0x7F) << 7);
        if (second < 0) {
            value |= (readByte() & 0xFF) << 14;
            HealthReport.checkRange(name, value, maximum);
        }
        return value;
    }

    private int readByte() {
        if (offset >= endOffset) {
            throw new IllegalArgumentException("a field is truncated or malformed");
        }
        return bytes[offset++];
    }
}
