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

    /** One cohort on one day. */
    private record Cell(PlannedCohort cohort, int ageDays, double count, double expectedCount) {
        Cell scaleExpectedCount(double factor) {
            return new Cell(cohort, ageDays, count, factor * expectedCount);
        }
    }

    /** Sums over the cells of one site, by day. */
    private static final class SiteTotals {
        private final double[] counts = new double[FleetHistory.MAX_AGE_DAYS + 1];
        private final double[] expectedCounts = new double[counts.length];

        static SiteTotals sumCells(List<Cell> cells) {
            SiteTotals totals = new SiteTotals();
            for (Cell cell : cells) {
                totals.counts[cell.ageDays()] += cell.count();
                totals.expectedCounts[cell.ageDays()] += cell.expectedCount();
            }
            return totals;
        }

        double computeLevel(int ageDays, double excludedCount, double excludedExpectedCount) {
            return (counts[ageDays] - excludedCount + 1) / (expectedCounts[ageDays] - excludedExpectedCount + 1);
        }
    }

    private final List<Map<Integer, List<Cell>>> cellsByScopeAndDay = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(0);

    HistorySplits(GatePlan plan, FleetHistory history, Metric metric) {
        plan.getPooledScopes().forEach(scope -> cellsByScopeAndDay.add(new TreeMap<>()));
        List<List<Cell>> sites = plan.getSites().stream()
                .map(site -> predictCounts(
                        site, history, metric, plan.getCalibration(metric).getFleetRate()))
                .toList();
        TrackedClasses tracked = plan.getDesign(0).getTrackedClasses();
        DailyClassLevels levels = new DailyClassLevels();
        for (List<Cell> site : metric.isBehavioral() ? sites : List.<List<Cell>>of()) {
            SiteTotals totals = SiteTotals.sumCells(site);
            for (Cell cell : site) {
                levels.addDay(
                        GatePlan.listClassScopes(cell.cohort()).stream()
                                .filter(tracked::containsClass)
                                .toList(),
                        cell.ageDays(),
                        cell.count(),
                        cell.expectedCount() * totals.computeLevel(cell.ageDays(), 0, 0));
            }
        }
        sites.forEach(site -> addSite(site.stream()
                .map(cell -> cell.scaleExpectedCount(
                        levels.computeFactor(GatePlan.listClassScopes(cell.cohort()), cell.ageDays())))
                .toList()));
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

    /** Returns the cells of a site, each with the count that its cohort's other days predict. */
    private static List<Cell> predictCounts(
            List<PlannedCohort> site, FleetHistory history, Metric metric, double fleetRate) {
        List<Cell> cells = new ArrayList<>();
        for (PlannedCohort cohort : site) {
            List<CohortDay> days = history.getDays(cohort.getId());
            HistoryTotals totals = HistoryTotals.sumDays(days, metric);
            for (CohortDay day : days.size() > 1 ? days : List.<CohortDay>of()) {
                HistoryTotals own = HistoryTotals.sumDays(List.of(day), metric);
                HistoryTotals others = new HistoryTotals(
                        totals.eventCount() - own.eventCount(), totals.exposureSeconds() - own.exposureSeconds());
                cells.add(new Cell(
                        cohort,
                        day.getAgeDays(),
                        own.eventCount(),
                        own.exposureSeconds() * others.estimateRate(fleetRate)));
            }
        }
        return cells;
    }

    private void addSite(List<Cell> site) {
        SiteTotals totals = SiteTotals.sumCells(site);
        for (Cell own : site) {
            if (own.expectedCount() > 0 && totals.expectedCounts[own.ageDays()] > own.expectedCount()) {
                Cell cell =
                        own.scaleExpectedCount(totals.computeLevel(own.ageDays(), own.count(), own.expectedCount()));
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
