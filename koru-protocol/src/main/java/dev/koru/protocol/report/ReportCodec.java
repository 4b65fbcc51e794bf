package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * The encoding of raw reports. A report is a flag byte and one varint for each field that the flags mark as present.
 * Bit 0 is {@code working}. Bits 1 to 6 mark the interval (default 1,000 ms) and the stuck, safety stop, takeover, pick
 * failure and pick attempt counts (default 0). Bit 7 is zero. Reports are self-contained, so encoded runs can be
 * concatenated.
 */
public final class ReportCodec {
    static final int DEFAULT_INTERVAL_MILLIS = 1000;

    private ReportCodec() {}

    public static ByteString encode(List<HealthReport> reports) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        reports.forEach(report -> append(report, output));
        return UnsafeByteOperations.unsafeWrap(output.toByteArray());
    }

    public static void append(HealthReport report, ByteArrayOutputStream output) {
        int[] fields = {
            report.intervalMillis(),
            report.stuckCount(),
            report.safetyStopCount(),
            report.takeoverCount(),
            report.pickFailureCount(),
            report.pickAttemptCount()
        };
        byte[] varints = new byte[3 * fields.length];
        CodedOutputStream varintOutput = CodedOutputStream.newInstance(varints);
        int flags = report.working() ? 1 : 0;
        try {
            for (int index = 0; index < fields.length; index++) {
                if (fields[index] != getDefault(index)) {
                    flags |= 2 << index;
                    varintOutput.writeUInt32NoTag(fields[index]);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        output.write(flags);
        output.write(varints, 0, varintOutput.getTotalBytesWritten());
    }

    /**
     * Passes each report to {@code consumer} and returns their number.
     *
     * @throws IllegalArgumentException if {@code encoded} is malformed or a value is out of range
     */
    public static int decode(ByteString encoded, Consumer<HealthReport> consumer) {
        ReportCursor cursor = new ReportCursor(encoded);
        int reportCount = 0;
        try {
            for (; cursor.hasRemaining(); reportCount++) {
                consumer.accept(cursor.readReport());
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("report " + reportCount + " is invalid: " + e.getMessage(), e);
        }
        return reportCount;
    }

    private static int getDefault(int fieldIndex) {
        return fieldIndex == 0 ? DEFAULT_INTERVAL_MILLIS : 0;
    }
}
