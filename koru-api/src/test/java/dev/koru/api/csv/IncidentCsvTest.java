package dev.koru.api.csv;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncidentCsvTest {
    @ParameterizedTest
    @CsvSource({"robot-1, 2.02701E+12, idempotency_key", "1.23457E+11, ticket-1, robot_id"})
    void refusesANumberThatASpreadsheetRounded(String robotId, String key, String column) {
        String content = "robot_id,metric,time,idempotency_key\n" + robotId + ",takeover,2027-01-09T10:00:00Z," + key;

        assertThatThrownBy(() -> IncidentCsv.read(new ByteArrayInputStream(content.getBytes(StandardCharsets.UTF_8))))
                .hasMessageContainingAll("line 2", column, "a spreadsheet rounded");
    }
}
