package dev.koru.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricReading;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.SiteListener;
import dev.koru.simulator.scenario.MetricTable;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportGeneratorTest {
    private final FleetModel model = FleetModel.create(ScenarioLoader.parse("""
            fleet: {robots: 20}
            nuisance: {enabled: false}
            metrics:
              - {name: misread, kind: failures}
              - {name: cycle_time, kind: mean, per_robot_hour: 36000}
            """), 1);
    private final ReportGenerator generator =
            new ReportGenerator(new CustomReadings(model.getMetrics(), model.startSite(0, new IgnoringListener()), 0));

    @Test
    void reportsCustomCountsWithTheirAttemptsAndValues() {
        generator.addIncident(MetricTable.BUILT_IN_EVENT_COUNT);

        List<MetricReading> readings =
                generator.createReports(1_000, true, millis -> 0).get(0).readings();

        assertThat(readings).startsWith(MetricReading.ofCount("misread", 1));
        assertThat(readings.stream().map(MetricReading::name).distinct())
                .containsExactly("misread", "misread_attempts", "cycle_time");
    }

    @Test
    void fillsEveryReportOfAStorm() {
        generator.setReportsPerSecond(100);
        generator.setRepeatedEvents(1L << MetricTable.STUCK);

        List<HealthReport> reports = generator.createReports(100, true, millis -> (int) millis);

        assertThat(reports)
                .hasSize(10)
                .allMatch(report -> report.stuckCount() == 1 && report.pickAttemptCount() == 10)
                .allMatch(report -> report.readings().contains(MetricReading.ofCount("misread", 0)));
    }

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

    private static final class IgnoringListener implements SiteListener {
        @Override
        public void onIncident(long timeMillis, int robotIndex, int metricIndex) {}

        @Override
        public void onWorkingChanged(long timeMillis, int robotIndex, boolean working) {}

        @Override
        public void onLinkChanged(long timeMillis, int robotIndex, boolean linkUp) {}

        @Override
        public void onFrozenChanged(long timeMillis, int robotIndex, boolean frozen) {}

        @Override
        public void onCrash(long timeMillis, int robotIndex, int componentIndex) {}
    }
}
