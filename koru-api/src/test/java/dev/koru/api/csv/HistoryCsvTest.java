package dev.koru.api.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HistoryRow;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryCsvTest {
    private static final HistoryRow ROW = new HistoryRow(
            "Bonn",
            "rev-a",
            "pick",
            Instant.parse("2027-01-01T08:00:00Z"),
            3600,
            41_000,
            new EventCounts(1, 2, 3, 4, 5000));

    @Test
    void roundTripsRows() throws IOException {
        assertThat(HistoryCsv.read(new ByteArrayInputStream(HistoryCsv.format(List.of(ROW)))))
                .containsExactly(ROW);
    }

    @Test
    void readsOnlyTheColumnsOfDefinedCounters() throws IOException {
        HistoryRow row = new HistoryRow(
                "Bonn",
                "rev-a",
                "pick",
                ROW.startTime(),
                60,
                60,
                ROW.events(),
                Map.of("collision_count", 2L, "shift", 3L));

        assertThat(HistoryCsv.read(
                        new ByteArrayInputStream(HistoryCsv.format(List.of(row))),
                        1,
                        List.of("collision_count", "drops")))
                .extracting(HistoryRow::counters)
                .containsExactly(Map.of("collision_count", 2L));
    }

    @Test
    void roundsFractionalWorkingSeconds() throws IOException {
        String text = new String(HistoryCsv.format(List.of(ROW)), UTF_8).replace("41000", "40999.875");

        assertThat(HistoryCsv.read(new ByteArrayInputStream(text.getBytes(UTF_8))))
                .containsExactly(ROW);
    }

    @Test
    void rejectsDuplicatePeriod() {
        assertThatThrownBy(() -> HistoryCsv.read(new ByteArrayInputStream(HistoryCsv.format(List.of(ROW, ROW)))))
                .hasMessageContaining("duplicate of line 2");
    }

    @ParameterizedTest
    @CsvSource({
        "5000, 5.000, pick_attempts",
        "41000, -1, working_seconds",
        "41000, 41.000, working_seconds",
        "3600, 0, duration_seconds",
        "2027-01-01T08:00:00Z, 01/02/2027, start_time",
        "08:00:00Z, 08:00:00, start_time"
    })
    void rejectsAmbiguousOrImpossibleValues(String original, String replacement, String column) {
        byte[] content = new String(HistoryCsv.format(List.of(ROW)), UTF_8)
                .replace(original, replacement)
                .getBytes(UTF_8);
        assertThatThrownBy(() -> HistoryCsv.read(new ByteArrayInputStream(content)))
                .hasMessageStartingWith("line 2: " + column);
    }
}
