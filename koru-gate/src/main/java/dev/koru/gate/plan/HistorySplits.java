package dev.koru.gate.plan;

import dev.koru.gate.Metric;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.history.HistoryTotals;
import dev.koru.gate.proto.CohortDay;
import dev.koru.gate.proto.PlannedCohort;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A/A splits of one metric's history. A split takes one day as the rollout and the other days as its history, draws
 * canaries, and compares them with the rest of their sites. No model differs, so its rate ratio is the baselines' error.
 */
final class HistorySplits {
    private static final int SPLITS_PER_DAY = 16;

    /** The errors of more cohorts than this average out, and only that of their class remains. */
    private static final int MAX_CANARY_COUNT = 300;

    /** One cohort on one day, with the count that the other days and the rest of its site predict. */
    private record Cell(double count, double expectedCount) {}

    private final List<Map<Integer, List<Cell>>> cellsByScopeAndDay = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(0);

    HistorySplits(GatePlan plan, FleetHistory history, Metric metric) {
        plan.getPooledScopes().forEach(scope -> cellsByScopeAndDay.add(new TreeMap<>()));
        plan.getSites()
                .forEach(site -> addSite(
                        site, history, metric, plan.getCalibration(metric).getFleetRate()));
    }

    /** Returns the number of targeted cohort-days that can be a split's canary. */
    int countCohortDays() {
        return cellsByScopeAndDay.get(GatePlan.FLEET_SCOPE).values().stream()
                .mapToInt(List::size)
                .sum();
    }

    /**
     * Draws splits with {@code canaryCount} cohorts of a pooled scope, and returns their rate ratios.
     *
     * @param variance the expected variance of the log ratio, to which the counts' own Poisson noise is compared
     */
    double[] drawRateRatios(int scope, int canaryCount, double variance) {
        return cellsByScopeAndDay.get(scope).values().stream()
                .flatMapToDouble(cells -> IntStream.range(0, SPLITS_PER_DAY)
                        .mapToDouble(split -> drawRateRatio(cells, canaryCount, variance)))
                .toArray();
    }

    private double drawRateRatio(List<Cell> cells, int canaryCount, double variance) {
        double count = HistoryTotals.PRIOR_EVENT_COUNT;
        double expectedCount = HistoryTotals.PRIOR_EVENT_COUNT;
        for (int canary = 0; canary < Math.min(MAX_CANARY_COUNT, canaryCount); canary++) {
            Cell cell = cells.get(random.nextInt(cells.size()));
            count += cell.count();
            expectedCount += cell.expectedCount();
        }
        return Math.pow(count / expectedCount, Math.sqrt(variance / (variance + 1 / expectedCount)));
    }

    private void addSite(List<PlannedCohort> site, FleetHistory history, Metric metric, double fleetRate) {
        record Observation(PlannedCohort cohort, int ageDays, double count, double baselineCount) {}
        List<Observation> observations = new ArrayList<>();
        double[] siteCounts = new double[FleetHistory.MAX_AGE_DAYS + 1];
        double[] siteBaselineCounts = new double[siteCounts.length];
        for (PlannedCohort cohort : site) {
            List<CohortDay> days = history.getDays(cohort.getId());
            HistoryTotals totals = HistoryTotals.sumDays(days, metric);
            for (CohortDay day : days.size() > 1 ? days : List.<CohortDay>of()) {
                HistoryTotals own = HistoryTotals.sumDays(List.of(day), metric);
                HistoryTotals others = new HistoryTotals(
                        totals.eventCount() - own.eventCount(), totals.exposureSeconds() - own.exposureSeconds());
                double baselineCount = own.exposureSeconds() * others.estimateRate(fleetRate);
                observations.add(new Observation(cohort, day.getAgeDays(), own.eventCount(), baselineCount));
                siteCounts[day.getAgeDays()] += own.eventCount();
                siteBaselineCounts[day.getAgeDays()] += baselineCount;
            }
        }
        for (Observation own : observations) {
            double otherBaselineCount = siteBaselineCounts[own.ageDays()] - own.baselineCount();
            if (own.baselineCount() > 0 && otherBaselineCount > 0) {
                double level = (siteCounts[own.ageDays()] - own.count() + 1) / (otherBaselineCount + 1);
                Cell cell = new Cell(own.count(), level * own.baselineCount());
                for (int scope : own.cohort().getScopesList()) {
                    cellsByScopeAndDay
                            .get(scope)
                            .computeIfAbsent(own.ageDays(), age -> new ArrayList<>())
                            .add(cell);
                }
            }
        }
    }
}
