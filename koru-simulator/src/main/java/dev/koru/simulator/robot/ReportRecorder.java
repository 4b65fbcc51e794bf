package dev.koru.simulator.robot;

import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportCursor;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.SequenceRange;
import dev.koru.simulator.wire.ReportCounts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/** Counts the distinct raw reports that one robot produced, sent and had acknowledged, over all of its boots. */
final class ReportRecorder {
    /** A report that is older than this when it is first sent must be flagged late. */
    private static final long LATE_AGE_MILLIS = 10_000;
    /** A crash may lose the reports of the current and the previous period, which the agent may not have synced. */
    private static final long SYNC_PERIOD_MILLIS = 1_500;

    /** Leaves room for the rate errors of the clocks that measure a report's age. */
    private static final long TIMELY_AGE_MILLIS = 9_000;

    private static final int MAX_TRACKED_BLOCKS = 64;

    private record SentBlock(long bootId, long firstSequence, long oldestReportMillis) {}

    private final RobotHost host;
    private final Deque<SentBlock> sentBlocks = new ArrayDeque<>(2);
    private final ReportCounts.Builder counts = ReportCounts.newBuilder();
    private final Map<Long, SequenceSet> sentByBoot = new TreeMap<>();
    private final Map<Long, SequenceSet> acknowledgedByBoot = new TreeMap<>();
    private long periodEndMillis = Long.MIN_VALUE;
    private long currentPeriodCount;
    private long previousPeriodCount;
    private boolean diskFaulty;

    ReportRecorder(RobotHost host) {
        this.host = host;
    }

    ReportCounts getCounts() {
        return counts.build();
    }

    void recordProduced(int reportCount, long nowMillis) {
        if (nowMillis >= periodEndMillis && !diskFaulty) {
            periodEndMillis = nowMillis + SYNC_PERIOD_MILLIS;
            previousPeriodCount = currentPeriodCount;
            currentPeriodCount = 0;
        }
        currentPeriodCount += reportCount;
        counts.setProducedCount(counts.getProducedCount() + reportCount);
    }

    /** A period lasts for as long as the disk may refuse to sync. */
    void setDiskFaulty(boolean faulty) {
        diskFaulty = faulty;
    }

    void recordCrash() {
        sentBlocks.clear();
        counts.setUnsyncedCount(counts.getUnsyncedCount() + previousPeriodCount + currentPeriodCount);
        previousPeriodCount = 0;
        currentPeriodCount = 0;
    }

    void recordSent(ReportBlock block, long currentBootId, long nowMillis) {
        SequenceSet sent = sentByBoot.computeIfAbsent(block.getBootId(), unused -> new SequenceSet());
        long ageMillis = countNewReports(block, block.getBootId() != currentBootId, sent);
        if (block.getGap()) {
            counts.setSentGapCount(counts.getSentGapCount() + block.getReportCount());
        } else if (block.getBootId() == currentBootId) {
            if (sentBlocks.size() == MAX_TRACKED_BLOCKS) {
                sentBlocks.removeFirst();
            }
            sentBlocks.addLast(new SentBlock(currentBootId, block.getFirstSequence(), nowMillis - ageMillis));
        }
        long newCount = sent.addRange(block.getFirstSequence(), block.getReportCount());
        counts.setSentCount(counts.getSentCount() + newCount);
        if (newCount < block.getReportCount()) {
            host.onReportsResent(block.getReportCount() - newCount);
        }
    }

    void recordAcknowledged(SequenceRange range, long nowMillis) {
        long newCount = acknowledgedByBoot
                .computeIfAbsent(range.getBootId(), unused -> new SequenceSet())
                .addRange(range.getFirstSequence(), range.getReportCount());
        counts.setAcknowledgedCount(counts.getAcknowledgedCount() + newCount);
        sentBlocks.removeIf(block -> nowMillis - block.oldestReportMillis() > TIMELY_AGE_MILLIS);
        if (sentBlocks.removeIf(
                block -> block.bootId() == range.getBootId() && block.firstSequence() == range.getFirstSequence())) {
            counts.setTimelyCount(counts.getTimelyCount() + newCount);
        }
        host.onReportsAcknowledged(newCount);
    }

    /** Returns the age of the start of the block. */
    private long countNewReports(ReportBlock block, boolean earlierBoot, SequenceSet sent) {
        ReportCursor cursor = new ReportCursor(block.getReports());
        long startAgeMillis = block.getAgeMillis();
        while (cursor.hasRemaining()) {
            startAgeMillis += cursor.readIntervalMillis();
        }
        cursor = new ReportCursor(block.getReports());
        boolean resent = sent.overlapsRange(block.getFirstSequence(), block.getReportCount());
        long ageMillis = startAgeMillis;
        for (long sequence = block.getFirstSequence(); cursor.hasRemaining(); sequence++) {
            HealthReport report = cursor.readReport();
            ageMillis -= report.intervalMillis();
            if (!resent || !sent.contains(sequence)) {
                counts.setSentLateCount(
                                counts.getSentLateCount() + (earlierBoot || ageMillis > LATE_AGE_MILLIS ? 1 : 0))
                        .setSentTakeoverCount(counts.getSentTakeoverCount() + report.takeoverCount())
                        .setSentPickAttemptCount(counts.getSentPickAttemptCount() + report.pickAttemptCount());
            }
        }
        return startAgeMillis;
    }
}
