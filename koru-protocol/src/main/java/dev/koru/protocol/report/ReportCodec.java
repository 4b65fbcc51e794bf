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
 * count or a 16-bit {@link ValueCodec} code. Counters of rare events are nearly always 0, so a count of 0 is followed by a
 * byte that marks which of the next eight names are counters of 0 too. These come last. Encoded runs with the same
 * {@link MetricNames} can be concatenated.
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

    /** Returns whether a {@link ReportCursor#getZeroMask} follows the reading with {@code tag} and {@code code}. */
    public static boolean hasZeroMask(int tag, int code) {
        return code == 0 && MetricTag.isCounter(tag);
    }

    /** Passes on the reading with {@code tag} and a count or a {@link ValueCodec} code, and those of {@code zeroMask}. */
    public static void decodeReadings(
            MetricNames names, int tag, int code, int zeroMask, Consumer<MetricReading> consumer) {
        int nameIndex = MetricTag.getNameIndex(tag);
        String name = names.names().get(nameIndex);
        consumer.accept(
                MetricTag.isCounter(tag)
                        ? MetricReading.ofCount(name, code)
                        : MetricReading.ofValue(name, ValueCodec.decodeValue(code)));
        for (int mask = zeroMask; mask != 0; mask &= mask - 1) {
            consumer.accept(
                    MetricReading.ofCount(names.names().get(nameIndex + 1 + Integer.numberOfTrailingZeros(mask)), 0));
        }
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
        long zeroNames = 0;
        int lastTagOffset = 0;
        for (MetricReading reading : readings) {
            int tag = MetricTag.createTag(names, reading.name(), reading.isCounter());
            if (reading.isCounter() && reading.value() == 0) {
                zeroNames |= 1L << tag;
                continue;
            }
            lastTagOffset = output.position();
            output.put((byte) (tag | MetricTag.HAS_NEXT));
            if (reading.isCounter()) {
                FieldWriter.writeVarint((int) reading.value(), output);
            } else {
                FieldWriter.writeValue(reading.value(), output);
            }
        }
        while (zeroNames != 0) {
            int tag = Long.numberOfTrailingZeros(zeroNames);
            lastTagOffset = output.position();
            output.put((byte) (tag | MetricTag.HAS_NEXT)).put((byte) 0).put((byte) (zeroNames >>> tag >>> 1));
            zeroNames &= ~(0x1FFL << tag);
        }
        if (!readings.isEmpty()) {
            output.put(lastTagOffset, (byte) (output.get(lastTagOffset) & ~MetricTag.HAS_NEXT));
        }
    }

    private static int getDefault(int fieldIndex) {
        return fieldIndex == 0 ? DEFAULT_INTERVAL_MILLIS : 0;
    }
}
