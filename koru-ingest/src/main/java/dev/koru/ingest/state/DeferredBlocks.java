package dev.koru.ingest.state;

import dev.koru.count.PartitionCounter;
import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.proto.PartitionSnapshot;
import dev.koru.ingest.proto.PartitionSnapshot.DeferredBlock;
import dev.koru.ingest.segment.EncodedBlock;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.RobotLimits;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * The timely blocks that were stored before their summaries arrived. A summary is preferred, because
 * only it has the measured values. Once it has expired, the gate gets the block's reports instead.
 */
final class DeferredBlocks {
    /** Further blocks rely on their summaries alone. */
    private static final long MAX_BYTES = 16 << 20;

    private static final int OVERHEAD_BYTES = 128;

    private final Queue<DeferredBlock> blocks = new ArrayDeque<>();

    /** The blocks that are late or have a critical event, and wait only briefly for the counts of their activation. */
    private final Queue<DeferredBlock> heldBlocks = new ArrayDeque<>();

    private long sizeBytes;

    DeferredBlocks(PartitionSnapshot snapshot) {
        snapshot.getDeferredBlocksList().forEach(this::addBlock);
    }

    boolean isFull() {
        return sizeBytes >= MAX_BYTES;
    }

    void addBlock(DeferredBlock block) {
        if (!isFull()) {
            (block.getHoldUntilMillis() == 0 ? blocks : heldBlocks).add(block);
            sizeBytes += getSizeBytes(block);
        }
    }

    /** Scores the unscored reports of the oldest blocks, while their summaries have expired by {@code nowMillis}. */
    void scoreExpiredBlocks(PartitionState state, long nowMillis) {
        scoreExpiredBlocks(state, nowMillis, blocks);
        scoreExpiredBlocks(state, nowMillis, heldBlocks);
    }

    private void scoreExpiredBlocks(PartitionState state, long nowMillis, Queue<DeferredBlock> queue) {
        while (!queue.isEmpty()) {
            DeferredBlock block = queue.element();
            long lastSequence = block.getFirstSequence() + block.getReportCount() - 1;
            if (!state.robots.rows.isScored(
                    block.getSlot(), block.getBootId(), block.getFirstSequence(), lastSequence)) {
                long deadlineMillis = block.getHoldUntilMillis() == 0
                        ? block.getEndMillis() + RobotLimits.SUMMARY_EXPIRY_MILLIS
                        : block.getHoldUntilMillis();
                if (deadlineMillis > nowMillis) {
                    return;
                }
                scoreBlock(state, block, new RangeSet.Range(block.getFirstSequence(), lastSequence));
            }
            sizeBytes -= getSizeBytes(queue.remove());
        }
    }

    void writeTo(PartitionSnapshot.Builder snapshot) {
        snapshot.addAllDeferredBlocks(blocks).addAllDeferredBlocks(heldBlocks);
    }

    private static void scoreBlock(PartitionState state, DeferredBlock block, RangeSet.Range range) {
        RobotState robot = state.robots.getRobotForChange(block.getSlot());
        if (robot.id == RobotState.NO_ID) {
            return;
        }
        EvidenceRecorder recorder =
                new EvidenceRecorder(state, List.of(MetricNames.parseNames(block.getMetricNames())));
        recorder.selectSource(
                robot.slot, robot.id, block.getModelId(), block.getAttribution(), 0, block.getCohortNumber());
        EncodedBlock encoded =
                new EncodedBlock(block.getFirstSequence(), block.getReportCount(), 0, block.getReports());
        List<RangeSet.Range> ranges = robot.markScored(block.getBootId(), range);
        new BacklogScorer(recorder, Long.MIN_VALUE, PartitionCounter.DEFERRED)
                .scoreRanges(encoded, ranges, block.getEndMillis());
        recorder.publishScoredEvents(block.getBootId(), range.last());
        // The last block before an outage often lacks its summary. The counts that follow the outage must still apply.
        if (ranges.contains(range) && !recorder.hasEvents()) {
            recorder.extendActivation(
                    block.getBootId(),
                    range.first(),
                    block.getReportCount(),
                    block.getEndMillis(),
                    BlockTotals.sumReports(encoded.openCursor(), block.getReportCount())
                            .workingMillis());
        }
    }

    private static long getSizeBytes(DeferredBlock block) {
        return (long) OVERHEAD_BYTES
                + block.getReports().size()
                + block.getMetricNames().size();
    }
}
