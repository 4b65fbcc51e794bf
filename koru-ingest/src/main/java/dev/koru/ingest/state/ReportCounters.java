package dev.koru.ingest.state;

import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.wire.ReportCounts;

/** A mutable {@link ReportCounts}. */
final class ReportCounters {
    static final int FIELD_COUNT = 10;

    long reportCount;
    long lateReportCount;
    long gapReportCount;
    long duplicateReportCount;
    private long workingMillis;
    private long stuckCount;
    private long safetyStopCount;
    private long takeoverCount;
    private long pickFailureCount;
    private long pickAttemptCount;

    /** Reads the fields that {@link #addTo} has accumulated in {@code totals} from {@code offset}. */
    static ReportCounts toCounts(long[] totals, int offset) {
        return ReportCounts.newBuilder()
                .setReportCount(totals[offset])
                .setLateReportCount(totals[offset + 1])
                .setGapReportCount(totals[offset + 2])
                .setDuplicateReportCount(totals[offset + 3])
                .setWorkingMillis(totals[offset + 4])
                .setStuckCount(totals[offset + 5])
                .setSafetyStopCount(totals[offset + 6])
                .setTakeoverCount(totals[offset + 7])
                .setPickFailureCount(totals[offset + 8])
                .setPickAttemptCount(totals[offset + 9])
                .build();
    }

    static ReportCounters fromCounts(ReportCounts counts) {
        ReportCounters counters = new ReportCounters();
        counters.reportCount = counts.getReportCount();
        counters.lateReportCount = counts.getLateReportCount();
        counters.gapReportCount = counts.getGapReportCount();
        counters.duplicateReportCount = counts.getDuplicateReportCount();
        counters.workingMillis = counts.getWorkingMillis();
        counters.stuckCount = counts.getStuckCount();
        counters.safetyStopCount = counts.getSafetyStopCount();
        counters.takeoverCount = counts.getTakeoverCount();
        counters.pickFailureCount = counts.getPickFailureCount();
        counters.pickAttemptCount = counts.getPickAttemptCount();
        return counters;
    }

    void addTotals(BlockTotals totals) {
        workingMillis += totals.workingMillis();
        stuckCount += totals.stuckCount();
        safetyStopCount += totals.safetyStopCount();
        takeoverCount += totals.takeoverCount();
        pickFailureCount += totals.pickFailureCount();
        pickAttemptCount += totals.pickAttemptCount();
    }

    void addTo(long[] totals, int offset) {
        totals[offset] += reportCount;
        totals[offset + 1] += lateReportCount;
        totals[offset + 2] += gapReportCount;
        totals[offset + 3] += duplicateReportCount;
        totals[offset + 4] += workingMillis;
        totals[offset + 5] += stuckCount;
        totals[offset + 6] += safetyStopCount;
        totals[offset + 7] += takeoverCount;
        totals[offset + 8] += pickFailureCount;
        totals[offset + 9] += pickAttemptCount;
    }
}
