package dev.koru.simulator.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.report.EventCounts;
import dev.koru.api.report.ReportTotals;
import dev.koru.simulator.wire.ReportCounts;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExactReportCountsTest {
    private final HistoryFixture history = new HistoryFixture();
    private final ReportCounts.Builder counts = history.robot
            .getReportsBuilder()
            .setProducedCount(100)
            .setSentCount(100)
            .setAcknowledgedCount(100)
            .setSentLateCount(10)
            .setSentTakeoverCount(3);

    @Test
    void acceptsEqualTotals() {
        storeTotals(100, 10, 0, 3);
        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void countsLostReports() {
        storeTotals(93, 10, 0, 3);
        assertThat(history.checkHistory().getCount(Rule.REPORT_LOST)).isEqualTo(7);
    }

    @Test
    void countsAllReportsOfARobotWithoutTotalsAsLost() {
        assertThat(history.checkHistory().getCount(Rule.REPORT_LOST)).isEqualTo(100);
    }

    @Test
    void countsReportsThatTheAgentNeverSentAsLost() {
        counts.setProducedCount(105).setUnsyncedCount(2);
        storeTotals(100, 10, 0, 3);
        assertThat(history.checkHistory().getCount(Rule.REPORT_LOST)).isEqualTo(3);
    }

    @Test
    void aCrashDoesNotExcuseTheLossOfAcknowledgedReports() {
        counts.setUnsyncedCount(5);
        storeTotals(99, 10, 0, 3);
        assertThat(history.findBrokenRules()).containsExactly(Rule.REPORT_LOST);
    }

    @Test
    void detectsAGapThatTheRobotDidNotDeclare() {
        storeTotals(80, 10, 20, 3);
        assertThat(history.checkHistory().getCount(Rule.REPORT_LOST)).isEqualTo(20);
    }

    @Test
    void detectsTimelyReportsThatAreFlaggedLate() {
        counts.setTimelyCount(85);
        storeTotals(100, 16, 0, 3);
        assertThat(history.findBrokenRules()).containsExactly(Rule.TIMELY_REPORT_FLAGGED);
    }

    @Test
    void acceptsADeclaredGap() {
        counts.setSentGapCount(20);
        storeTotals(80, 0, 20, 1);
        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void countsDuplicates() {
        storeTotals(104, 10, 0, 3);
        assertThat(history.checkHistory().getCount(Rule.REPORT_DOUBLE_COUNTED)).isEqualTo(4);
    }

    @Test
    void detectsDifferentEventCounts() {
        storeTotals(100, 10, 0, 4);
        assertThat(history.findBrokenRules()).containsExactly(Rule.REPORT_ALTERED);
    }

    @Test
    void detectsMissingLateFlags() {
        storeTotals(100, 9, 0, 3);
        assertThat(history.findBrokenRules()).containsExactly(Rule.LATE_REPORT_NOT_FLAGGED);
    }

    private void storeTotals(long reportCount, long lateCount, long gapCount, long takeoverCount) {
        history.storedTotals.put(
                "robot",
                new ReportTotals.RobotTotals(
                        "robot",
                        reportCount,
                        lateCount,
                        gapCount,
                        new EventCounts(takeoverCount, 0, 0, 0, 0),
                        List.of()));
    }
}
