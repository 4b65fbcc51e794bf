package dev.koru.controller.state;

import dev.koru.api.rollout.GuardSpec;
import dev.koru.count.DistinctFilter;
import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CohortDay;
import dev.koru.gate.proto.GatePlan;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.wire.LocalGuard;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Fits a default guard to the history of its metric: the lowest thresholds that a good model reaches on at most 0.1% of the robots in
 * a week. Obstructions, faulty robots and bursts each get a part of that share. See journal/holds.md.
 */
public final class DefaultGuards {
    private static final double MAX_WEEKLY_SHARE = 0.0002;
    private static final double WEEK_SECONDS = 7 * 86_400;

    /** The incidents per robot-week that are assumed without a history: those of a daily obstruction in each cohort. */
    private static final double DEFAULT_WEEKLY_RATE = 10;

    private static final double PRIOR_EVENT_COUNT = 3;

    // An obstruction gives a robot a Poisson number of incidents with the first mean, or with the second if it is long.
    private static final double MEAN_OBSTRUCTION_COUNT = 5;
    private static final double LONG_OBSTRUCTION_COUNT = 7;

    /** A burst that outlasts a minute counts again in a guard, but not in the history. */
    private static final double MIN_REPEAT_SHARE = 0.03;

    /** In a smaller cohort, the distinct filter passes the alternating incidents of two obstructed robots. */
    private static final int MIN_FILTERED_ROBOT_COUNT = 7;

    // This share of the robots has this many times the fleet's rate.
    private static final double FAULTY_SHARE = 0.003;
    private static final double FAULTY_RATIO = 60;

    // The bursts of an obstruction reach this many events in the flood window with this probability for each incident,
    // and
    // each further event with the last one.
    private static final int MIN_FLOOD_EVENT_COUNT = 10;
    private static final double FLOOD_PROBABILITY = 0.001;
    private static final double FURTHER_EVENT_PROBABILITY = 0.35;

    /** The window grows with the count, so that an incident every two minutes reaches any count. */
    private static final int SECONDS_PER_INCIDENT = 120;

    private static final int MAX_COUNT = 100;

    /**
     * @param weeklyRate the incidents per robot-week of work
     * @param repeatShare the share of them that may come from obstructions
     */
    private record Baseline(double weeklyRate, double repeatShare) {}

    private DefaultGuards() {}

    /** Returns the guard of {@code metric} in {@code cohorts}, without a digest. */
    public static LocalGuard fitGuard(MetricDefinition metric, List<GatePlan.Cohort> cohorts, FleetHistory history) {
        Totals totals = new Totals();
        for (int ageDays = 0; ageDays <= FleetHistory.MAX_AGE_DAYS; ageDays++) {
            totals.addDay(metric.getId(), ageDays, cohorts, history);
        }
        return createGuard(metric.getName(), totals);
    }

    /** Returns the guard of a metric without a history. */
    static LocalGuard createGuard(String metricName) {
        return createGuard(metricName, new Totals());
    }

    private static LocalGuard createGuard(String metricName, Totals totals) {
        LocalGuard.Builder guard = LocalGuard.newBuilder().setMetric(metricName);
        if (metricName.equals(HoldLimits.FAILURE_METRIC)) {
            // No obstruction causes a failure, and a model that fails at once repeats that every 10 s.
            double weeklyRate = totals.eventCount / (totals.weekCount + 1);
            return guard.setCount(findCount(count -> toleratesFaultyRobots(weeklyRate, count)))
                    .setWindowSeconds(computeWindowSeconds(guard.getCount()))
                    .build();
        }
        Baseline baseline = totals.computeUpperBounds();
        int incidentCount = findCount(
                count -> toleratesObstructions(baseline, count) && toleratesFaultyRobots(baseline.weeklyRate, count));
        double furtherCount = Math.log(MAX_WEEKLY_SHARE / (baseline.weeklyRate * FLOOD_PROBABILITY))
                / Math.log(FURTHER_EVENT_PROBABILITY);
        return guard.setCount(incidentCount)
                .setWindowSeconds(computeWindowSeconds(incidentCount))
                .setFloodEventCount(MIN_FLOOD_EVENT_COUNT + (int) Math.max(0, Math.ceil(furtherCount)))
                .build();
    }

