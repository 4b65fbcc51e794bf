package dev.koru.ingest.segment;

import dev.koru.protocol.wire.StoredReport;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Reads a segment page by page. It keeps the latest readers, so consecutive pages decode each report once. Not thread-safe. */
public final class SegmentScanner {
    private static final int MAX_LIMIT = 100_000;
    private static final int MAX_SUSPENDED_READERS = 4;

    /** The point after {@code offset} reports that {@code filter} selects. */
    record Position(SegmentId id, ReportFilter filter, long offset) {}

    private final Map<Position, SegmentReader> suspendedReaders = new LinkedHashMap<>();

    public static void checkLimit(int limit) {
        if (limit < 1 || limit > MAX_LIMIT) {
            throw new IllegalArgumentException("limit is " + limit + ", expected 1 to " + MAX_LIMIT);
        }
    }

    /**
     * Passes matches to {@code page} until that returns false. Returns the next offset, or empty at the end of the file. If it
     * throws, it has passed none.
     */
    OptionalLong scanSegment(Position start, SegmentSource source, Predicate<StoredReport> page) throws IOException {
        SegmentReader reader = suspendedReaders.remove(start);
        if (reader == null) {
            reader = new SegmentReader(source.readContent(start.id(), start.filter()), start.filter(), start.offset());
        }
        long offset = start.offset();
        for (boolean hasRoom = true; hasRoom && reader.hasNext(); offset++) {
            hasRoom = page.test(reader.next());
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
