package dev.koru.protocol.report;

/** The byte that precedes an encoded reading: the index of its name in bits 0 to 5, and two flags. */
public final class MetricTag {
    /** The number of tags without {@link #HAS_NEXT}. */
    public static final int COUNT = 2 * MetricNames.MAX_COUNT;

    /** Another reading of the same report follows. */
    public static final int HAS_NEXT = COUNT;

    private static final int MEASURED_VALUE = MetricNames.MAX_COUNT;

    private MetricTag() {}

    public static int getNameIndex(int tag) {
        return tag & (MetricNames.MAX_COUNT - 1);
    }

    public static boolean isCounter(int tag) {
        return (tag & MEASURED_VALUE) == 0;
    }

    static int createTag(MetricNames names, String name, boolean isCounter) {
        int nameIndex = names.findIndex(name);
        if (nameIndex < 0) {
            throw new IllegalArgumentException("metric_names lacks " + name);
        }
        return isCounter ? nameIndex : nameIndex | MEASURED_VALUE;
    }
}
