package dev.koru.gate.plan;

import dev.koru.gate.Metric;
import dev.koru.gate.proto.PlannedCohort;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The baseline of a group of canary or control cohorts.
 *
 * @param rate events per second if every robot is at risk
 * @param variance variance of the logarithm of the true rate, if the cohorts drift independently
 */
record ArmRate(double rate, double variance, int robotCount) {
    static final ArmRate ZERO = new ArmRate(0, 0, 0);

    static ArmRate sumCohorts(List<PlannedCohort> cohorts, Metric metric, ToDoubleFunction<PlannedCohort> variances) {
        ArmRate sum = ZERO;
        for (PlannedCohort cohort : cohorts) {
            double rate = (double) cohort.getRates(metric.ordinal()) * cohort.getRobotCount();
            sum = sum.plus(new ArmRate(rate, variances.applyAsDouble(cohort), cohort.getRobotCount()));
        }
        return sum;
    }

    /** Adds a group whose rate is positive. */
    ArmRate plus(ArmRate other) {
        double totalRate = rate + other.rate;
        double weightedVariance = rate * rate * variance + other.rate * other.rate * other.variance;
        return new ArmRate(totalRate, weightedVariance / (totalRate * totalRate), robotCount + other.robotCount);
    }
}
