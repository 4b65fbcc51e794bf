package dev.koru.simulator.evaluation;

import dev.koru.count.PartitionCounter;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.HealthSink;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.fleet.SiteSimulation;
import dev.koru.simulator.scenario.CustomMetric;
import dev.koru.simulator.scenario.MetricTable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Sends one summary per robot and second through the entry point that ingest uses. It takes only the incidents from the
 * feed's signals. Working time, gaps, backlogs and dense metrics come from each robot's state in each second.
 */
final class SummarySink implements HealthSink {
    private final FleetModel model;
    private final PartitionCounter counter;
    private final List<Deque<Second>> spools;
    private final Map<RobotSecond, int[]> incidentCounts = new HashMap<>();
    private final int[] noIncidents;
    private long nowMillis;

    private record Second(long endMillis, boolean working, boolean onCandidate) {}

    private record RobotSecond(int robot, long endMillis) {}

    SummarySink(FleetModel model, PartitionCounter counter) {
        this.model = model;
        this.counter = counter;
        noIncidents = new int[model.getMetrics().getEventMetricCount()];
        spools = Stream.<Deque<Second>>generate(ArrayDeque::new)
                .limit(model.getLayout().getRobotCount())
                .toList();
    }

    @Override
    public void finishSecond(ReportFeed feed) {
        for (FleetLayout.Site site : model.getLayout().getSites()) {
            SiteSimulation simulation = feed.getSimulation(site.index());
            for (int robot = site.firstRobot(); robot < site.firstRobot() + site.robotCount(); robot++) {
                Deque<Second> spool = spools.get(robot);
                if (!simulation.isFrozen(robot)) {
                    spool.add(new Second(nowMillis, simulation.isWorking(robot), simulation.isCandidateRunning(robot)));
                }
                while (simulation.isLinkUp(robot) && !spool.isEmpty()) {
                    sendSummary(simulation, robot, spool.remove());
                }
            }
        }
        counter.advanceWatermark(nowMillis);
    }

    private void sendSummary(SiteSimulation simulation, int robot, Second second) {
        int[] counts = incidentCounts.getOrDefault(new RobotSecond(robot, second.endMillis()), noIncidents);
        int workingMillis = second.working() ? 1_000 : 0;
        counter.addSummary(
                robot,
                CounterSink.getModelId(second.onCandidate()),
                second.endMillis(),
                1_000,
                workingMillis,
                counts[MetricTable.TAKEOVER],
                counts[MetricTable.STUCK],
                counts[MetricTable.SAFETY_STOP],
                counts[MetricTable.PICK_FAILURE],
                counts[MetricTable.PICK_FAILURE] + simulation.drawSuccessfulPicks(robot, workingMillis),
                0);
        for (int index = model.getMetrics().getThroughputIndex() + 1;
                index < model.getMetrics().getCount();
                index++) {
            CustomMetric metric = model.getMetrics().getMetric(index);
            int count = simulation.drawCount(robot, index, workingMillis);
            if (metric.kind() == CustomMetric.Kind.COMPLETIONS) {
                counter.addCounter(counter.findHandle(metric.name()), count);
            } else if (count > 0) {
                counter.addValues(counter.findHandle(metric.name()), 1, simulation.drawValue(robot, index), 0);
            }
        }
    }

    @Override
    public void advanceTime(long timeMillis) {
        nowMillis = timeMillis;
        counter.advanceTime(timeMillis);
    }

    @Override
    public void addIncident(int robotIndex, int metric, boolean onCandidate, int ageSeconds) {
        RobotSecond key = new RobotSecond(robotIndex, nowMillis - ageSeconds * 1_000L);
        int[] counts = incidentCounts.computeIfAbsent(key, unused -> noIncidents.clone());
        counts[metric]++;
    }

    @Override
    public void setRobotState(int robotIndex, boolean working, boolean onCandidate) {}

    @Override
    public void markSilent(int robotIndex, boolean orderly) {}
}
