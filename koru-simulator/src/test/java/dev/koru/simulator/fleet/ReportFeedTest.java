package dev.koru.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.koru.simulator.scenario.MetricTable;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportFeedTest {
    private static final String ONE_ROBOT = "fleet: {robots: 1}, rates: {per_robot_hour: 3600}, ";
    private static final String TWO_COHORTS = "fleet: {robots: 400, sites: 1, cohorts: 2}, ";

    /** A fleet without nuisance, whose first cohort is assigned the candidate at time 0. */
    private static final class RecordedFleet implements HealthSink {
        final List<Long> arrivalSeconds = new ArrayList<>();
        final List<Long> occurrenceSeconds = new ArrayList<>();
        final List<String> states = new ArrayList<>();
        final double[] completionCounts;
        final FleetModel model;
        final ReportFeed feed;
        long nowSeconds;

        RecordedFleet(String yaml) {
            model = FleetModel.create(ScenarioLoader.parse("{nuisance: {enabled: false}, " + yaml + "}"), 1);
            completionCounts = new double[model.getLayout().getCohorts().size()];
            feed = new ReportFeed(model, model.getLayout().getSites(), 0, 10, this);
            feed.startStage(model.createStageScript(1, BitSet.valueOf(new long[] {1})));
            assignModel(true);
        }

        RecordedFleet assignModel(boolean candidate) {
            feed.assignModel(model.getLayout().getCohorts().get(0), candidate);
            return this;
        }

        RecordedFleet runUntil(int seconds) {
            while (feed.getElapsedSeconds() < seconds) {
                feed.advanceOneSecond();
            }
            return this;
        }

        int getRobotCount(int cohort) {
            return model.getLayout().getCohorts().get(cohort).robotCount();
        }

        @Override
        public void advanceTime(long timeMillis) {
            nowSeconds = timeMillis / 1_000;
        }

        @Override
        public void setRobotState(int robotIndex, boolean working, boolean onCandidate) {
            states.add(nowSeconds + (!working ? " idle" : onCandidate ? " candidate" : " old"));
        }

        @Override
        public void markSilent(int robotIndex, boolean orderly) {
            states.add(nowSeconds + (orderly ? " stopped" : " silent"));
        }

        @Override
        public void addIncident(int robotIndex, int metric, boolean onCandidate, int ageSeconds) {
            if (metric == MetricTable.TAKEOVER) {
                arrivalSeconds.add(nowSeconds);
                occurrenceSeconds.add(nowSeconds - ageSeconds);
            }
        }

        @Override
        public void addCrash(int robotIndex, boolean onCandidate) {
            states.add(nowSeconds + " crash");
        }

        @Override
        public void addLateWork(int robotIndex, boolean onCandidate, int workingSeconds) {
            states.add(nowSeconds + " late " + (onCandidate ? "candidate " : "old ") + workingSeconds);
        }

        @Override
        public void addSums(int cohortIndex, int metric, double numerator, double denominator) {
            completionCounts[cohortIndex] += numerator;
        }
    }

    private static RecordedFleet recordOneRobot(String effect) {
        return new RecordedFleet(ONE_ROBOT + "effects: [{" + effect + "}]").runUntil(300);
    }

    @Test
    void takesOverNoCompletionsFromATaskThatHasNone() {
        String fleet = "fleet: {robots: 400, sites: 1, cohorts: 40, drawn: true}";
        double[] expectedCounts = new RecordedFleet(fleet).runUntil(600).completionCounts;
        RecordedFleet slowed = new RecordedFleet(fleet + ", effects: [{metrics: [throughput, stuck], factor: 0.5}]");
        slowed.model
                .getLayout()
                .getCohorts()
                .forEach(cohort -> slowed.feed.assignModel(cohort, expectedCounts[cohort.index()] == 0));

        assertThat(expectedCounts).contains(0.0);
        assertThat(Arrays.stream(slowed.runUntil(600).completionCounts).sum())
                .isCloseTo(Arrays.stream(expectedCounts).sum(), withinPercentage(3));
    }

    @Test
    void delaysTheIncidentsOfAShortGap() {
        RecordedFleet fleet = recordOneRobot("kind: outage, onset: 26.5s, duration: 8s");

        assertThat(fleet.states).containsExactly("0 old", "1 candidate", "35 candidate");
        assertThat(fleet.arrivalSeconds).noneMatch(second -> second > 27 && second < 35);
        assertThat(fleet.occurrenceSeconds).isEqualTo(new RecordedFleet(ONE_ROBOT).runUntil(300).occurrenceSeconds);
    }

    @Test
    void reportsSilenceAndThenTheBacklogOfALongGap() {
        RecordedFleet fleet = recordOneRobot("kind: outage, onset: 20s, duration: 60s");

        assertThat(fleet.states)
                .containsExactly("0 old", "1 candidate", "30 silent", "80 candidate", "80 late candidate 50");
        assertThat(fleet.occurrenceSeconds).isEqualTo(new RecordedFleet(ONE_ROBOT).runUntil(300).occurrenceSeconds);
    }

    @Test
    void revertsARobotUntilItRenewsItsLease() {
        RecordedFleet fleet = new RecordedFleet(
                        ONE_ROBOT + "scripted_nuisance: [{kind: outage, onset: 20s, duration: 200s}]")
                .runUntil(300);

        assertThat(fleet.states)
                .endsWith("30 silent", "220 old", "220 late old 80", "220 late candidate 110", "221 candidate");
    }

    @Test
    void retriesACrashedCandidateOnce() {
        assertThat(recordOneRobot("kind: crash, onset: 5s, mean_interval: 10ms").states)
                .containsExactly("0 old", "1 candidate", "6 crash", "6 old", "17 candidate", "18 crash", "18 old");
    }

    @Test
    void reportsACandidateThatNeverLoads() {
        assertThat(recordOneRobot("kind: load_failure").states).containsExactly("0 old", "1 crash", "12 crash");
    }

    @Test
    void reportsAShutdownAsOrderly() {
        assertThat(new RecordedFleet(ONE_ROBOT + "scripted_nuisance: [{kind: shutdown, onset: 20s}]")
                        .runUntil(60)
                        .states)
                .endsWith("20 idle", "21 stopped");
    }

    @Test
    void stallsAndDelaysReportsWithoutLosingAny() {
        RecordedFleet fleet = new RecordedFleet(
                        ONE_ROBOT + "evaluation: {field: {max_report_delay: 1s, fleet_stall: 20s}}")
                .runUntil(401);

        assertThat(fleet.arrivalSeconds).noneMatch(second -> second > 301 && second < 321);
        assertThat(fleet.occurrenceSeconds).isEqualTo(new RecordedFleet(ONE_ROBOT).runUntil(400).occurrenceSeconds);
    }

    @Test
    void startsTheHarmWhenARobotFirstRunsTheCandidate() {
        RecordedFleet fleet = new RecordedFleet(ONE_ROBOT
                + "effects: [{factor: 2}], evaluation: {field: {min_switch_time: 30s, max_switch_time: 30s}}");

        assertThat(fleet.runUntil(60).feed.getExposure().getHarmOnsetSeconds()).isEqualTo(30);
    }

    @Test
    void keepsADrawnSwitchTimeForTheWholeTrial() {
        RecordedFleet fleet =
                new RecordedFleet(TWO_COHORTS + "evaluation: {field: {max_switch_time: 90s, drawn_switch_time: true}}");

        IntSummaryStatistics switchSeconds = fleet.runUntil(100).states.stream()
                .filter(state -> state.endsWith(" candidate"))
                .mapToInt(state -> Integer.parseInt(state.substring(0, state.indexOf(' '))))
                .summaryStatistics();

        assertThat(switchSeconds.getCount()).isEqualTo(fleet.getRobotCount(0));
        assertThat(switchSeconds.getMax()).isBetween(5, 91);
        assertThat(switchSeconds.getMin()).isCloseTo(switchSeconds.getMax(), withinPercentage(25));
    }

    @Test
    void limitsAnEffectByModelAgeAndCarryOver() {
        RecordedFleet fleet = new RecordedFleet(TWO_COHORTS
                + "rates: {per_robot_hour: 0}, effects: [{added_per_hour: 3600, min_model_age: 20s, carry_over: 30s}]");

        fleet.runUntil(100).assignModel(false).runUntil(200);

        assertThat(fleet.occurrenceSeconds).startsWith(22L).endsWith(131L);
        assertThat(fleet.feed.sumExcessIncidents()).isEqualTo(fleet.occurrenceSeconds.size());
    }

    @Test
    void countsOnlyTheExcessOverTheOldModel() {
        RecordedFleet fleet = new RecordedFleet(TWO_COHORTS + "rates: {per_robot_hour: 60}, effects: [{factor: 3}]");

        assertThat(fleet.runUntil(3_600).feed.sumExcessIncidents())
                .isCloseTo(120.0 * fleet.getRobotCount(0), withinPercentage(3));
    }

    @Test
    void movesHalfOfTheLostThroughputToTheControls() {
        RecordedFleet fleet = new RecordedFleet(
                        TWO_COHORTS + "effects: [{metrics: [throughput], factor: 0.8, ramp: 1h}]")
                .runUntil(3_600);

        double lostCount = 30.0 * fleet.getRobotCount(0);
        assertThat(fleet.completionCounts[0])
                .isCloseTo(300 * fleet.getRobotCount(0) - lostCount, withinPercentage(1.5));
        assertThat(fleet.completionCounts[1])
                .isCloseTo(300 * fleet.getRobotCount(1) + lostCount / 2, withinPercentage(1.5));
    }
}
