package dev.koru.ingest.segment;

import dev.koru.ingest.proto.SegmentRows;
import dev.koru.ingest.proto.UnwrittenSegment;
import java.util.List;

/** Where the state machine puts sealed segments. Called on the partition's event loop. */
public interface SegmentSink {
    /** Starts to store a segment. After a restart the same segment can be added again. */
    void addSegment(SegmentId id, SegmentRows rows);

    void setCatalog(SegmentCatalog catalog);

    /** Returns a blocking task, for any thread, that makes the segments added so far durable, and returns those for which it failed. */
    BlockingWorker.Task<List<UnwrittenSegment>> capturePendingWrites();
}
