package dev.koru.gate.plan;

import dev.koru.gate.Metric;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.history.HistoryTotals;
import dev.koru.gate.proto.Calibration;
import dev.koru.gate.proto.CohortDay;
import dev.koru.gate.proto.PlannedCohort;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Estimates how far rates drift from their baselines, by A/A splits of the history. On each day, each cohort and each
 * class is compared with the rest of its sites. The variance beyond Poisson noise is drift (method of moments).
 */
final class DriftCalibration {
    /** Lower limits, because a week of days cannot show slower changes. */
    private static final double MIN_COHORT_DRIFT = 0.12;

    private static final double MIN_WITHIN_CLASS_DRIFT = 0.1;
    private static final double MIN_CLASS_DRIFT = 0.05;
    /** A small fleet cannot measure its drift precisely, so it assumes more. */
    private static final double MIN_UNMEASURED_COHORT_DRIFT = 0.165;

    private static final int MIN_MEASURED_CELL_COUNT = 200;
    private static final double MAX_DRIFT = 1;
    private static final int DAY_COUNT = FleetHistory.MAX_AGE_DAYS + 1;

    /**
     * One cohort on one day.
     *
     * @param baselineCount the count that the cohort's rate over all days predicts
     * @param otherDaysShare the share of the cohort's exposure on other days; the baseline absorbs the rest of a residual
     */
    private record Cell(
            List<Integer> classScopes, int ageDays, double count, double baselineCount, double otherDaysShare) {
        Cell applyLevels(DailyClassLevels levels) {
            return new Cell(
                    classScopes,
                    ageDays,
                    count,
                    baselineCount * levels.computeFactor(classScopes, ageDays),
                    otherDaysShare);
        }
    }

    /** An observed minus expected count, whose variance is linear in the variances of the drifts. */
    private static final class Residual {
        double value;
        double poissonVariance;
        double cohortCoefficient;
        /** The square root of the class variance's coefficient, because class drift adds coherently over sites. */
        double classLoading;
    }

    /** Solves {@code sum(excess variance) = variance * sum(coefficient)}, with residuals standardized. */
    private static final class MomentEstimate {
        private double excessSum;
        private double coefficientSum;

        void addResidual(Residual residual, double knownVariance, double coefficient) {
            double weight = 1 / (1 + residual.poissonVariance);
            excessSum += weight * (residual.value * residual.value - residual.poissonVariance - knownVariance);
            coefficientSum += weight * coefficient;
        }

        /** Shrinks the estimate toward 0 if the counts are too small to show drift. */
        double estimateVariance() {
            return Math.max(0, excessSum / (coefficientSum + 100));
        }
    }

    private final MomentEstimate cohortEstimate = new MomentEstimate();
    private final Map<Integer, Residual> residualsByClassAndDay = new TreeMap<>();

    private final DailyClassLevels classLevels = new DailyClassLevels();

    private DriftCalibration() {}

