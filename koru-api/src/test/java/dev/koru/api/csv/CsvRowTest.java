package dev.koru.api.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvRowTest {
    @ParameterizedTest
    @ValueSource(strings = {"80", "80.0", "80.00", "8e1", "8E+01", "8.000000000000000000e+01", "8,00E+01"})
    void readsAnIntegralCount(String value) {
        assertThat(createRow(value).getCount("column")).isEqualTo(80);
    }

    @ParameterizedTest
    @ValueSource(strings = {"35000", "35000.4", "34999,5", "3.50004E+04", "3,5e4"})
    void roundsAFractionalCount(String value) {
        assertThat(createRow(value).getRoundedCount("column")).isEqualTo(35_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"8.000", "8,000", "8.5", "8.55E+01", "1e12", "-8"})
    void refusesAnAmbiguousOrInvalidCount(String value) {
        assertThatThrownBy(() -> createRow(value).getCount("column")).hasMessageContainingAll("line 2", value);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-31T08:00Z",
                "2027-01-31 09:00:00+01",
                "2027-01-31T13:30:00+0530",
                "2027-01-31T02:30:00.000-05:30"
            })
    void readsEachOffsetFormat(String value) {
        assertThat(createRow(value).getTime("column")).isEqualTo("2027-01-31T08:00:00Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-31T08:00:00", "2027-02-30T08:00:00Z"})
    void refusesAnAmbiguousOrInvalidTime(String value) {
        assertThatThrownBy(() -> createRow(value).getTime("column")).hasMessageContainingAll("line 2", value);
    }

    private static CsvRow createRow(String value) {
        return new CsvRow(2, List.of("column"), List.of(value));
    }
}
