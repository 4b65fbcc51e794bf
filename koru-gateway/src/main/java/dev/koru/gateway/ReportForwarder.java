package dev.koru.gateway;

import dev.koru.protocol.StableIds;
import dev.koru.protocol.report.ActivationLimits;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.report.SummaryBatchWriter;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.SequenceRange;
import dev.koru.protocol.wire.Summary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * Puts one session's frames on the lanes and collects their acknowledgements. Those wait for the robot's next frame, unless
 * the robot needs the credit: a write directly after a read finds the connection in the CPU cache, and carries TCP's ACK.
 */
final class ReportForwarder {

    private static final long STATUS_EXPIRY_MILLIS = 600_000;

    private static final int MAX_EARLIER_DELAYS = 32;

    /** As many as an agent queues. Further signals expire like other summaries, which bounds the memory of a session. */
    private static final int MAX_HELD_SIGNAL_ITEMS = 128;

    private final RobotSession session;
    private final Shard shard;
    private final int robotId;
    private final long bootId;
    private final long generation;
    private final int siteId;
    private final CounterForwarder counters;
    private final Predicate<Summary> needsCounts;
    private final LeaseRenewal lease = new LeaseRenewal();
    private final List<SequenceRange> storedRanges = new ArrayList<>(1);
    private final Deque<Long> summaryStorageTimesMillis = new ArrayDeque<>(2);
    private long storedSummarySequence;
    private int storedBytes;
    private int unacknowledgedBytes;
    private long summaryStoredMillis;
    private boolean acknowledgementPending;
    private int unstoredReroutedCount;
    private int heldSignalItemCount;
    private long reroutedExpiryMillis;
    private final AtomicInteger statusCount = new AtomicInteger();
    private volatile boolean closed;

    /** The lanes read it only after {@link #closed}. */
    private long lastFrameMillis;

    /** The robot's cohort as of its last frame. Negative while the view is behind the robot, and may lack its rollout. */
    private volatile int currentCohortId = -1;

    ReportForwarder(RobotSession session, Shard shard, FleetView.Placement placement, long bootId) {
        this.session = session;
        this.shard = shard;
        this.robotId = placement.robotId();
        this.bootId = bootId;
        this.generation = shard.getView().getGeneration();
        this.siteId = placement.siteId();
        counters = new CounterForwarder(session, shard, bootId);
        needsCounts = counters::needsCounts;
    }

    PartitionLink getPartition() {
        return shard.getServices().partitions().getSiteLink(siteId);
    }

    LeaseRenewal getLease() {
        return lease;
    }

    CounterForwarder getCounters() {
        return counters;
    }

    void forwardFrame(ReportFrame received, List<BlockTotals> blockTotals, boolean viewIsCurrent, long nowMillis) {
        lastFrameMillis = nowMillis;
        ReportFrame frame = counters.forwardCounters(received, nowMillis);
        int cohortId = viewIsCurrent ? session.getPlacement().cohortId() : -1;
        if (cohortId != currentCohortId) {
            currentCohortId = cohortId;
        }
        if (frame.getSummariesCount() > 0 || frame.hasStatus()) {
            getPartition().getSummaryLane().addItem(new SummaryItem(rerouteSummaries(frame, nowMillis), nowMillis));
            if (frame.getSummariesCount() > 0 && isUrgent(frame.getSummaries(frame.getSummariesCount() - 1))) {
                getPartition().requestUrgentFlush();
            }
        }
        for (int index = 0; index < frame.getBlocksCount(); index++) {
            ReportBlock block = frame.getBlocks(index);
            unacknowledgedBytes += RobotLimits.getBlockCost(block);
            HealthReport.checkRange(
                    "the cost of the unacknowledged blocks", unacknowledgedBytes, RobotLimits.BULK_WINDOW_BYTES);
            shard.getServices()
                    .partitions()
                    .getSiteLink(StableIds.toSiteId(block.getSiteId()))
                    .selectBlockLane(block.getAgeMillis())
                    .addItem(new BlockItem(markRemovedSite(block, viewIsCurrent), blockTotals.get(index), nowMillis));
        }
    }

    void forwardDisconnection(boolean gatewayFault, long nowMillis) {
        if (statusCount.get() > 0) {
            getPartition().getSummaryLane().addItem(new DisconnectionItem(gatewayFault, nowMillis));
        }
    }

    boolean isAcknowledgementPending() {
        return acknowledgementPending;
    }

    Acknowledgement.Builder drainAcknowledgement(long nowMillis) {
        Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder()
                .setSummarySequence(storedSummarySequence)
                .setDelayMillis(storedSummarySequence == 0 ? 0 : (int) (nowMillis - summaryStoredMillis))
                .addAllRanges(storedRanges);
        summaryStorageTimesMillis.pollFirst();
        while (!summaryStorageTimesMillis.isEmpty()) {
            acknowledgement.addEarlierDelaysMillis((int) (nowMillis - summaryStorageTimesMillis.removeFirst()));
        }
        acknowledgementPending = false;
        storedRanges.clear();
        unacknowledgedBytes -= storedBytes;
        storedBytes = 0;
        return acknowledgement;
    }

