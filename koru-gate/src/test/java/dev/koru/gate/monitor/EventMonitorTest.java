package dev.koru.gate.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.koru.gate.Metric;
import dev.koru.gate.TestFleet;
import dev.koru.gate.TestRollout;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.history.HistoryRow;
import dev.koru.gate.history.HistoryTotals;
import dev.koru.gate.plan.StageSpec;
import dev.koru.gate.proto.CohortDay;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventMonitorTest {
    private static final long MODEL = 5;

    private final EventMonitor monitor = new EventMonitor();

    @Test
    void repeatedEventsAreOneIncidentAndTheRestIsNoExposure() {
        startWorkingCohort(12);
        for (int second = 0; second < 3; second++) {
            monitor.advanceTime(second * 10_000L);
            monitor.addEvent(0, Metric.STUCK);
        }
        monitor.advanceTime(1_000_000);

        assertThat(sumHistory(0, Metric.STUCK)).isEqualTo(new HistoryTotals(1, 12_000 - 20 - 54));
        assertThat(sumHistory(0, Metric.TAKEOVER)).isEqualTo(new HistoryTotals(0, 12_000));
    }

    @Test
    void restThatEndsWhileTheRobotIsIdleLeavesItsExposureIntact() {
        startWorkingCohort(1);
        monitor.addEvent(0, Metric.STUCK);
        monitor.setRobotState(0, false, MODEL);
        monitor.advanceTime(1_000_000);
        monitor.setRobotState(0, true, MODEL);
        monitor.advanceTime(1_010_000);

        assertThat(sumHistory(0, Metric.STUCK)).isEqualTo(new HistoryTotals(1, 10));
    }

    @Test
    void robotIsQuarantinedUntilOtherRobotsHaveIncidents() {
        startWorkingCohort(12);
        int[] robotIds = IntStream.range(-8, 22)
                .map(i -> i < 0 || i == 21 ? 0 : 1 + i % 11)
                .toArray();
        for (int i = 0; i < robotIds.length; i++) {
            monitor.advanceTime(i * 1_000_000L);
            monitor.addEvent(robotIds[i], Metric.STUCK);
        }

        assertThat(sumHistory(0, Metric.STUCK).eventCount()).isEqualTo(robotIds.length - 2);
    }

    @Test
    void faultyRobotDoesNotEndTheQuarantineOfAnother() {
        startWorkingCohort(12);
        for (int i = 0; i <= 100; i++) {
            monitor.advanceTime(i * 500_000L);
            monitor.addEvent(i < 6 || i == 100 ? 0 : 1, Metric.STUCK);
        }

        assertThat(sumHistory(0, Metric.STUCK).eventCount()).isEqualTo(12);
    }

    @Test
    void eventsDuringARestLeadToQuarantineUnlessTheyAreQuickRepeats() {
        startWorkingCohort(12);
        for (int second = 0; second <= 300; second += 10) {
            monitor.advanceTime(second * 1000L);
            monitor.addEvent(0, Metric.STUCK);
            if (second % 60 == 0) {
                monitor.addEvent(0, Metric.TAKEOVER);
            }
        }
        monitor.advanceTime(1_000_000);
        monitor.addEvent(0, Metric.STUCK);
        monitor.addEvent(0, Metric.TAKEOVER);

        assertThat(sumHistory(0, Metric.STUCK).eventCount()).isEqualTo(2);
        assertThat(sumHistory(0, Metric.TAKEOVER).eventCount()).isEqualTo(1);
    }

    @Test
    void continuousEventsInATinyCohortKeepCounting() {
        startWorkingCohort(2);
        for (int second = 0; second < 540; second++) {
            monitor.advanceTime(second * 1000L);
            monitor.addEvent(0, Metric.STUCK);
        }

        assertThat(sumHistory(0, Metric.STUCK).eventCount()).isEqualTo(10);
    }

    @Test
    void eventsOfOtherMetricsExtendARestButStartNone() {
        startWorkingCohort(12);
        for (int second = 0; second <= 400; second += 40) {
            monitor.advanceTime(second * 1000L);
            monitor.addEvent(0, Metric.STUCK);
            if (second % 200 == 0) {
                monitor.addEvent(0, Metric.TAKEOVER);
                monitor.addEvent(1, Metric.TAKEOVER);
            }
        }

        assertThat(sumHistory(0, Metric.TAKEOVER).eventCount()).isEqualTo(1 + 3);
    }

    @Test
    void frequentMetricDoesNotKeepARobotRestingInARareOne() {
        startWorkingCohort(12);
        monitor.importHistory(
                FleetHistory.fromRows(List.of(new HistoryRow(0, 0, 3_600_000, 1000, 1000, 1000, 120_000, 0, 0))));
        for (int second = 0; second <= 420; second += 30) {
            monitor.advanceTime(second * 1000L);
            monitor.addEvent(0, Metric.PICK_FAILURE);
            if (second % 210 == 0) {
                monitor.addEvent(0, Metric.TAKEOVER);
            }
        }

        assertThat(monitor.exportHistory().getDays(0).get(0).getEventCounts(Metric.TAKEOVER.ordinal()))
                .isEqualTo(3);
    }

    @Test
    void idleRobotsAndOtherModelsAddNeitherEventsNorExposure() {
        startWorkingCohort(3);
        monitor.setRobotState(0, false, MODEL);
        monitor.setRobotState(1, true, MODEL + 1);
        monitor.addEvent(0, Metric.STUCK);
        monitor.addEvent(1, Metric.STUCK);
        monitor.addEvent(999, Metric.STUCK);
        monitor.advanceTime(10_000);

        assertThat(sumHistory(0, Metric.STUCK)).isEqualTo(new HistoryTotals(0, 10));
    }

    @Test
    void robotsThatGoSilentTogetherAreOneEvent() {
        startWorkingCohort(12);
        monitor.advanceTime(10_000);
        IntStream.range(0, 12).forEach(monitor::markSilent);

        assertThat(sumHistory(0, Metric.SILENCE)).isEqualTo(new HistoryTotals(1, 120));
    }

    @Test
    void robotWithABadRadioIsQuarantinedInTheSilenceMetric() {
        startWorkingCohort(12);
        for (int gap = 1; gap <= 10; gap++) {
            monitor.advanceTime(gap * 1_000_000L);
            monitor.markSilent(0);
            monitor.setRobotState(0, true, MODEL);
        }

        assertThat(sumHistory(0, Metric.SILENCE).eventCount()).isEqualTo(6);
    }

    @Test
    void movedRobotCountsInItsNewCohort() {
        startWorkingCohort(2);
        monitor.addEvent(1, Metric.STUCK);
        monitor.configure(
                List.of(new MonitoredCohort(0, 0, MODEL, List.of(0)), new MonitoredCohort(1, 0, MODEL, List.of(1))),
                List.of());
        monitor.advanceTime(10_000);
        monitor.addEvent(1, Metric.STUCK);

        assertThat(sumHistory(0, Metric.STUCK)).isEqualTo(new HistoryTotals(1, 10));
        assertThat(sumHistory(1, Metric.STUCK)).isEqualTo(new HistoryTotals(1, 10));
    }

    @Test
    void duplicateRobotIsRefusedAndChangesNothing() {
        startWorkingCohort(2);

        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        monitor.configure(List.of(new MonitoredCohort(3, 0, MODEL, List.of(4, 4))), List.of()))
                .withMessageContaining("Robot id 4");
        monitor.advanceTime(1000);
        assertThat(sumHistory(0, Metric.STUCK).exposureSeconds()).isEqualTo(2);
    }

    @Test
    void historyKeepsTheLastWeekOfImportedAndRecordedDays() {
        startWorkingCohort(1);
        monitor.importHistory(new TestFleet(1, 2, 1).createHistory());
        monitor.advanceTime(FleetHistory.DAY_MILLIS);
        monitor.advanceTime(2 * FleetHistory.DAY_MILLIS + 1000);

        FleetHistory history = monitor.exportHistory();

        assertThat(history.getCohortCount()).isEqualTo(1);
        assertThat(history.getDays(0)).extracting(CohortDay::getAgeDays).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
        assertThat(history.getDays(0))
                .extracting(day -> day.getEventCounts(0))
                .containsExactly(0L, 0L, 0L, 288L, 288L, 288L, 288L, 288L);
    }

    @Test
    void timeOnACandidateIsNotHistory() {
        TestRollout rollout = new TestRollout(new TestFleet(1, 2, 1), StageSpec.DEFAULTS, 1);
        rollout.runUntilAlarm(10);

        FleetHistory history = rollout.monitors.get(0).exportHistory();

        assertThat(history.getDays(rollout.plan.getCanaryCohortIds(0).get(0))).isEmpty();
        assertThat(history.getDays(rollout.plan.getHoldbackCohortIds().get(0))).hasSize(1);
    }

    private void startWorkingCohort(int robotCount) {
        List<Integer> robotIds = IntStream.range(0, robotCount).boxed().toList();
        monitor.configure(List.of(new MonitoredCohort(0, 0, MODEL, robotIds)), List.of());
        robotIds.forEach(robotId -> monitor.setRobotState(robotId, true, MODEL));
    }

    private HistoryTotals sumHistory(int cohortId, Metric metric) {
        return HistoryTotals.sumDays(monitor.exportHistory().getDays(cohortId), metric);
    }
}
