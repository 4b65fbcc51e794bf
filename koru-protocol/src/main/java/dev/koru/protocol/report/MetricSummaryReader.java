package dev.koru.protocol.report;

/** Decodes the format of {@link MetricSummaryWriter}. */
public final class MetricSummaryReader {
    /** Receives the metrics of a summary. {@code nameIndex} refers to its {@link MetricNames}. */
    public interface Listener {
        default void onCounter(int nameIndex, int count) {}

        /** {@code sample} is one of the values other than the maximum, or the maximum if {@code count} is 1. */
        default void onValues(int nameIndex, int count, double maximum, double sample) {}
    }

    private static final Listener NO_LISTENER = new Listener() {};

    private MetricSummaryReader() {}

    /** Throws {@link IllegalArgumentException} if the metrics are malformed. */
    public static void validateMetrics(byte[] bytes, int offset, int sizeBytes, int nameCount) {
        readMetrics(bytes, offset, sizeBytes, nameCount, NO_LISTENER);
    }

    public static void readMetrics(byte[] bytes, int offset, int sizeBytes, int nameCount, Listener listener) {
        FieldReader fields = new FieldReader(bytes, offset, sizeBytes, nameCount);
        for (int entryCount = 1; fields.hasRemaining(); entryCount++) {
            HealthReport.checkRange("the number of metrics in a summary", entryCount, 2L * nameCount);
            int tag = fields.readTag();
            int count = fields.readVarint("the count of a metric", RobotLimits.MAX_EVENT_COUNT);
            if (MetricTag.isCounter(tag)) {
                listener.onCounter(MetricTag.getNameIndex(tag), count);
            } else if (count > 0) {
                double maximum = ValueCodec.decodeValue(fields.readValueCode());
                listener.onValues(
                        MetricTag.getNameIndex(tag),
                        count,
                        maximum,
                        count > 1 ? ValueCodec.decodeValue(fields.readValueCode()) : maximum);
            }
        }
    }
}
