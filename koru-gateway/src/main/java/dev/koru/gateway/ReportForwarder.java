package dev.koru.gateway;

import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.report.SummaryBatchWriter;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.SequenceRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Puts one session's frames on the lanes and collects their acknowledgements. A frame that uses both lanes gets one
 * acknowledgement, because a socket write is the largest cost per frame.
 */
final class ReportForwarder {
    /** The gate ignores older summaries, and the raw reports have the same data. */
    private static final long SUMMARY_EXPIRY_MILLIS = 15_000;

    private static final long STATUS_EXPIRY_MILLIS = 600_000;

    private final RobotSession session;
    private final Shard shard;
    private final int robotId;
    private final long bootId;
    private final long generation;
    private final PartitionLink partition;
    private final LeaseRenewal lease = new LeaseRenewal();
    private final List<SequenceRange> storedRanges = new ArrayList<>(1);
    private long storedSummarySequence;
    private int storedBytes;
    private int unacknowledgedBytes;
    private int undeliveredItemCount;
    private final AtomicInteger statusCount = new AtomicInteger();
    private volatile boolean closed;

    ReportForwarder(RobotSession session, Shard shard, FleetView.Placement placement, long bootId) {
        this.session = session;
        this.shard = shard;
        this.robotId = placement.robotId();
        this.bootId = bootId;
        this.generation = shard.getView().getGeneration();
        this.partition = getSitePartition(shard, placement.siteId());
    }

    PartitionLink getPartition() {
        return partition;
    }

    /** Returns false for a connection with which the robot only probes this gateway. */
    boolean hasForwardedStatus() {
        return statusCount.get() > 0;
    }

    LeaseRenewal getLease() {
        return lease;
    }

    void forwardFrame(ReportFrame frame, boolean viewIsCurrent, long nowMillis) {
        if (frame.getSummariesCount() > 0 || frame.hasStatus()) {
            undeliveredItemCount++;
            partition.getSummaryLane().addItem(new SummaryItem(frame, nowMillis));
        }
        for (ReportBlock block : frame.getBlocksList()) {
            unacknowledgedBytes += RobotLimits.getBlockCost(block);
            HealthReport.checkRange(
                    "the cost of the unacknowledged blocks", unacknowledgedBytes, RobotLimits.BULK_WINDOW_BYTES);
            undeliveredItemCount++;
            getSitePartition(shard, block.getSiteId())
                    .getBulkLane()
                    .addItem(new BlockItem(markRemovedSite(block, viewIsCurrent), nowMillis));
        }
    }

    void forwardDisconnection(boolean gatewayFault, long nowMillis) {
        if (hasForwardedStatus()) {
            partition.getSummaryLane().addItem(new DisconnectionItem(gatewayFault, nowMillis));
        }
    }

    Acknowledgement.Builder drainAcknowledgement() {
        Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder()
                .setSummarySequence(storedSummarySequence)
                .addAllRanges(storedRanges);
        storedRanges.clear();
        unacknowledgedBytes -= storedBytes;
        storedBytes = 0;
        return acknowledgement;
    }

    void close() {
        closed = true;
    }

    private ReportBlock markRemovedSite(ReportBlock block, boolean viewIsCurrent) {
        if (block.getSiteId() < shard.getView().getClusterView().fleet().getSitesCount()) {
            return block;
        }
        if (!viewIsCurrent) {
            throw new IllegalArgumentException("the gateway does not know site " + block.getSiteId() + " yet");
        }
        return block.toBuilder().setSiteId(ReportBatchWriter.REMOVED_SITE_ID).build();
    }

    /** Does not read the inventory, from which a restore can remove the site of a spooled block. */
    private static PartitionLink getSitePartition(Shard shard, int siteId) {
        List<PartitionLink> partitions = shard.getServices().partitions();
        return partitions.get(siteId % partitions.size());
    }

    private void completeItem(long nowMillis) {
        undeliveredItemCount--;
        if (!closed && (undeliveredItemCount == 0 || storedBytes >= RobotLimits.BULK_WINDOW_BYTES / 4)) {
            session.sendAcknowledgement(nowMillis);
        }
    }

    private final class SummaryItem extends LaneItem<SummaryBatchWriter> {
        private final ReportFrame frame;
        private final long ticket = shard.getServices().confirmer().takeTicket();
        private final int statusNumber;

        SummaryItem(ReportFrame frame, long arrivalMillis) {
            super(session, generation, arrivalMillis);
            this.frame = frame;
            this.statusNumber = frame.hasStatus() ? statusCount.incrementAndGet() : -1;
        }

        @Override
        void writeTo(SummaryBatchWriter batch, int waitMillis) {
            batch.addFrame(robotId, bootId, waitMillis, frame);
        }

        @Override
        boolean isObsolete(long waitMillis) {
            return waitMillis > SUMMARY_EXPIRY_MILLIS && (closed || statusNumber != statusCount.get());
        }

        @Override
        void onDropped() {
            undeliveredItemCount--;
        }

        @Override
        void onStored(boolean gateReachable, long nowMillis) {
            if (frame.getSummariesCount() > 0) {
                storedSummarySequence =
                        frame.getSummaries(frame.getSummariesCount() - 1).getSequence();
                if (gateReachable) {
                    lease.recordDelivery(frame.getLeaseNonce(), ticket, getArrivalMillis(), shard.getConfirmedRound());
                }
            }
            completeItem(nowMillis);
        }
    }

    private final class BlockItem extends LaneItem<ReportBatchWriter> {
        private final ReportBlock block;

        BlockItem(ReportBlock block, long arrivalMillis) {
            super(session, generation, arrivalMillis);
            this.block = block;
        }

        @Override
        void writeTo(ReportBatchWriter batch, int waitMillis) {
            batch.addBlock(robotId, bootId, waitMillis, block);
        }

        /** The robot resends unacknowledged blocks on its next connection. */
        @Override
        boolean isObsolete(long waitMillis) {
            return closed;
        }

        @Override
        void onStored(boolean gateReachable, long nowMillis) {
            storedRanges.add(SequenceRange.newBuilder()
                    .setBootId(block.getBootId())
                    .setFirstSequence(block.getFirstSequence())
                    .setReportCount(block.getReportCount())
                    .build());
            storedBytes += RobotLimits.getBlockCost(block);
            completeItem(nowMillis);
        }
    }

    private final class DisconnectionItem extends LaneItem<SummaryBatchWriter> {
        private final boolean gatewayFault;

        DisconnectionItem(boolean gatewayFault, long arrivalMillis) {
            super(session, generation, arrivalMillis);
            this.gatewayFault = gatewayFault;
        }

        @Override
        void writeTo(SummaryBatchWriter batch, int waitMillis) {
            batch.addDisconnection(robotId, bootId, waitMillis, gatewayFault);
        }

        @Override
        boolean isObsolete(long waitMillis) {
            return waitMillis > STATUS_EXPIRY_MILLIS;
        }
    }
}
