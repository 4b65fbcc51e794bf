package dev.koru.simulator.evaluation;

import dev.koru.simulator.fleet.HarmedIncidents;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;

/**
 * The reference for a site node: a CUSUM that knows the harmed site and metrics, and their true rates with and without the harm at each
 * second. It sees no repeats. Its threshold gives false alarms in 5% of the outages, on Poisson events at {@code toleratedRatio} times the rate.
 */
final class SiteOracle {
    private static final int OUTAGE_SECONDS = 4 * 3600;
    private static final int CALIBRATION_COUNT = 400;
    private static final double FALSE_ALARM_SHARE = 0.05;

    private final double toleratedRatio;
    private final double threshold;
    private long previousCount;
    private double score;

    SiteOracle(double toleratedRatio, HarmedIncidents onset) {
        this.toleratedRatio = toleratedRatio;
        previousCount = onset.count();
        double toleratedRate = toleratedRatio * onset.rateWithoutHarm();
        SplittableRandom random = new SplittableRandom(1);
        threshold = DoubleStream.generate(() -> drawMaxScore(toleratedRate, onset.rate(), random))
                .limit(CALIBRATION_COUNT)
                .sorted()
                .toArray()[(int) ((1 - FALSE_ALARM_SHARE) * CALIBRATION_COUNT)];
    }

    double getToleratedRatio() {
        return toleratedRatio;
    }

    /** Reads one second, and returns whether the oracle alarms. */
    boolean addSecond(HarmedIncidents incidents) {
        double toleratedRate = toleratedRatio * incidents.rateWithoutHarm();
        if (toleratedRate > 0 && incidents.rate() > toleratedRate) {
            score = Math.max(0, score - (incidents.rate() - toleratedRate))
                    + (double) (incidents.count() - previousCount) * Math.log(incidents.rate() / toleratedRate);
        }
        previousCount = incidents.count();
        return score > threshold;
    }

    private static double drawMaxScore(double rate, double harmedRate, SplittableRandom random) {
        double score = 0;
        double maxScore = 0;
        double seconds = 0;
        while (harmedRate > rate) {
            double gapSeconds = random.nextExponential() / rate;
            seconds += gapSeconds;
            if (seconds > OUTAGE_SECONDS) {
                break;
            }
            score = Math.max(0, score - (harmedRate - rate) * gapSeconds) + Math.log(harmedRate / rate);
            maxScore = Math.max(maxScore, score);
        }
        return maxScore;
    }
}
