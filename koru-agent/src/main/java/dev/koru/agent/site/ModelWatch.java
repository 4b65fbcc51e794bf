package dev.koru.agent.site;

import dev.koru.count.CountedCohort;
import dev.koru.count.StoredFormat;
import dev.koru.gate.proto.SiteBaselines;
import dev.koru.gate.site.SiteDetector;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.protocol.wire.SitePlan;
import dev.koru.protocol.wire.SiteReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Feeds the robots' reports to the {@link SiteDetector} of one model. It keeps the plan with which its outage began. */
final class ModelWatch {
    private final SitePlan.Watch watch;
    private final long modelId;
    private final SiteDetector detector;
    private final Map<String, Integer> robotIdsByName = new HashMap<>();
    private final Map<String, Integer> metricIdsByName = new HashMap<>();

    /** @throws IllegalArgumentException if the baselines of {@code watch} are malformed, or have another format version */
    ModelWatch(SitePlan plan, SitePlan.Watch watch, long nowMillis) {
        this.watch = watch;
        modelId = ModelDigests.toModelId(watch.getDigest());
        SiteBaselines baselines =
                StoredFormat.parseMessage("site baselines", SiteBaselines.parser(), watch.getBaselines());
        Map<Integer, List<Integer>> robotIdsByCohort = new TreeMap<>();
        for (SitePlan.Robot robot : plan.getRobotsList()) {
            int robotId = robotIdsByName.size();
            robotIdsByName.put(robot.getName(), robotId);
            robotIdsByCohort
                    .computeIfAbsent(robot.getCohortId(), id -> new ArrayList<>())
                    .add(robotId);
        }
        for (MetricDefinition metric : baselines.getPlan().getSpec().getMetricsList()) {
            if (BuiltInMetrics.hasReportedEvents(metric)) {
                metricIdsByName.put(metric.getName(), metric.getId());
            }
        }
        detector = new SiteDetector(
                baselines,
                robotIdsByCohort.entrySet().stream()
                        .map(cohort -> new CountedCohort(cohort.getKey(), CountedCohort.ANY_MODEL, cohort.getValue()))
                        .toList(),
                nowMillis);
    }

    SitePlan.Watch getWatch() {
        return watch;
    }

    /** The default instance of {@code report} means that the robot has disconnected. */
    void addReport(String robotName, SiteReport report, long nowMillis) {
        Integer robotId = robotIdsByName.get(robotName);
        if (robotId == null) {
            return;
        }
        boolean onModel = report.getModelIdsList().contains(modelId);
        detector.advanceTime(nowMillis);
        detector.setRobotState(robotId, onModel, report.getWorking());
        for (String name : onModel ? report.getEventNamesList() : List.<String>of()) {
            Optional.ofNullable(metricIdsByName.get(name)).ifPresent(metricId -> detector.addEvent(robotId, metricId));
        }
    }

    Optional<SiteDetector.Harm> detectHarm(long nowMillis) {
        detector.advanceTime(nowMillis);
        return detector.detectHarm(watch.getFrozen());
    }
}
