package dev.koru.api.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvidenceTest {
    @ParameterizedTest
    @CsvSource({"36004, 36000", "-0.85124, -0.8512", "1e300, 1.000e+300", "NaN, NaN"})
    void formatsMeasuredValues(double value, String expectedText) {
        assertThat(Evidence.formatValue(value)).isEqualTo(expectedText);
    }
}
