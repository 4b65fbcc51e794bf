package dev.koru.api.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.ApiException;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.StoredReport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReportCsvTest {
    private static final StoredReport REPORT = new StoredReport(
            "=1+1",
            "'s-Hertogenbosch",
            "00000000000000ab",
            7,
            Instant.EPOCH,
            null,
            1000,
            "00000000000000cd",
            true,
            true,
            new EventCounts(1, 2, 3, 4, 5),
            Map.of("bumps", 2L),
            Map.of("cycle", List.of(4.2, 5.0)),
            true,
            "picker-1",
            "rev-a",
            "-pick",
            "main",
            "spring",
            "candidate");
    private static final byte[] EXPORT =
            (ReportCsv.formatHeader() + ReportCsv.formatRows(List.of(REPORT))).getBytes(UTF_8);

    @Test
    void escapesFormulas() {
        assertThat(ReportCsv.formatRows(List.of(REPORT)))
                .startsWith("'=1+1,")
                .endsWith(
                        ",true,true,1,2,3,4,5,\"{\"\"bumps\"\":2}\",\"{\"\"cycle\"\":[4.2,5.0]}\",true,picker-1,rev-a,'-pick,main,spring,candidate\n");
    }

    @Test
    void readsItsOwnExport() throws IOException {
        List<StoredReport> reports = new ArrayList<>();
        ReportCsv.read(new ByteArrayInputStream(EXPORT), reports::add);
        assertThat(reports).containsExactly(REPORT);
    }

    @Test
    void attributesConsumerErrorsToTheirLine() {
        assertThatThrownBy(() -> ReportCsv.read(new ByteArrayInputStream(EXPORT), report -> {
                    throw ApiException.invalid("unknown robot");
                }))
                .hasMessage("line 2: unknown robot");
    }
}
