package dev.koru.simulator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampleStatisticsTest {
    @Test
    void reportsNoQuantileThatFallsOnACensoredValue() {
        List<Double> values =
                DoubleStream.of(3, Double.POSITIVE_INFINITY, 1, 2).boxed().toList();

        assertThat(SampleStatistics.computeQuantile(values, Double::doubleValue, 0.5))
                .isEqualTo(2);
        assertThat(SampleStatistics.computeQuantile(values, Double::doubleValue, 0.95))
                .isNull();
        assertThat(SampleStatistics.computeQuantile(List.of(), Double::doubleValue, 0.5))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({"0, 400, 0.00746", "2, 2000, 0.00314", "25, 5000, 0.00698", "10, 10, 1"})
    void computesTheExactBinomialBound(int eventCount, int trialCount, double expectedBound) {
        assertThat(SampleStatistics.computeUpperBound(eventCount, trialCount)).isCloseTo(expectedBound, within(1e-5));
    }
}
