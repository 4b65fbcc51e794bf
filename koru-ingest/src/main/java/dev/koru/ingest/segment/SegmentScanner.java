package dev.koru.ingest.segment;

import dev.koru.protocol.wire.StoredReport;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Reads a segment page by page. It keeps the latest readers, so consecutive pages decode each report once. Not thread-safe. */
public final class SegmentScanner {
    private static final int MAX_LIMIT = 100_000;

    /** Bounds the time for which a page occupies the event loop that sends it. */
    private static final int MAX_PAGE_BYTES = 2 << 20;

    private static final int MAX_SUSPENDED_READERS = 4;
    /** Decoding a report takes about as long as decoding this many readings. */
    private static final int READINGS_PER_REPORT = 4;

    /** The point after {@code offset} reports that {@code filter} selects. */
    public record Position(SegmentId id, ReportFilter filter, long offset) {}

    private final Map<Position, SegmentReader> suspendedReaders = new LinkedHashMap<>();

    public static void checkLimit(int limit) {
        if (limit < 1 || limit > MAX_LIMIT) {
            throw new IllegalArgumentException("limit is " + limit + ", expected 1 to " + MAX_LIMIT);
        }
    }

    /** Passes up to {@code limit} matches to {@code page}. Returns the next offset, or empty at the end of the file. */
    public OptionalLong scanSegment(Position start, byte[] file, int limit, Consumer<StoredReport> page)
            throws IOException {
        return scanPage(start, file, limit, MAX_PAGE_BYTES, StoredReport::getSerializedSize, page);
    }

    /** Like {@link #scanSegment}, but the page ends after the work of decoding {@code maxReadingCount} readings. */
    public OptionalLong sumSegment(Position start, byte[] file, long maxReadingCount, SegmentSummer summer)
            throws IOException {
        return scanPage(
                start,
                file,
                Integer.MAX_VALUE,
                maxReadingCount,
                report -> READINGS_PER_REPORT + report.getReadingsCount(),
                summer::addReport);
    }

    private OptionalLong scanPage(
            Position start,
            byte[] file,
            int limit,
            long maxCost,
            ToIntFunction<StoredReport> costFunction,
            Consumer<StoredReport> page)
            throws IOException {
        SegmentReader reader = suspendedReaders.remove(start);
        if (reader == null) {
            reader = new SegmentReader(file, start.filter(), start.offset());
        }
        long offset = start.offset();
        for (long cost = 0; offset < start.offset() + limit && cost < maxCost && reader.hasNext(); offset++) {
            StoredReport report = reader.next();
            cost += costFunction.applyAsInt(report);
            page.accept(report);
        }
        if (!reader.hasNext()) {
            return OptionalLong.empty();
        }
        if (suspendedReaders.size() == MAX_SUSPENDED_READERS) {
            suspendedReaders.remove(suspendedReaders.keySet().iterator().next());
        }
        suspendedReaders.put(new Position(start.id(), start.filter(), offset), reader);
        return OptionalLong.of(offset);
    }
}
