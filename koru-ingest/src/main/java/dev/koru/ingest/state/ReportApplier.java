package dev.koru.ingest.state;

import com.google.protobuf.CodedInputStream;
import dev.koru.gate.monitor.PartitionMonitor;
import dev.koru.ingest.encoding.RangeSet;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.ReportBatch;
import dev.koru.protocol.wire.ReportBlock;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Applies one report batch: stores and counts the reports whose sequence numbers are new, and flags the late ones. */
final class ReportApplier {
    /** A report is late if it is too old for the gate when it enters the log, or if it is from an earlier boot. */
    static final long LATE_AGE_MILLIS = PartitionMonitor.SILENCE_TIMEOUT_MILLIS;

    private static final long MAX_SEQUENCE = 1L << 62;

    private final PartitionState state;
    private final Batch envelope;
    private final long sealEpochMillis;
    private final Set<Integer> refusedRobotIds = new TreeSet<>();
    private final ReportCounters batchCounters = new ReportCounters();

    ReportApplier(PartitionState state, Batch envelope, long epochMillis) {
        this.state = state;
        this.envelope = envelope;
        sealEpochMillis = epochMillis - Integer.toUnsignedLong(envelope.getAgeMillis());
    }

    ApplyResult applyBatch(ReportBatch batch) {
        state.robots.prefetchRobots(
                batch.getFramesCount(), index -> batch.getFrames(index).getRobotId());
        for (ReportBatch.Frame frame : batch.getFramesList()) {
            if (!applyFrame(frame)) {
                refusedRobotIds.add(frame.getRobotId());
            }
        }
        state.totals.addCounters(batchCounters);
        return new ApplyResult(
                "",
                refusedRobotIds,
                batchCounters.reportCount,
                batchCounters.lateReportCount,
                batchCounters.duplicateReportCount,
                ApplyResult.NO_WAITS);
    }

    /** Returns false, having stored nothing, if the frame is refused. */
    private boolean applyFrame(ReportBatch.Frame frame) {
        ReportBlock block = frame.getBlock();
        RobotState robot = state.findRobot(envelope, frame.getRobotId());
        ReportCounters counters = new ReportCounters();
        long spanMillis = hasValidHeader(block) ? countReports(block, counters) : -1;
        if (robot == null || spanMillis < 0) {
            return false;
        }
        BootState boot = robot.useBoot(block.getBootId());
        long first = block.getFirstSequence();
        long last = first + block.getReportCount() - 1;
        if (boot == null || !robot.canStoreRange(boot, first, last)) {
            return false;
        }
        boolean late = block.getBootId() != frame.getBootId() || block.getAgeMillis() > getMaxTimelyAge(frame);
        boolean partlyLate = !late && block.getAgeMillis() + spanMillis > getMaxTimelyAge(frame);
        if (partlyLate || boot.storedSequences.overlapsRange(first, last)) {
            counters = storeParts(robot, boot, frame, boot.storedSequences.findMissingRanges(first, last), late);
        } else {
            storeBlock(robot, boot, frame, block, late, counters);
        }
        robot.addBlock(boot, first, last, counters);
        batchCounters.addCounters(counters);
        return true;
    }

    private ReportCounters storeParts(
            RobotState robot, BootState boot, ReportBatch.Frame frame, List<RangeSet.Range> newRanges, boolean late) {
        ReportCounters counters = new ReportCounters();
        for (ReportBlock part : BlockSplitter.splitBlock(frame.getBlock(), newRanges, getMaxTimelyAge(frame))) {
            countReports(part, counters);
            storeBlock(robot, boot, frame, part, late || part.getAgeMillis() > getMaxTimelyAge(frame), counters);
        }
        if (!frame.getBlock().getGap()) {
            counters.duplicateReportCount = frame.getBlock().getReportCount() - counters.reportCount;
        }
        return counters;
    }

    private void storeBlock(
            RobotState robot,
            BootState boot,
            ReportBatch.Frame frame,
            ReportBlock block,
            boolean late,
            ReportCounters counters) {
        if (block.getGap()) {
            counters.gapReportCount += block.getReportCount();
        } else if (late) {
            counters.lateReportCount += block.getReportCount();
        }
        int streamIndex = boot.findStreamIndex(state, robot.name, block);
        state.openSegment.appendBlock(
                streamIndex, block, sealEpochMillis - Integer.toUnsignedLong(frame.getWaitMillis()), late);
    }

    /** Returns the highest age in milliseconds, on arrival at the gateway, of a report that is not late now. */
    private long getMaxTimelyAge(ReportBatch.Frame frame) {
        return LATE_AGE_MILLIS
                - Integer.toUnsignedLong(envelope.getAgeMillis())
                - Integer.toUnsignedLong(frame.getWaitMillis());
    }

    private static boolean hasValidHeader(ReportBlock block) {
        return block.getFirstSequence() > 0
                && block.getFirstSequence() <= MAX_SEQUENCE
                && block.getReportCount() > 0
                && block.getAgeMillis() >= 0
                && (block.getGap() || block.getReportCount() <= RobotLimits.MAX_REPORTS_PER_BLOCK)
                && block.getSiteId() >= 0;
    }

    /** Returns the time from the end of the block's first report to the end of its last, or -1 if it is malformed. */
    private static long countReports(ReportBlock block, ReportCounters counters) {
        CodedInputStream input = block.getReports().newCodedInput();
        int reportCount = block.getGap() ? 0 : block.getReportCount();
        long spanMillis = 0;
        try {
            for (int index = 0; index < reportCount; index++) {
                HealthReport report = ReportCodec.readReport(input);
                counters.addReport(report);
                spanMillis += index == 0 ? 0 : report.intervalMillis();
            }
        } catch (IllegalArgumentException e) {
            return -1;
        }
        return input.getTotalBytesRead() == block.getReports().size() ? spanMillis : -1;
    }
}
