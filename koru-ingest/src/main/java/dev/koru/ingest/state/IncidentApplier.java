package dev.koru.ingest.state;

import dev.koru.ingest.migration.PartitionFeature;
import dev.koru.ingest.proto.ComponentModelIds;
import dev.koru.ingest.segment.EncodedBlock;
import dev.koru.ingest.segment.ReportStream;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.wire.CohortDeparture;
import dev.koru.protocol.wire.IncidentContext;
import dev.koru.protocol.wire.IncidentPosting;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Counts and stores the incidents that a server posts, each once and under the cohort and model of its time. */
final class IncidentApplier {
    private IncidentApplier() {}

    /** Applies all incidents, or none if one of them cannot be counted. */
    static ApplyResult applyPosting(PartitionState state, IncidentPosting posting) {
        Optional<String> problem = state.incidentKeys
                .findAgeProblem(posting.getIncidentsList())
                .or(() -> posting.getIncidentsList().stream()
                        .filter(incident -> !isOwnIncident(state, incident))
                        .findFirst()
                        .map(incident -> "robot '" + incident.getRobotName()
                                + "' has left the partition; post the incidents again"));
        if (problem.isPresent()) {
            return ApplyResult.createEmpty(problem.get());
        }
        List<IncidentPosting.Incident> added = state.incidentKeys.addIncidents(posting.getIncidentsList());
        state.components.forEachCounter(
                counter -> counter.setSharedPostingDelay(!state.supports(PartitionFeature.SCHEDULED_POSTED_INCIDENTS)));
        added.forEach(incident -> countIncident(state, incident));
        return new ApplyResult(
                "",
                List.of(),
                added.size(),
                0,
                posting.getIncidentsCount() - (long) added.size(),
                ApplyResult.NO_WAITS);
    }

    /** Returns what the partition knows of {@code incident}, which may belong to another. */
    static IncidentContext describeContext(PartitionState state, IncidentPosting.Incident incident, int leaseMillis) {
        IncidentContext.Builder context =
                IncidentContext.newBuilder().setCounted(state.incidentKeys.containsKey(incident.getKeyHash()));
        state.robots.findRobot(incident.getRobotName()).ifPresent(robot -> {
            robot.departures.stream()
                    .map(IncidentApplier::dateToImport)
                    .filter(departure -> departure.getEpochMillis() > incident.getEpochMillis())
                    .findFirst()
                    .ifPresent(context::setDeparture);
            RobotStatus status = robot.getStatus();
            robot.getTimeline()
                    .findChangeBefore(incident.getEpochMillis(), modelId -> getPriority(state, status, modelId))
                    .ifPresent(change ->
                            context.setModelId(change.getModelId()).setModelEpochSeconds(change.getEpochSeconds()));
            // The time stays that of the timeline, so that later evidence of another partition wins.
            CanarySilence.findCurrentSilence(state, robot, Long.MAX_VALUE)
                    .filter(silence ->
                            silence.isLeaseExpired(context.getModelId(), incident.getEpochMillis(), leaseMillis))
                    .or(() -> Optional.ofNullable(robot.endedSilence)
                            .filter(silence ->
                                    silence.isLeaseExpired(context.getModelId(), incident.getEpochMillis(), leaseMillis)
                                            && !robot.getTimeline().isObserved(incident.getEpochMillis())))
                    .ifPresent(silence -> context.setModelId(silence.status().getKnownGoodModelId()));
        });
        return context.build();
    }

    /** After an outage, the partition's own entry is later than the move. */
    private static CohortDeparture dateToImport(CohortDeparture departure) {
        return departure.hasImportEpochMillis()
                ? departure.toBuilder()
                        .setEpochMillis(departure.getImportEpochMillis())
                        .build()
                : departure;
    }

    /**
     * Ranks the models of one second. An incident can end the run of its model, so a candidate precedes the known-good model,
     * and any model precedes none. Critical events still count after the candidate's promotion.
     */
    private static int getPriority(PartitionState state, @Nullable RobotStatus status, long modelId) {
        int defaultPriority = status != null && modelId == status.getKnownGoodModelId() ? 1 : 2;
        return modelId == 0
                ? 0
                : state.configuration.getCriticalMetricsList().stream()
                        .filter(metric -> metric.getModelId() == modelId)
                        .mapToInt(metric -> metric.getPromoted() ? 3 : 4)
                        .max()
                        .orElse(defaultPriority);
    }

