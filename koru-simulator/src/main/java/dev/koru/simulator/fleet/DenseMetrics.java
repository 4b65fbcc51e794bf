package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.scenario.CustomMetric;
import dev.koru.simulator.scenario.MetricTable;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Draws the completions, attempts and measured values of one site, which follow its demand. Cohort indexes are
 * fleet-wide. A {@code factor} is that of the scripted disturbances. The draws do not affect the site's events.
 */
final class DenseMetrics {
    private static final double VALUE_SIGMA = 0.5;
    private static final double OUTLIER_PROBABILITY = 0.01;
    /** The mean number of consecutive values beyond a limit. */
    private static final double MEAN_BURST_LENGTH = 3;
    /** A sample of values with median 1: lognormal, with outliers that are 10 to 100 times as large. */
    private static final double[] RELATIVE_VALUES = drawRelativeValues();

    private final MetricTable metrics;
    private final BaselineRates baselines;
    private final int firstCohort;
    private final SplittableRandom random;
    private final DoubleSupplier shiftFactor;
    private final @Nullable SiteDemand demand;
    private final double[] demands;
    /** The result of {@link #getRate} at a demand of 1, by metric and cohort. */
    private final double[] baseRates;

    private double nextStepSeconds;

    DenseMetrics(FleetModel model, Site site, SplittableRandom random, DoubleSupplier shiftFactor) {
        this.metrics = model.getMetrics();
        this.baselines = model.getBaselines();
        this.firstCohort = site.cohorts().get(0).index();
        this.random = random;
        this.shiftFactor = shiftFactor;
        demand = model.hasNuisance() && !model.isHistory() ? new SiteDemand(model, site) : null;
        demands = new double[site.cohorts().size()];
        Arrays.fill(demands, 1);
        baseRates = new double[metrics.getCount() * demands.length];
        Arrays.setAll(
                baseRates, index -> computeBaseRate(firstCohort + index % demands.length, index / demands.length));
    }

    void advanceDemand(double nowSeconds) {
        while (demand != null && nextStepSeconds <= nowSeconds) {
            demand.drawNextDemands(shiftFactor.getAsDouble(), demands);
            nextStepSeconds += DemandProcess.STEP_SECONDS;
        }
    }

    /** Returns the successful attempts, completions or values that one working robot-second has on average. */
    double getRate(int cohort, int metricIndex) {
        int offset = cohort - firstCohort;
        double rate = baseRates[metricIndex * demands.length + offset];
        return metrics.getKind(metricIndex) == CustomMetric.Kind.SHARE ? rate : rate * demands[offset];
    }

    private double computeBaseRate(int cohort, int metricIndex) {
        CustomMetric metric = metrics.getMetric(metricIndex);
        double perHour = switch (metric.kind()) {
            case INCIDENTS -> 0;
            case FAILURES -> metric.attemptsPerHour() * baselines.getLevel(cohort, metricIndex);
            case COMPLETIONS -> metric.perRobotHour() * baselines.getLevel(cohort, metricIndex);
            case MEAN, SHARE -> metric.perRobotHour();
        };
        return perHour / 3_600;
    }

    int drawCount(int cohort, int metric, double workingSeconds, double factor) {
        boolean scalesCount = metrics.getKind(metric) == CustomMetric.Kind.COMPLETIONS;
        return Sampling.drawPoisson(random, getRate(cohort, metric) * workingSeconds * (scalesCount ? factor : 1));
    }

    double drawValue(int cohort, int metricIndex, double factor) {
        CustomMetric metric = metrics.getMetric(metricIndex);
        if (metric.kind() == CustomMetric.Kind.MEAN) {
            return drawClippedSum(cohort, metricIndex, 1, factor, Double.POSITIVE_INFINITY);
        }
        return random.nextDouble() < getShare(cohort, metricIndex, factor)
                ? metric.getLimit() * (1.1 + random.nextExponential())
                : metric.median() * Sampling.drawUniform(random, 0.5, 1.5);
    }

    /** Draws the sum of {@code count} values, each limited to {@code clipRatio} times the cohort's long-run median. */
    double drawClippedSum(int cohort, int metric, int count, double factor, double clipRatio) {
        double scale = factor * Math.sqrt(demands[cohort - firstCohort]);
        double sum = 0;
        for (int index = 0; index < count; index++) {
            double value = scale * RELATIVE_VALUES[random.nextInt() & (RELATIVE_VALUES.length - 1)];
            sum += value < clipRatio ? value : clipRatio;
        }
        return sum * metrics.getMetric(metric).median() * baselines.getLevel(cohort, metric);
    }

    /** Draws how many of {@code count} values are beyond the limit. They come in bursts. */
    int drawCountBeyondLimit(int cohort, int metric, int count, double factor) {
        int burstCount = Sampling.drawPoisson(random, count * getShare(cohort, metric, factor) / MEAN_BURST_LENGTH);
        int beyondCount = 0;
        while (burstCount > 0 && beyondCount < count) {
            beyondCount++;
            burstCount -= random.nextDouble() * MEAN_BURST_LENGTH < 1 ? 1 : 0;
        }
        return beyondCount;
    }

    private double getShare(int cohort, int metric, double factor) {
        double cohortDemand = demands[cohort - firstCohort];
        return factor
                * metrics.getMetric(metric).share()
                * baselines.getLevel(cohort, metric)
                * cohortDemand
                * cohortDemand;
    }

    private static double[] drawRelativeValues() {
        SplittableRandom random = new SplittableRandom(0);
        return DoubleStream.generate(() -> Math.exp(VALUE_SIGMA * random.nextGaussian())
                        * (random.nextDouble() < OUTLIER_PROBABILITY ? Sampling.drawLogUniform(random, 10, 100) : 1))
                .limit(1 << 12)
                .toArray();
    }
}
