package dev.koru.ingest.state;

import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.wire.IncidentPosting;
import java.time.Instant;
import java.util.List;

/** Counts the incidents that a server posts, each once and under the model that its robot ran at the time. */
final class IncidentApplier {
    private IncidentApplier() {}

    /** Applies all incidents, or none if one of them cannot be counted. */
    static ApplyResult applyPosting(PartitionState state, IncidentPosting posting) {
        for (IncidentPosting.Incident incident : posting.getIncidentsList()) {
            Instant time = Instant.ofEpochMilli(incident.getEpochMillis());
            if (time.isBefore(state.incidentKeys.getHorizon())) {
                return ApplyResult.createEmpty(
                        "the incident of robot '%s' at %s is too old: idempotency keys are kept since %s"
                                .formatted(incident.getRobotName(), time, state.incidentKeys.getHorizon()));
            }
            if (!state.hasSite(incident.getSiteId())) {
                return ApplyResult.createEmpty(
                        "the site of robot '" + incident.getRobotName() + "' is not in the partition");
            }
        }
        List<IncidentPosting.Incident> added = state.incidentKeys.addIncidents(posting.getIncidentsList());
        added.forEach(incident -> countIncident(state, incident));
        return new ApplyResult(
                "",
                List.of(),
                added.size(),
                0,
                posting.getIncidentsCount() - (long) added.size(),
                ApplyResult.NO_WAITS);
    }

    /** An incident from before the robot's first contact has no model, so only the totals count it. */
    private static void countIncident(PartitionState state, IncidentPosting.Incident incident) {
        RobotState robot = state.robots.findOrAddRobot(incident.getRobotName());
        robot.timeline
                .findModelId(Math.floorDiv(incident.getEpochMillis(), 1000))
                .ifPresent(modelId -> {
                    long occurredMillis = state.clockMillis - (state.epochMillis - incident.getEpochMillis());
                    state.counter.addIncident(robot.id, incident.getMetricId(), occurredMillis, modelId, 1);
                    state.recordEvents(robot.slot, modelId, incident.getMetricId(), 1);
                });
        state.metricTotals
                .useSeries(new MetricKey(incident.getMetricName(), true), state.epochMillis)
                .addReading(incident.getSiteId(), 1);
    }
}