    void close() {
        closed = true;
    }

    /**
     * Sends the summaries from before a move to the partition that gets their raw reports, because only that can count their
     * events once. The signals of an earlier boot take the same path, which leaves the robot's current boot unchanged. Returns
     * {@code frame} without them.
     */
    private ReportFrame rerouteSummaries(ReportFrame frame, long nowMillis) {
        ReportFrame remainder = frame;
        for (int index = 0; index < frame.getSummariesCount(); index++) {
            Summary summary = frame.getSummaries(index);
            int summarySiteId = summary.getSiteId() < 0 ? siteId : StableIds.toSiteId(summary.getSiteId());
            if (summarySiteId == siteId && !summary.hasOrigin()) {
                continue;
            }
            PartitionLink owner = shard.getServices().partitions().getSiteLink(summarySiteId);
            if (summary.hasOrigin() || !owner.equals(getPartition())) {
                owner.getSummaryLane().addItem(new ReroutedItem(summary, nowMillis));
                unstoredReroutedCount++;
                reroutedExpiryMillis = nowMillis + RobotLimits.SUMMARY_EXPIRY_MILLIS;
                int removedCount = frame.getSummariesCount() - remainder.getSummariesCount();
                remainder = remainder.toBuilder()
                        .removeSummaries(index - removedCount)
                        .build();
            }
        }
        return remainder;
    }

    /**
     * Returns true if the item of {@code summaries} must not expire while the session is open. A signal is in no raw
     * report, and the acknowledgement of a later summary would make the robot discard it.
     */
    private boolean tryHoldSignal(List<Summary> summaries) {
        for (Summary summary : summaries) {
            if (heldSignalItemCount < MAX_HELD_SIGNAL_ITEMS
                    && (summary.getCrashed()
                            || summary.getSelfReverted()
                            || summary.getUncleanRestart()
                            || summary.getStopped()
                            || ActivationLimits.endsActivation(summary))) {
                heldSignalItemCount++;
                return true;
            }
        }
        return false;
    }

    /** The partitions date a signal to its arrival, so one that arrives during a retry would count against that. */
    private boolean isFromEndedAttempt(Summary summary) {
        int cohortId = currentCohortId;
        FleetView view = shard.getView();
        return cohortId >= 0 && view.getGeneration() == generation && view.isFromEndedAttempt(summary, cohortId);
    }

    private ReportFrame removeEndedAttempts(ReportFrame frame) {
        return frame.toBuilder()
                .clearSummaries()
                .addAllSummaries(frame.getSummariesList().stream()
                        .filter(summary -> !isFromEndedAttempt(summary))
                        .toList())
                .build();
    }

    /** Neither a signal, which covers no time and no report, nor an expired summary shows that the control process reports. */
    private static boolean coversReports(ReportFrame frame) {
        for (int index = 0; index < frame.getSummariesCount(); index++) {
            Summary summary = frame.getSummaries(index);
            if ((summary.getIntervalMillis() > 0 || summary.getReportCount() > 0)
                    && summary.getAgeMillis() <= RobotLimits.SUMMARY_EXPIRY_MILLIS) {
                return true;
            }
        }
        return false;
    }

    /**
     * Ignores the model, so that the events of canaries and controls reach the gate equally fast. Those that the robot counts
     * have already gone to the controllers.
     */
    private static boolean isUrgent(Summary summary) {
        boolean hasEvents =
                summary.getTakeoverCount() > 0 || summary.getSafetyStopCount() > 0 || summary.getStuckCount() > 0;
        return (hasEvents && !ActivationLimits.hasNewEvents(summary))
                || summary.getPickFailureCount() > 0
                || summary.getCrashed()
                || summary.getSelfReverted();
    }

    /** Labels the block by name if a restore has removed or reassigned its site's id. */
    private ReportBlock markRemovedSite(ReportBlock block, boolean viewIsCurrent) {
        FleetTable fleet = shard.getView().getClusterView().fleet();
        int blockSiteId = StableIds.toSiteId(block.getSiteId());
        if (blockSiteId < fleet.getSitesCount()) {
            if (isFromSite(block, fleet, blockSiteId)) {
                return block;
            }
        } else if (!viewIsCurrent) {
            throw new IllegalArgumentException("the gateway does not know site " + blockSiteId + " yet");
        }
        ReportBlock.Builder marked = block.toBuilder().setSiteId(ReportBatchWriter.REMOVED_SITE_ID);
        if (siteId < fleet.getSitesCount() && isFromSite(block, fleet, siteId)) {
            marked.setSiteName(fleet.getSites(siteId).getNameBytes());
        }
        return marked.build();
    }

