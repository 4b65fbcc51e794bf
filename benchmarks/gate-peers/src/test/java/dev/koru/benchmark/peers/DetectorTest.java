package dev.koru.benchmark.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.benchmark.peers.Detector.Reference;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DetectorTest {
    /** 100 seconds in which history expects 1 canary event and 9 control events per second. */
    private static CountSeries createSeries(double canaryFactor, double controlFactor) {
        return new CountSeries(
                1,
                accumulateRate(canaryFactor),
                accumulateRate(1),
                accumulateRate(9 * controlFactor),
                accumulateRate(9));
    }

    private static double[] accumulateRate(double rate) {
        return IntStream.rangeClosed(0, 100)
                .mapToDouble(second -> rate * second)
                .toArray();
    }

    @Test
    void thresholdAlarmsAtTheFailureLimit() {
        RunningMaximum statistic =
                new IntervalThreshold(Reference.HISTORY, 10, 10, 5).computeStatistic(createSeries(3, 1));

        assertThat(statistic.findCrossingSeconds(2)).isEqualTo(50);
        assertThat(statistic.findCrossingSeconds(3)).isInfinite();
    }

    @Test
    void controlsCancelASharedSurge() {
        CountSeries surge = createSeries(3, 3);

        assertThat(new IntervalThreshold(Reference.CONTROLS, 10, 10, 1)
                        .computeStatistic(surge)
                        .getMaximum())
                .isCloseTo(1, within(0.01));
        assertThat(new MixtureSprt(Reference.CONTROLS, 1)
                        .computeStatistic(surge)
                        .getMaximum())
                .isZero();
        assertThat(new MannWhitneyJudge(3, 20).computeStatistic(surge).getMaximum())
                .isZero();
    }

    @Test
    void mixtureIsDominatedByItsClosestAlternative() {
        CountSeries series = createSeries(Math.E, 1);

        assertThat(new MixtureSprt(Reference.HISTORY, 1)
                        .computeStatistic(series)
                        .getMaximum())
                .isCloseTo(100 - Math.log(6), within(1e-3));
        double binomialLogRatio = 100 * (Math.E - (Math.E + 9) * Math.log((Math.E + 9) / 10));
        assertThat(new MixtureSprt(Reference.CONTROLS, 1)
                        .computeStatistic(series)
                        .getMaximum())
                .isCloseTo(binomialLogRatio - Math.log(6), within(1e-3));
    }

    @Test
    void cusumAddsTheLogLikelihoodRatioOfEachSecond() {
        assertThat(new PageCusum(Reference.HISTORY, 1, Math.E)
                        .computeStatistic(createSeries(2, 1))
                        .getMaximum())
                .isCloseTo(100 * (3 - Math.E), within(1e-3));
        assertThat(new PageCusum(Reference.CONTROLS, 1, Math.E)
                        .computeStatistic(createSeries(2, 2))
                        .getMaximum())
                .isZero();
    }

    @Test
    void mergedMaximumCrossesEachThresholdWithItsEarlierPart() {
        RunningMaximum first = new RunningMaximum();
        first.addValue(10, 2);
        first.addValue(50, 5);
        RunningMaximum second = new RunningMaximum();
        second.addValue(5, 1);
        second.addValue(10, 3);

        first.addAll(second, 20);

        assertThat(DoubleStream.of(0.5, 2.5, 4, 5).map(first::findCrossingSeconds))
                .containsExactly(10.0, 30.0, 50.0, Double.POSITIVE_INFINITY);
    }

    /** Complete separation has the two-sided p-value 2/70 with 4 samples each, and 2/252 with 5. */
    @Test
    void judgeNeedsFiveSamplesAtNinetyEightPercent() {
        assertThat(new MannWhitneyJudge(3, 20)
                        .computeStatistic(createSeries(3, 1))
                        .findCrossingSeconds(2))
                .isEqualTo(15);
    }

    @Test
    void judgeAppliesItsTolerance() {
        double[] control = {1, 1, 1, 1, 1};

        assertThat(MannWhitneyJudge.isCanaryHigh(new double[] {2.1, 5, 5, 5, 5}, control))
                .isTrue();
        assertThat(MannWhitneyJudge.isCanaryHigh(new double[] {1.9, 5, 5, 5, 5}, control))
                .isFalse();
    }
}
