package dev.koru.simulator.worker;

import dev.koru.protocol.report.HealthReport;
import dev.koru.simulator.scenario.MetricTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Turns one robot's incidents into reports at a set rate. The rate does not depend on acknowledgements. */
final class ReportGenerator {
    private final CustomReadings customReadings;
    private final int[] incidentCounts;
    private double reportsPerSecond = 1;
    private double owedReportFraction;
    private long coveredUntilMillis;

    ReportGenerator(CustomReadings customReadings) {
        this.customReadings = customReadings;
        incidentCounts = new int[customReadings.metrics().getEventMetricCount()];
    }

    void setReportsPerSecond(double rate) {
        reportsPerSecond = rate;
    }

    void addIncident(int metric) {
        incidentCounts[metric]++;
    }

    /** Leaves the time up to {@code timeMillis} unreported. */
    void skipUntil(long timeMillis) {
        coveredUntilMillis = timeMillis;
        Arrays.fill(incidentCounts, 0);
    }

    /** Returns the adjacent reports that are due, the last of which ends at {@code timeMillis} and has all events. */
    List<HealthReport> createReports(long timeMillis, boolean working, LongToIntFunction successfulPicks) {
        long elapsedMillis = timeMillis - coveredUntilMillis;
        double owedCount = owedReportFraction + elapsedMillis * reportsPerSecond / 1_000;
        int reportCount = (int) owedCount;
        if (reportCount == 0) {
            return List.of();
        }
        owedReportFraction = owedCount - reportCount;
        List<HealthReport> reports = new ArrayList<>(reportCount);
        long startMillis = 0;
        for (int index = 1; index < reportCount; index++) {
            long endMillis = elapsedMillis * index / reportCount;
            reports.add(new HealthReport((int) (endMillis - startMillis), working, 0, 0, 0, 0, 0));
            startMillis = endMillis;
        }
        int pickFailureCount = getCount(MetricTable.PICK_FAILURE);
        reports.add(new HealthReport(
                (int) (elapsedMillis - startMillis),
                working,
                getCount(MetricTable.STUCK),
                getCount(MetricTable.SAFETY_STOP),
                getCount(MetricTable.TAKEOVER),
                pickFailureCount,
                pickFailureCount + (working ? successfulPicks.applyAsInt(elapsedMillis) : 0),
                customReadings.drawReadings(incidentCounts, working ? elapsedMillis : 0)));
        skipUntil(timeMillis);
        return reports;
    }

    /** Returns one-second reports with takeovers at 36 per hour, which would cause a rollback if they reached the gate. */
    static List<HealthReport> createBacklog(
            int reportCount, RandomGenerator random, LongToIntFunction successfulPicks) {
        return Stream.generate(() -> new HealthReport(
                        1_000, true, 0, 0, random.nextInt(100) == 0 ? 1 : 0, 0, successfulPicks.applyAsInt(1_000)))
                .limit(reportCount)
                .toList();
    }

    private int getCount(int metric) {
        return incidentCounts[metric];
    }
}
