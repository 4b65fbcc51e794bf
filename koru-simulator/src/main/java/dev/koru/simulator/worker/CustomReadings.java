package dev.koru.simulator.worker;

import dev.koru.count.PartitionCounter;
import dev.koru.protocol.report.MetricReading;
import dev.koru.simulator.fleet.SiteSimulation;
import dev.koru.simulator.scenario.MetricTable;
import java.util.ArrayList;
import java.util.List;

/** Draws what one robot reports for the scenario's own metrics. Like a real control process, it also reports zero counts. */
record CustomReadings(MetricTable metrics, SiteSimulation site, int robotIndex) {
    /** {@code incidentCounts} has the events since the previous report, by metric index. */
    List<MetricReading> drawReadings(int[] incidentCounts, long workingMillis) {
        List<MetricReading> readings = new ArrayList<>();
        for (int index = MetricTable.BUILT_IN_EVENT_COUNT; index < metrics.getCount(); index++) {
            if (index == metrics.getThroughputIndex()) {
                continue;
            }
            String name = metrics.getMetric(index).name();
            switch (metrics.getMetric(index).kind()) {
                case INCIDENTS -> readings.add(MetricReading.ofCount(name, incidentCounts[index]));
                case FAILURES -> {
                    readings.add(MetricReading.ofCount(name, incidentCounts[index]));
                    readings.add(MetricReading.ofCount(
                            name + PartitionCounter.ATTEMPTS_SUFFIX,
                            incidentCounts[index] + site.drawCount(robotIndex, index, workingMillis)));
                }
                case COMPLETIONS ->
                    readings.add(MetricReading.ofCount(name, site.drawCount(robotIndex, index, workingMillis)));
                case MEAN, SHARE -> {
                    for (int count = site.drawCount(robotIndex, index, workingMillis); count > 0; count--) {
                        readings.add(MetricReading.ofValue(name, site.drawValue(robotIndex, index)));
                    }
                }
            }
        }
        return readings;
    }
}