    /** Sets the drifts of {@code calibration}. {@code daysByCohort} is parallel to {@code cohorts}. */
    static void fitDrifts(
            List<PlannedCohort.Builder> cohorts,
            List<List<CohortDay>> daysByCohort,
            Metric metric,
            Calibration.Builder calibration) {
        Map<Long, List<Cell>> cellsBySiteAndDay = new TreeMap<>();
        for (int i = 0; i < cohorts.size(); i++) {
            HistoryTotals totals = HistoryTotals.sumDays(daysByCohort.get(i), metric);
            for (CohortDay day : daysByCohort.get(i)) {
                double share = day.getExposureSeconds(metric.ordinal()) / totals.exposureSeconds();
                if (totals.eventCount() > 0 && share > 0 && share < 1) {
                    cellsBySiteAndDay
                            .computeIfAbsent(
                                    (long) cohorts.get(i).getSiteId() * DAY_COUNT + day.getAgeDays(),
                                    key -> new ArrayList<>())
                            .add(new Cell(
                                    GatePlan.listClassScopes(cohorts.get(i)),
                                    day.getAgeDays(),
                                    (double) day.getEventCounts(metric.ordinal()),
                                    share * totals.eventCount(),
                                    1 - share));
                }
            }
        }
        DriftCalibration fit = new DriftCalibration();
        cellsBySiteAndDay.values().forEach(fit::addSiteDay);
        DriftCalibration withinClassFit = new DriftCalibration();
        for (List<Cell> cells : cellsBySiteAndDay.values()) {
            withinClassFit.addCohorts(cells.stream()
                    .map(cell -> cell.applyLevels(fit.classLevels))
                    .toList());
        }
        double cohortVariance = fit.cohortEstimate.estimateVariance();
        MomentEstimate classEstimate = new MomentEstimate();
        for (Residual residual : fit.residualsByClassAndDay.values()) {
            classEstimate.addResidual(
                    residual,
                    cohortVariance * residual.cohortCoefficient,
                    residual.classLoading * residual.classLoading);
        }
        // The baseline is a mean over days, so it has its own share of the drift.
        int dayCount = daysByCohort.stream().mapToInt(List::size).max().orElse(0);
        double inflation = Math.sqrt(1 + 1.0 / Math.max(1, dayCount));
        boolean measured =
                cellsBySiteAndDay.values().stream().mapToInt(List::size).sum() >= MIN_MEASURED_CELL_COUNT;
        double cohortDrift = Math.max(
                measured ? 0 : MIN_UNMEASURED_COHORT_DRIFT, inflation * toDrift(cohortVariance, MIN_COHORT_DRIFT));
        double withinClassDrift =
                inflation * toDrift(withinClassFit.cohortEstimate.estimateVariance(), MIN_WITHIN_CLASS_DRIFT);
        calibration
                .setCohortDrift(cohortDrift)
                .setWithinClassDrift(measured ? Math.min(cohortDrift, withinClassDrift) : cohortDrift)
                .setClassDrift(inflation * toDrift(classEstimate.estimateVariance(), MIN_CLASS_DRIFT));
    }

    private static double toDrift(double variance, double minDrift) {
        return Math.max(minDrift, Math.min(MAX_DRIFT, Math.sqrt(variance)));
    }

    private SiteDay addCohorts(List<Cell> cells) {
        SiteDay site = new SiteDay(
                cells.stream().mapToDouble(Cell::count).sum(),
                cells.stream().mapToDouble(Cell::baselineCount).sum(),
                cells.stream()
                        .mapToDouble(cell -> cell.baselineCount() * cell.baselineCount())
                        .sum());
        for (Cell cell : cells) {
            Residual residual = new Residual();
            site.addComparison(List.of(cell), residual);
            cohortEstimate.addResidual(residual, 0, residual.cohortCoefficient);
        }
        return site;
    }

    private void addSiteDay(List<Cell> cells) {
        SiteDay site = addCohorts(cells);
        int ageDays = cells.get(0).ageDays();
        Map<Integer, List<Cell>> cellsByClass = new TreeMap<>();
        for (Cell cell : cells) {
            classLevels.addDay(
                    cell.classScopes(),
                    ageDays,
                    cell.count(),
                    site.count() * cell.baselineCount() / site.baselineCount());
            for (int scope : cell.classScopes()) {
                cellsByClass.computeIfAbsent(scope, key -> new ArrayList<>()).add(cell);
            }
        }
        cellsByClass.forEach((scope, group) -> site.addComparison(
                group, residualsByClassAndDay.computeIfAbsent(scope * DAY_COUNT + ageDays, key -> new Residual())));
    }

    /** Sums over the cells of one site and day. */
    private record SiteDay(double count, double baselineCount, double squaredBaselineCount) {
        /** Adds the comparison of {@code group} with the site's other cells to {@code residual}. */
        void addComparison(List<Cell> group, Residual residual) {
            double share = 0;
            double groupSquares = 0;
            double otherDaysShare = 0;
            for (Cell cell : group) {
                residual.value += cell.count() - count * cell.baselineCount() / baselineCount;
                share += cell.baselineCount() / baselineCount;
                groupSquares += cell.baselineCount() * cell.baselineCount();
                otherDaysShare += cell.otherDaysShare() / group.size();
            }
            double information = count * share * (1 - share);
            double squares =
                    (1 - share) * (1 - share) * groupSquares + share * share * (squaredBaselineCount - groupSquares);
            residual.poissonVariance += otherDaysShare * information;
            residual.cohortCoefficient += otherDaysShare * squares * count * count / (baselineCount * baselineCount);
            residual.classLoading += Math.sqrt(otherDaysShare) * information;
        }
    }
}
