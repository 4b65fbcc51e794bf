package dev.koru.gate.design;

import dev.koru.count.DistinctFilter;
import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CohortDay;
import java.util.Arrays;
import java.util.stream.Stream;

/** One metric's history, with each scope's bad days scaled down to its median daily rate. */
final class TrimmedHistory {
    private static final int DAY_COUNT = FleetHistory.MAX_AGE_DAYS + 1;
    private static final int MIN_DAY_COUNT = 3;
    private static final double MARGIN = 1.2;

    private final Layout layout;
    private final double[][] seconds;
    private final double[][] countedCounts;
    private final double[][] debouncedCounts;

    TrimmedHistory(Layout layout, FleetHistory history, int metricId) {
        this.layout = layout;
        seconds = new double[DAY_COUNT][layout.getCohortCount()];
        countedCounts = new double[DAY_COUNT][layout.getCohortCount()];
        debouncedCounts = new double[DAY_COUNT][layout.getCohortCount()];
        layout.streamCohorts()
                .forEach(cohort ->
                        history.getDays(layout.getCohortId(cohort)).forEach(day -> addDay(cohort, day, metricId)));
        for (int day = 0; day < DAY_COUNT; day++) {
            // A day without any event may not have covered the metric.
            if (Arrays.stream(debouncedCounts[day]).sum() == 0) {
                Arrays.fill(seconds[day], 0);
            }
        }
        for (int scope = layout.getFleetScope(); scope >= 0; scope--) {
            trimScope(layout.getMembers(scope));
        }
    }

    /** Returns the metric's columns in the layout of {@link Baselines}. */
    Stream<double[]> streamColumns() {
        return Stream.of(seconds, countedCounts, debouncedCounts)
                .map(days -> layout.streamCohorts()
                        .mapToDouble(cohort -> Math.rint(Arrays.stream(days)
                                .mapToDouble(day -> day[cohort])
                                .sum()))
                        .toArray());
    }

    private void addDay(int cohort, CohortDay day, int metricId) {
        int age = day.getAgeDays();
        seconds[age][cohort] +=
                metricId < day.getExposureSecondsCount() ? day.getExposureSeconds(metricId) : day.getWorkingSeconds();
        if (metricId < day.getEventCountsCount()) {
            double count = (double) day.getEventCounts(metricId);
            debouncedCounts[age][cohort] += count;
            countedCounts[age][cohort] += metricId < day.getDistinctCountsCount()
                    ? (double) day.getDistinctCounts(metricId)
                    : count * DistinctFilter.getPassingShare(layout.getRobotCount(cohort));
        }
    }

    private void trimScope(int[] cohorts) {
        double[] dailyCounts = new double[DAY_COUNT];
        double[] dailySeconds = new double[DAY_COUNT];
        double[] rates = new double[DAY_COUNT];
        int rateCount = 0;
        for (int day = 0; day < DAY_COUNT; day++) {
            for (int cohort : cohorts) {
                dailyCounts[day] += countedCounts[day][cohort];
                dailySeconds[day] += seconds[day][cohort];
            }
            if (dailySeconds[day] > 0) {
                rates[rateCount++] = (dailyCounts[day] + 0.5) / dailySeconds[day];
            }
        }
        Arrays.sort(rates, 0, rateCount);
        for (int day = 0; day < DAY_COUNT && rateCount >= MIN_DAY_COUNT; day++) {
            double expectedCount = rates[rateCount / 2] * dailySeconds[day];
            if (dailyCounts[day] > MARGIN * expectedCount + 3 * Math.sqrt(expectedCount)) {
                for (int cohort : cohorts) {
                    countedCounts[day][cohort] *= expectedCount / dailyCounts[day];
                    debouncedCounts[day][cohort] *= expectedCount / dailyCounts[day];
                }
            }
        }
    }
}
