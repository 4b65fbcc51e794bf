package dev.koru.gate.stats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RatioIntervalTest {
    @Test
    void intervalContainsTheTrueRatioAtEveryLookInMostRunsAndShrinks() {
        SplittableRandom random = new SplittableRandom(1);
        int missCount = 0;
        for (int run = 0; run < 200; run++) {
            double ratio = run % 2 == 0 ? 1 : 3;
            EventHistogram histogram = new EventHistogram(EventHistogram.POOLED_BIN_COUNT);
            boolean missed = false;
            for (int event = 1; event <= 2000; event++) {
                double share = random.nextDouble(0.02, 0.6);
                histogram.addEvent(random.nextDouble() < ratio * share / (ratio * share + 1 - share), share);
                if (event < 20 || event % 40 == 0) {
                    RatioInterval interval = RatioInterval.compute(histogram.toCounts(), 0, 1);
                    missed |= ratio < interval.lower() || ratio > interval.upper();
                }
            }
            RatioInterval last = RatioInterval.compute(histogram.toCounts(), 0, 1);
            assertThat(last.upper() / last.lower()).isBetween(1.2, 1.6);
            missCount += missed ? 1 : 0;
        }

        assertThat(missCount).isLessThanOrEqualTo(10);
    }

    @Test
    void eventsOnOneArmOnlyLeaveOneEndUnbounded() {
        EventHistogram histogram = new EventHistogram(1);
        assertThat(RatioInterval.compute(histogram.toCounts(), 0, 1)).isEqualTo(new RatioInterval(1, 0.01, 100));
        IntStream.range(0, 10).forEach(i -> histogram.addEvent(true, 0.1));

        RatioInterval interval = RatioInterval.compute(histogram.toCounts(), 0, 1);

        assertThat(interval.lower()).isBetween(2.0, 20.0);
        assertThat(interval.upper()).isEqualTo(100);
        assertThat(interval.formatText()).contains(" or more").doesNotContain("100");
    }
}
