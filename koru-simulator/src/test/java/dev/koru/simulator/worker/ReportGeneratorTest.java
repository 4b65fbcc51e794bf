package dev.koru.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.report.HealthReport;
import dev.koru.simulator.scenario.MetricTable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportGeneratorTest {
    private final ReportGenerator generator = new ReportGenerator();

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 25, 900})
    void coversTheElapsedTimeAtTheSetRate(int reportsPerSecond) {
        generator.setReportsPerSecond(reportsPerSecond);
        generator.addIncident(MetricTable.TAKEOVER);
        List<HealthReport> reports = new ArrayList<>();
        for (long timeMillis = 100; timeMillis <= 10_000; timeMillis += 100) {
            reports.addAll(generator.createReports(timeMillis, true, millis -> 0));
        }
        assertThat(reports).hasSize(10 * reportsPerSecond);
        assertThat(reports.stream().mapToInt(HealthReport::intervalMillis).sum())
                .isEqualTo(10_000);
        assertThat(reports.stream().mapToInt(HealthReport::takeoverCount).sum()).isEqualTo(1);
    }
}