    private static int findCount(IntPredicate condition) {
        return IntStream.range(GuardSpec.DEFAULT_COUNT, MAX_COUNT)
                .filter(condition)
                .findFirst()
                .orElse(MAX_COUNT);
    }

    private static int computeWindowSeconds(int count) {
        return Math.max(GuardSpec.DEFAULT_WINDOW_SECONDS, SECONDS_PER_INCIDENT * count);
    }

    private static boolean toleratesObstructions(Baseline baseline, int count) {
        double obstructionCount = baseline.weeklyRate * baseline.repeatShare / MEAN_OBSTRUCTION_COUNT;
        return obstructionCount * computePoissonTail(LONG_OBSTRUCTION_COUNT, count) <= MAX_WEEKLY_SHARE;
    }

    private static boolean toleratesFaultyRobots(double weeklyRate, int count) {
        double faultyRate = FAULTY_RATIO * weeklyRate;
        double windowCount = faultyRate * computeWindowSeconds(count) / WEEK_SECONDS;
        return FAULTY_SHARE * faultyRate * computePoissonTail(windowCount, count - 1) <= MAX_WEEKLY_SHARE;
    }

    /** Returns the probability of at least {@code count} events. */
    private static double computePoissonTail(double mean, int count) {
        double term = Math.exp(-mean);
        double tail = 1;
        for (int index = 0; index < count; index++) {
            tail -= term;
            term *= mean / (index + 1);
        }
        return Math.max(0, tail);
    }

    private static final class Totals {
        private double weekCount;
        private double eventCount;

        // In the cohorts that show repeats: the incidents that passed the distinct filter, and those that would without
        // repeats.
        private double distinctCount;
        private double expectedDistinctCount;

        /** A day without any incident is left out, because the robots may not have reported the metric yet. */
        void addDay(int metricId, int ageDays, List<GatePlan.Cohort> cohorts, FleetHistory history) {
            double previousEventCount = eventCount;
            double seconds = 0;
            for (GatePlan.Cohort cohort : cohorts) {
                for (CohortDay day : history.getDays(cohort.getId())) {
                    if (day.getAgeDays() == ageDays) {
                        seconds += day.getWorkingSeconds();
                        addEvents(metricId, day, cohort.getRobotCount());
                    }
                }
            }
            weekCount += eventCount > previousEventCount ? seconds / WEEK_SECONDS : 0;
        }

        Baseline computeUpperBounds() {
            double weeklyRate = (eventCount + 2 * Math.sqrt(eventCount) + PRIOR_EVENT_COUNT)
                    / (weekCount + PRIOR_EVENT_COUNT / DEFAULT_WEEKLY_RATE);
            // The filter passes about a quarter of an obstruction's incidents.
            double droppedShare = 1 - (distinctCount - Math.sqrt(distinctCount)) / (expectedDistinctCount + 1);
            return new Baseline(weeklyRate, Math.min(1, Math.max(MIN_REPEAT_SHARE, droppedShare / 0.75)));
        }

        private void addEvents(int metricId, CohortDay day, int robotCount) {
            double count = metricId < day.getEventCountsCount() ? (double) day.getEventCounts(metricId) : 0;
            eventCount += count;
            if (metricId < day.getDistinctCountsCount() && robotCount >= MIN_FILTERED_ROBOT_COUNT) {
                distinctCount += (double) day.getDistinctCounts(metricId);
                // The filter blocks a robot only after its first incident.
                expectedDistinctCount +=
                        Math.max(Math.min(1, count), count * DistinctFilter.getPassingShare(robotCount));
            }
        }
    }
}
