package dev.koru.gate.experiment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoppedPeriodTest {
    private static final double RATE = 0.01;

    /** The events follow no model that the bet assumes. */
    @ParameterizedTest
    @ValueSource(doubles = {0.01, 0.2, 0.5})
    void paysOneOnAverageForAnyEventTimes(double probability) {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 1000; trial++) {
            StoppedPeriod period = trial % 2 == 0
                    ? StoppedPeriod.ofEventLimit(probability, RATE, random.nextDouble(2, 30), random.nextInt(1, 7), 300)
                    : StoppedPeriod.ofChangePoint(probability, RATE, 1000, 3000);
            random.doubles(random.nextInt(20), -60, random.nextDouble(1, 4000))
                    .sorted()
                    .forEach(seconds -> period.addEvent(seconds, RATE));
            if (trial % 10 == 0) {
                period.markFlooded(0);
            }

            double candidate = period.computeLogPayoff(true);
            double old = period.computeLogPayoff(false);

            assertThat(probability * Math.exp(candidate) + (1 - probability) * Math.exp(old))
                    .isCloseTo(1, within(1e-9));
        }
    }

    @Test
    void stopsWhenItsLogRatioLeavesTheBounds() {
        StoppedPeriod quiet = StoppedPeriod.ofEventLimit(0.2, RATE, 5, 6, 1e9).limitLogRatio(-1, 2);
        StoppedPeriod busy = StoppedPeriod.ofEventLimit(0.2, RATE, 5, 6, 1e9).limitLogRatio(-1, 2);
        double natSeconds = 1 / (4 * RATE);

        busy.addEvent(natSeconds / 2, RATE);
        assertThat(quiet.hasStopped(0.99 * natSeconds)).isFalse();
        assertThat(quiet.hasStopped(1.01 * natSeconds)).isTrue();
        assertThat(busy.hasStopped(1.01 * natSeconds)).isFalse();

        busy.addEvent(1.1 * natSeconds, RATE);
        assertThat(busy.hasStopped(1.1 * natSeconds)).isTrue();
    }

    @Test
    void stopsAtItsLastEventAndIgnoresTheWashoutAndLaterOnes() {
        StoppedPeriod period = StoppedPeriod.ofEventLimit(0.2, RATE, 5, 2, 300);

        period.addEvent(-5, RATE);
        period.addEvent(10, RATE);
        assertThat(period.hasStopped(11)).isFalse();
        period.addEvent(20, RATE);
        period.addEvent(21, RATE);

        assertThat(period.hasStopped(21)).isTrue();
        assertThat(period.getEventCount()).isEqualTo(2);
        double ratio = 0.04 + 0.96 * 25 * Math.exp(-4 * RATE * 20);
        assertThat(period.computeLogPayoff(true)).isCloseTo(Math.log(ratio / (0.8 + 0.2 * ratio)), within(1e-9));
    }

    @Test
    void findsARiseThatBeginsLate() {
        StoppedPeriod period = StoppedPeriod.ofChangePoint(0.45, RATE, 1000, 20_000);
        for (int seconds = 100; seconds <= 10_000; seconds += 100) {
            period.addEvent(seconds, RATE);
        }
        assertThat(period.hasStopped(10_000)).isFalse();

        for (int seconds = 10_020; seconds <= 10_200; seconds += 20) {
            period.addEvent(seconds, RATE);
        }

        assertThat(period.hasStopped(10_200)).isTrue();
        assertThat(period.computeLogPayoff(true)).isPositive();
    }
}
