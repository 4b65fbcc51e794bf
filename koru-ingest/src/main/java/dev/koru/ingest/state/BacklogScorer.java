package dev.koru.ingest.state;

import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.segment.EncodedBlock;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricTag;
import dev.koru.protocol.report.ReportCursor;
import java.util.List;

/** Summarizes raw reports whose own summaries never arrived, so that an outage hides neither events nor working time. */
final class BacklogScorer {
    /** The counter judges the age of a whole summary by its end. */
    private static final int MAX_INTERVAL_MILLIS = 5000;

    private static final HealthReport REPORT_WITHOUT_EVENTS = new HealthReport(0, false, 0, 0, 0, 0, 0);

    private final EvidenceRecorder recorder;
    private final long minEndMillis;
    private final int counterFlags;
    private int intervalMillis;
    private int workingMillis;
    private int pickAttemptCount;

    /** By name index. */
    private final int[] counterSums = new int[MetricNames.MAX_COUNT];

    /**
     * {@code recorder} must have selected the source of the reports. None of them ended before {@code minEndMillis}. Each
     * summary gets {@code counterFlags}.
     */
    BacklogScorer(EvidenceRecorder recorder, long minEndMillis, int counterFlags) {
        this.counterFlags = counterFlags;
        this.minEndMillis = minEndMillis;
        this.recorder = recorder;
    }

    /** Scores the reports of {@code block} whose sequence numbers are in {@code ranges}. */
    void scoreRanges(EncodedBlock block, List<RangeSet.Range> ranges, long arrivalMillis) {
        for (EncodedBlock part : BlockSplitter.splitBlock(block, block.isGap() ? List.of() : ranges, Long.MAX_VALUE)) {
            scoreReports(part, BlockTotals.sumReports(part.openCursor(), part.reportCount()), arrivalMillis);
        }
    }

    /** Scores all reports of {@code block}. An ordinary frame's block becomes one summary, without being decoded. */
    void scoreBlock(EncodedBlock block, BlockTotals totals, boolean hasReadings, long arrivalMillis) {
        int totalMillis = block.openCursor().readIntervalMillis() + totals.spanMillis();
        if (hasReadings || totals.hasEvents() || totalMillis >= MAX_INTERVAL_MILLIS) {
            scoreReports(block, totals, arrivalMillis);
            return;
        }
        intervalMillis = totalMillis;
        workingMillis = totals.workingMillis();
        pickAttemptCount = totals.pickAttemptCount();
        addSummary(REPORT_WITHOUT_EVENTS, Math.max(minEndMillis, arrivalMillis - block.ageMillis()));
    }

    /** A summary ends at each report that has an event, so every event keeps its time. */
    private void scoreReports(EncodedBlock block, BlockTotals totals, long arrivalMillis) {
        long endMillis = arrivalMillis - block.ageMillis() - totals.spanMillis();
        ReportCursor cursor = block.openCursor();
        for (int index = 0; index < block.reportCount(); index++) {
            HealthReport report = cursor.readFixedFields();
            endMillis += index == 0 ? 0 : report.intervalMillis();
            intervalMillis += report.intervalMillis();
            workingMillis += report.working() ? report.intervalMillis() : 0;
            pickAttemptCount += report.pickAttemptCount();
            boolean hasNamedEvents = sumCounters(cursor);
            if (hasNamedEvents
                    || hasEvents(report)
                    || intervalMillis >= MAX_INTERVAL_MILLIS
                    || !cursor.hasRemaining()) {
                addSummary(report, Math.max(minEndMillis, endMillis));
            }
        }
    }

    /** Returns true if one of the report's counters has an event. */
    private boolean sumCounters(ReportCursor cursor) {
        boolean hasEvents = false;
        while (cursor.hasReading()) {
            int tag = cursor.readReading();
            int nameIndex = MetricTag.getNameIndex(tag);
            if (MetricTag.isCounter(tag) && cursor.getReadingCode() > 0 && recorder.isAdditive(nameIndex)) {
                counterSums[nameIndex] += cursor.getReadingCode();
                hasEvents |= recorder.isIncident(nameIndex);
            }
        }
        return hasEvents;
    }

    private void addSummary(HealthReport last, long endMillis) {
        recorder.selectCohortAt(endMillis);
        recorder.addSummary(
                endMillis,
                intervalMillis,
                workingMillis,
                last.takeoverCount(),
                last.stuckCount(),
                last.safetyStopCount(),
                last.pickFailureCount(),
                pickAttemptCount,
                counterFlags);
        for (int nameIndex = 0; nameIndex < counterSums.length; nameIndex++) {
            if (counterSums[nameIndex] > 0) {
                recorder.onCounter(nameIndex, counterSums[nameIndex]);
                counterSums[nameIndex] = 0;
            }
        }
        intervalMillis = 0;
        workingMillis = 0;
        pickAttemptCount = 0;
    }

    private static boolean hasEvents(HealthReport report) {
        return report.takeoverCount() + report.stuckCount() + report.safetyStopCount() + report.pickFailureCount() > 0;
    }
}
