package dev.koru.ingest.segment;

import dev.koru.ingest.proto.SegmentRows;
import dev.koru.ingest.proto.UnwrittenSegment;
import java.io.IOException;
import java.util.Optional;

/** A sealed segment that may not be on disk yet. The segment worker and a snapshot writer can race to write it. */
final class PendingSegment {
    private final SegmentId id;
    private final SegmentRows rows;
    private long writtenBytes;

    PendingSegment(SegmentId id, SegmentRows rows) {
        this.id = id;
        this.rows = rows;
    }

    SegmentId getId() {
        return id;
    }

    long getReportCount() {
        return rows.getReportCount();
    }

    UnwrittenSegment toUnwritten() {
        return UnwrittenSegment.newBuilder()
                .setNumber(id.number())
                .setGeneration(id.generation())
                .setClockHour(id.clockHour())
                .setDirectoryName(id.directoryName())
                .setRows(rows)
                .build();
    }

    synchronized byte[] readFile(SegmentFiles files) throws IOException {
        return writtenBytes == 0 ? SegmentEncoder.encodeSegment(rows) : files.readSegment(id);
    }

    /** Writes the file unless an earlier call did, and returns its size. {@code peerCopy} saves encoding it. */
    synchronized long writeOnce(SegmentFiles files, Optional<byte[]> peerCopy) throws IOException {
        if (writtenBytes == 0) {
            byte[] content = peerCopy.orElseGet(() -> SegmentEncoder.encodeSegment(rows));
            files.writeSegment(id, content);
            writtenBytes = content.length;
        }
        return writtenBytes;
    }
}
