package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * The encoding of raw reports. A report is a flag byte and one varint for each field that the flags mark as present.
 * Bit 0 is {@code working}. Bits 1 to 6 mark the interval (default 1,000 ms) and the stuck, safety stop, takeover, pick
 * failure and pick attempt counts (default 0). Bit 7 marks readings. Each is a {@link MetricTag}, and a varint
 * count or a 16-bit {@link ValueCodec} code. Encoded runs with the same {@link MetricNames} can be concatenated.
 */
public final class ReportCodec {
    static final int DEFAULT_INTERVAL_MILLIS = 1000;
    static final int READINGS_FLAG = 0x80;
    private static final int MAX_FIXED_BYTES = 19;
    private static final int MAX_READING_BYTES = 4;

    private ReportCodec() {}

    /** Returns an upper bound of the encoded size of {@code report}. */
    public static int getMaxSizeBytes(HealthReport report) {
        return MAX_FIXED_BYTES + MAX_READING_BYTES * report.readings().size();
    }

    /** Encodes reports that have no readings. */
    public static ByteString encode(List<HealthReport> reports) {
        return encode(reports, MetricNames.EMPTY);
    }

    public static ByteString encode(List<HealthReport> reports, MetricNames names) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        reports.forEach(report -> append(report, names, output));
        return UnsafeByteOperations.unsafeWrap(output.toByteArray());
    }

    /** {@code names} must have the names of the readings. */
    public static void append(HealthReport report, MetricNames names, ByteArrayOutputStream output) {
        int[] fields = {
            report.intervalMillis(),
            report.stuckCount(),
            report.safetyStopCount(),
            report.takeoverCount(),
            report.pickFailureCount(),
            report.pickAttemptCount()
        };
        ByteBuffer encoded = ByteBuffer.allocate(getMaxSizeBytes(report)).position(1);
        int flags = (report.working() ? 1 : 0) | (report.readings().isEmpty() ? 0 : READINGS_FLAG);
        for (int index = 0; index < fields.length; index++) {
            if (fields[index] != getDefault(index)) {
                flags |= 2 << index;
                FieldWriter.writeVarint(fields[index], encoded);
            }
        }
        appendReadings(report.readings(), names, encoded);
        output.write(encoded.put(0, (byte) flags).array(), 0, encoded.position());
    }

    /** Returns the reading with a {@link MetricTag}, and a count or a {@link ValueCodec} code. */
    public static MetricReading decodeReading(MetricNames names, int tag, int code) {
        String name = names.names().get(MetricTag.getNameIndex(tag));
        return MetricTag.isCounter(tag)
                ? MetricReading.ofCount(name, code)
                : MetricReading.ofValue(name, ValueCodec.decodeValue(code));
    }

    /**
     * Passes each report, without its readings, to {@code consumer} and returns their number.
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

    private static void appendReadings(List<MetricReading> readings, MetricNames names, ByteBuffer output) {
        for (int index = 0; index < readings.size(); index++) {
            MetricReading reading = readings.get(index);
            int tag = MetricTag.createTag(names, reading.name(), reading.isCounter());
            output.put((byte) (index + 1 < readings.size() ? tag | MetricTag.HAS_NEXT : tag));
            if (reading.isCounter()) {
                FieldWriter.writeVarint((int) reading.value(), output);
            } else {
                FieldWriter.writeValue(reading.value(), output);
            }
        }
    }

    private static int getDefault(int fieldIndex) {
        return fieldIndex == 0 ? DEFAULT_INTERVAL_MILLIS : 0;
    }
}
