package dev.koru.ingest.segment;

import com.google.protobuf.ByteString;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.ReportCursor;

/**
 * Consecutive reports, encoded in {@code sizeBytes} of {@code bytes} from {@code offset}. A gap has no bytes.
 *
 * @param ageMillis the age of the end of the last report on arrival
 */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedBlock(
        long firstSequence, int reportCount, long ageMillis, byte[] bytes, int offset, int sizeBytes) {
    /** Marks an incident that a server posted. The sequence numbers of reports start at 1. */
    public static final long POSTED_SEQUENCE = 0;

    public EncodedBlock(long firstSequence, int reportCount, long ageMillis, ByteString reports) {
        this(firstSequence, reportCount, ageMillis, reports.toByteArray(), 0, reports.size());
    }

    public ReportCursor openCursor() {
        return new ReportCursor(bytes, offset, sizeBytes, MetricNames.MAX_COUNT);
    }

    /** Returns the block as it is {@code delayMillis} later. The age saturates, because the robot chooses it. */
    public EncodedBlock withDelay(long delayMillis) {
        return new EncodedBlock(
                firstSequence, reportCount, Math.max(ageMillis, ageMillis + delayMillis), bytes, offset, sizeBytes);
    }

    public long getLastSequence() {
        return firstSequence + reportCount - 1;
    }

    public boolean isGap() {
        return sizeBytes == 0;
    }
}