    private static boolean isOwnIncident(PartitionState state, IncidentPosting.Incident incident) {
        return state.hasSite(incident.getSiteId())
                && state.robots
                        .findRobot(incident.getRobotName())
                        .filter(robot -> robot.id != RobotState.NO_ID
                                && (incident.hasFormerCohortId() || robot.cohortId != RobotState.NO_COHORT))
                        .isPresent();
    }

    private static void addToComponent(
            ComponentCounters.Component component,
            RobotState robot,
            IncidentPosting.Incident incident,
            long occurredMillis,
            long modelId) {
        if (incident.hasFormerCohortId()) {
            component
                    .counter()
                    .addFormerIncident(
                            incident.getFormerCohortId(), robot.id, incident.getMetricId(), occurredMillis, modelId);
        } else {
            component.counter().addIncident(robot.id, incident.getMetricId(), occurredMillis, modelId, 1);
        }
        component.robotIncidents().addEvents(robot.slot, modelId, incident.getMetricId(), 1);
    }

    /** An incident from before the robot's first contact has no model, so the gate does not count it. */
    private static void countIncident(PartitionState state, IncidentPosting.Incident incident) {
        RobotState robot = state.robots.findOrAddRobot(incident.getRobotName());
        int slot = state.robots.useSlot(robot.id);
        long ageMillis = Math.max(0, state.epochMillis - incident.getEpochMillis());
        Optional<Long> knownModelId = robot.getTimeline()
                .findChangeBefore(incident.getEpochMillis())
                .filter(change ->
                        !state.supports(PartitionFeature.RESOLVED_INCIDENT_MODELS) || !incident.hasFallbackModelId())
                .map(RobotStatusPage.ModelChange::getModelId)
                .or(() -> Optional.of(incident.getFallbackModelId()).filter(modelId -> incident.hasFallbackModelId()));
        long occurredMillis = state.clockMillis - ageMillis;
        knownModelId.ifPresent(modelId -> {
            addToComponent(state.components.getMain(), robot, incident, occurredMillis, modelId);
            state.tally.addEvents(incident.getMetricId(), 1);
        });
        ComponentModelIds.Builder otherModels = ComponentModelIds.newBuilder();
        for (ComponentCounters.Component other : state.components.listOthers()) {
            robot.getTimeline(other.name())
                    .findChangeBefore(
                            incident.getEpochMillis(),
                            modelId -> getPriority(state, robot.getStatus(other.name()), modelId))
                    .ifPresent(change -> {
                        addToComponent(other, robot, incident, occurredMillis, change.getModelId());
                        otherModels.addComponents(other.name()).addModelIds(change.getModelId());
                    });
        }
        SiteCounter.selectSite(state, slot, state.getSiteName(incident.getSiteId()));
        MetricKey key = new MetricKey(incident.getMetricName(), true);
        state.metricTotals.addReadings(slot, state.metricTotals.useSeries(key, state.epochMillis), 1, 1);
        HealthReport report =
                new HealthReport(0, false, 0, 0, 0, 0, 0).withReadings(List.of(MetricReading.ofCount(key.name(), 1)));
        MetricNames names = MetricNames.EMPTY.withNamesOf(report);
        state.openSegment.appendBlock(
                state.openSegment.addStream(
                        robot.id,
                        new ReportStream(
                                robot.name,
                                state.getSiteName(incident.getSiteId()),
                                incident.getKeyHash(),
                                knownModelId.orElse(0L),
                                names,
                                otherModels.build())),
                new EncodedBlock(EncodedBlock.POSTED_SEQUENCE, 1, ageMillis, ReportCodec.encode(List.of(report), names))
                        .withDelay(state.arrivalEpochMillis - state.epochMillis),
                state.arrivalEpochMillis,
                false);
    }
}