    /** A spooled block can lack its site name. */
    private static boolean isFromSite(ReportBlock block, FleetTable fleet, int siteId) {
        return block.getSiteName().isEmpty()
                ? StableIds.isSameSite(block.getSiteId(), StableIds.getStableSiteId(fleet, siteId))
                : block.getSiteName().equals(fleet.getSites(siteId).getNameBytes());
    }

    private final class SummaryItem extends LaneItem<SummaryBatchWriter> {
        private final ReportFrame frame;
        private final long ticket = shard.getServices().confirmer().takeTicket();
        private final int statusNumber;
        private final boolean holdsSignal;

        SummaryItem(ReportFrame frame, long arrivalMillis) {
            super(session, generation, arrivalMillis);
            this.frame = frame;
            this.statusNumber = frame.hasStatus() ? statusCount.incrementAndGet() : -1;
            holdsSignal = tryHoldSignal(frame.getSummariesList());
        }

        @Override
        void writeTo(SummaryBatchWriter batch, int waitMillis) {
            batch.addFrame(robotId, bootId, waitMillis, holdsSignal ? removeEndedAttempts(frame) : frame, needsCounts);
        }

        @Override
        boolean isObsolete(long waitMillis) {
            if (waitMillis <= RobotLimits.SUMMARY_EXPIRY_MILLIS) {
                return false;
            }
            if (statusNumber != statusCount.get()) {
                return closed || !holdsSignal;
            }
            // The partition takes a stored frame as proof that it has the status before it.
            return closed && getArrivalMillis() + waitMillis - lastFrameMillis > RobotLimits.SUMMARY_EXPIRY_MILLIS;
        }

        @Override
        void onStored(boolean gateReachable, long nowMillis) {
            heldSignalItemCount -= holdsSignal ? 1 : 0;
            if (frame.getSummariesCount() > 0) {
                // The acknowledgement is cumulative, so it would cover the rerouted summaries.
                if (unstoredReroutedCount == 0 || nowMillis > reroutedExpiryMillis) {
                    storedSummarySequence =
                            frame.getSummaries(frame.getSummariesCount() - 1).getSequence();
                }
                summaryStoredMillis = nowMillis;
                counters.onSummaryStored(storedSummarySequence);
                for (int index = 0; index < frame.getSummariesCount(); index++) {
                    if (summaryStorageTimesMillis.size() > MAX_EARLIER_DELAYS) {
                        summaryStorageTimesMillis.removeLast();
                    }
                    summaryStorageTimesMillis.addFirst(nowMillis);
                }
                acknowledgementPending = true;
                if (gateReachable && coversReports(frame)) {
                    lease.recordDelivery(frame.getLeaseNonce(), ticket, getArrivalMillis(), shard.getConfirmedRound());
                }
            }
        }
    }

    private final class ReroutedItem extends LaneItem<SummaryBatchWriter> {
        private final Summary summary;
        private final boolean holdsSignal;

        ReroutedItem(Summary summary, long arrivalMillis) {
            super(session, generation, arrivalMillis);
            this.summary = summary;
            holdsSignal = tryHoldSignal(List.of(summary));
        }

        @Override
        void writeTo(SummaryBatchWriter batch, int waitMillis) {
            if (isFromEndedAttempt(summary)) {
                return;
            }
            if (summary.hasOrigin()) {
                batch.addReroutedSummary(
                        robotId,
                        summary.getOrigin().getBootId(),
                        waitMillis,
                        summary.toBuilder()
                                .setSequence(summary.getOrigin().getSequence())
                                .build());
            } else {
                batch.addReroutedSummary(robotId, bootId, waitMillis, summary);
            }
        }

        @Override
        boolean isObsolete(long waitMillis) {
            return waitMillis > RobotLimits.SUMMARY_EXPIRY_MILLIS && (closed || !holdsSignal);
        }

        @Override
        void onStored(boolean gateReachable, long nowMillis) {
            heldSignalItemCount -= holdsSignal ? 1 : 0;
            unstoredReroutedCount--;
        }
    }

    private final class BlockItem extends LaneItem<ReportBatchWriter> {
        private final ReportBlock block;
        private final BlockTotals totals;

        BlockItem(ReportBlock block, BlockTotals totals, long arrivalMillis) {
            super(session, generation, arrivalMillis);
            this.block = block;
            this.totals = totals;
        }

        @Override
        void writeTo(ReportBatchWriter batch, int waitMillis) {
            batch.addBlock(robotId, bootId, waitMillis, block, totals);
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
            acknowledgementPending = true;
            if (!closed && storedBytes >= RobotLimits.BULK_WINDOW_BYTES / 4) {
                session.sendAcknowledgement(nowMillis);
            }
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
