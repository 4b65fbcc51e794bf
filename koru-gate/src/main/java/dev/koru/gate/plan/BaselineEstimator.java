package dev.koru.gate.plan;

import dev.koru.gate.Metric;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.history.HistoryTotals;
import dev.koru.gate.proto.Calibration;
import dev.koru.gate.proto.CohortDay;
import dev.koru.gate.proto.PlannedCohort;
import java.util.List;

/** Estimates each cohort's event rates, and their uncertainty, from the history. */
final class BaselineEstimator {
    private static final double MIN_WORKING_SECONDS_PER_ROBOT = 60;
    /** Variance of the log rate of a cohort or class about which nothing is known. */
    private static final double PRIOR_VARIANCE = 0.5;
    /** Crashes are too rare to estimate per cohort, and the full variance would hide a cohort that always crashes. */
    private static final double MAX_CRASH_VARIANCE = 0.02;

    private final List<PlannedCohort.Builder> cohorts;
    private final List<List<CohortDay>> days;

    BaselineEstimator(List<PlannedCohort.Builder> cohorts, FleetHistory history) {
        this.cohorts = cohorts;
        this.days =
                cohorts.stream().map(cohort -> history.getDays(cohort.getId())).toList();
    }

    int countHistoryDays() {
        return days.stream().mapToInt(List::size).max().orElse(0);
    }

    /** Sets the baselines of all cohorts, and returns the calibration by metric. */
    List<Calibration> estimateBaselines() {
        for (int i = 0; i < cohorts.size(); i++) {
            PlannedCohort.Builder cohort = cohorts.get(i);
            double workingSeconds = HistoryTotals.sumWorkingSeconds(days.get(i));
            cohort.setLacksHistory(
                    workingSeconds < MIN_WORKING_SECONDS_PER_ROBOT * Math.max(1, cohort.getRobotCount()));
            cohort.setPickAttemptRate(
                    cohort.getLacksHistory() ? 0 : (float) HistoryTotals.computePickAttemptRate(days.get(i)));
        }
        return Metric.ALL.stream().map(this::estimateMetric).toList();
    }

    private Calibration estimateMetric(Metric metric) {
        List<HistoryTotals> totals = days.stream()
                .map(cohortDays -> HistoryTotals.sumDays(cohortDays, metric))
                .toList();
        double fleetRate = totals.stream()
                .reduce(new HistoryTotals(0, 0), HistoryTotals::plus)
                .estimateRate(HistoryTotals.DEFAULT_RATE);
        Calibration.Builder calibration = Calibration.newBuilder().setFleetRate(fleetRate);
        DriftCalibration.fitDrifts(cohorts, days, metric, calibration);
        BurstCalibration.fitTails(days, metric, calibration);
        calibration.setDispersion(BurstCalibration.estimateDispersion(days, metric, fleetRate));
        double driftVariance = calibration.getCohortDrift() * calibration.getCohortDrift();
        double maxVariance = metric == Metric.CRASH ? MAX_CRASH_VARIANCE : PRIOR_VARIANCE;
        double meanPriorWeight = 0;
        for (int i = 0; i < cohorts.size(); i++) {
            HistoryTotals cohortTotals = totals.get(i);
            double samplingVariance =
                    calibration.getDispersion() / (cohortTotals.eventCount() + HistoryTotals.PRIOR_EVENT_COUNT);
            cohorts.get(i)
                    .addRates((float) cohortTotals.estimateRate(fleetRate))
                    .addVariances((float) (driftVariance + Math.min(maxVariance, samplingVariance)));
            meanPriorWeight += cohortTotals.computePriorWeight(fleetRate) / cohorts.size();
        }
        // Baselines that come from the fleet's rate share the error of their class, which pooling does not reduce.
        double classDrift = StrictMath.hypot(calibration.getClassDrift(), meanPriorWeight * Math.sqrt(maxVariance));
        return calibration.setClassDrift(classDrift).build();
    }
}
