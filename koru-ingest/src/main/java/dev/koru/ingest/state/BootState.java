package dev.koru.ingest.state;

import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.proto.RobotSnapshot;
import dev.koru.ingest.segment.ReportStream;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.RobotStatus;
import org.jspecify.annotations.Nullable;

/** What a partition remembers of one start of a robot's agent. */
final class BootState {
    final long id;
    final RangeSet storedSequences;
    long summarySequence;

    @Nullable
    RobotStatus status;

    // The stream of the last stored block. This is a cache, so snapshots omit it.
    private long streamSegmentNumber = -1;
    private String streamSiteName = "";
    private long streamModelId;
    private int streamIndex;

    BootState(RobotSnapshot.Boot snapshot) {
        id = snapshot.getId();
        storedSequences = RangeSet.fromBounds(snapshot.getRangeBoundsList());
        summarySequence = snapshot.getSummarySequence();
        status = snapshot.hasStatus() ? snapshot.getStatus() : null;
    }

    /** Returns the index of the stream of {@code block} in the open segment, usually without a hash lookup. */
    int findStreamIndex(PartitionState state, String robotName, ReportBlock block) {
        String siteName = state.getSiteName(block.getSiteId());
        if (streamSegmentNumber != state.catalog.nextSegmentNumber()
                || streamModelId != block.getModelId()
                || !streamSiteName.equals(siteName)) {
            streamSegmentNumber = state.catalog.nextSegmentNumber();
            streamSiteName = siteName;
            streamModelId = block.getModelId();
            streamIndex = state.openSegment.registerStream(new ReportStream(robotName, siteName, id, streamModelId));
        }
        return streamIndex;
    }

    RobotSnapshot.Boot toSnapshot() {
        RobotSnapshot.Boot.Builder snapshot = RobotSnapshot.Boot.newBuilder()
                .setId(id)
                .addAllRangeBounds(storedSequences.toBounds())
                .setSummarySequence(summarySequence);
        if (status != null) {
            snapshot.setStatus(status);
        }
        return snapshot.build();
    }
}
