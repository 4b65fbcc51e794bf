package dev.koru.controller.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.report.Incident;
import dev.koru.api.report.IncidentSummary;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.policy.Policies;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Metrics;
import dev.koru.protocol.wire.CohortDeparture;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IncidentContext;
import dev.koru.protocol.wire.IncidentKeyQuery;
import dev.koru.protocol.wire.IncidentPosting;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Validates posted incidents, and sends each to the partition of the cohort that its robot was in at the time. */
record IncidentPoster(RequestExecutor requests, PartitionCaller partitions, ControllerState state) {
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);
    private static final Duration MAX_AGE = Duration.ofDays(30);

    CompletableFuture<IncidentSummary> postIncidents(MutationContext caller, List<Incident> incidents) {
        return selectUncounted(caller, incidents)
                .thenCompose(uncounted -> saveAuditRecord(caller, uncounted)
                        .thenCompose(saved -> sendIncidents(uncounted))
                        .thenApply(summaries -> summaries.stream()
                                .reduce(
                                        new IncidentSummary(0, incidents.size() - uncounted.size()),
                                        IncidentSummary::addSummary)));
    }

    CompletableFuture<IncidentSummary> previewIncidents(MutationContext caller, List<Incident> incidents) {
        return selectUncounted(caller, incidents).thenApply(uncounted -> {
            int newCount = (int) uncounted.stream()
                    .map(IncidentPosting.Incident::getKeyHash)
                    .distinct()
                    .count();
            return new IncidentSummary(newCount, incidents.size() - newCount);
        });
    }

    /**
     * Validates all of {@code incidents}, without any effect.
     *
     * <p>A robot that has moved left its keys and its timeline behind, so all partitions are asked first. A former one answers
     * after it has applied the move, and from then on accepts only incidents that name a former cohort.
     */
    private CompletableFuture<List<IncidentPosting.Incident>> selectUncounted(
            MutationContext caller, List<Incident> incidents) {
        Map<String, Integer> cohortIds = findCohortIds(
                state.getInventory().getTable(),
                incidents.stream().map(Incident::robotId).collect(Collectors.toSet()));
        List<IncidentPosting.Incident> converted = incidents.stream()
                .map(incident -> convertIncident(incident).build())
                .toList();
        return partitions
                .sendToAll(
                        state,
                        IngestRequest.newBuilder()
                                .setIncidentKeyQuery(IncidentKeyQuery.newBuilder()
                                        .addAllIncidents(converted)
                                        .setLeaseMillis(state.getSettings().getLeaseMillis())))
                .thenApply(responses -> {
                    List<IncidentPosting.Incident> uncounted = new ArrayList<>();
                    BitSet affectedCohortIds = new BitSet();
                    for (int index = 0; index < converted.size(); index++) {
                        List<IncidentContext> contexts = listContexts(responses, index);
                        IncidentPosting.Incident.Builder incident = addContext(converted.get(index), contexts);
                        int cohortId = getCohortId(incident, cohortIds);
                        affectedCohortIds.set(cohortId);
                        if (contexts.stream().noneMatch(IncidentContext::getCounted)) {
                            uncounted.add(incident.setSiteId(state.getInventory()
                                            .getTable()
                                            .getCohorts(cohortId)
                                            .getSiteId())
                                    .build());
                        }
                    }
                    // Incidents can roll a model back.
                    Policies.checkIncidents(state, RequestExecutor.createUnkeyedCommand(caller), affectedCohortIds);
                    return uncounted;
                });
    }

    private static List<IncidentContext> listContexts(List<IngestResponse> responses, int index) {
        return responses.stream()
                .map(response -> response.getIncidentReceipt().getContexts(index))
                .toList();
    }

    /** Adds the cohort and the model that the robot had at the incident's time. */
    private static IncidentPosting.Incident.Builder addContext(
            IncidentPosting.Incident incident, List<IncidentContext> contexts) {
        IncidentPosting.Incident.Builder attributed = incident.toBuilder();
        contexts.stream()
                .filter(IncidentContext::hasDeparture)
                .map(IncidentContext::getDeparture)
                .min(Comparator.comparingLong(CohortDeparture::getEpochMillis))
                .ifPresent(departure -> attributed.setFormerCohortId(departure.getCohortId()));
        contexts.stream()
                .filter(IncidentContext::hasModelId)
                .max(Comparator.comparingLong(IncidentContext::getModelEpochSeconds))
                .ifPresent(context -> attributed.setFallbackModelId(context.getModelId()));
        return attributed;
    }

    private static int getCohortId(IncidentPosting.IncidentOrBuilder incident, Map<String, Integer> currentCohortIds) {
        int cohortId = incident.hasFormerCohortId()
                ? incident.getFormerCohortId()
                : currentCohortIds.getOrDefault(incident.getRobotName(), Cohorts.RETIRED);
        Validation.require(
                cohortId != Cohorts.RETIRED,
                "robot " + Validation.quote(incident.getRobotName()) + " is not in the inventory");
        return cohortId;
    }

    /** The record precedes the posting, so no incident counts without one. A batch of duplicates changes nothing. */
    private CompletableFuture<ControllerState> saveAuditRecord(
            MutationContext caller, List<IncidentPosting.Incident> incidents) {
        if (incidents.isEmpty()) {
            return CompletableFuture.completedFuture(state);
        }
        Set<String> metricNames = incidents.stream()
                .map(IncidentPosting.Incident::getMetricName)
                .collect(Collectors.toCollection(TreeSet::new));
        return requests.saveCommand(RequestExecutor.createUnkeyedCommand(caller)
                .setOperation(Commands.createOperation(
                        AuditLog.POST_INCIDENTS_ACTION,
                        "incidents",
                        incidents.size() + " of " + String.join(", ", metricNames))));
    }

    private CompletableFuture<List<IncidentSummary>> sendIncidents(List<IncidentPosting.Incident> incidents) {
        FleetTable table = state.getInventory().getTable();
        Map<Integer, List<IncidentPosting.Incident>> incidentsByPartition = incidents.stream()
                .collect(Collectors.groupingBy(
                        incident -> table.getSites(incident.getSiteId()).getPartitionId()));
        return Futures.collectResults(
                List.copyOf(incidentsByPartition.entrySet()),
                entry -> partitions
                        .sendRequest(
                                entry.getKey(),
                                IngestRequest.newBuilder()
                                        .setMinStamp(state.getStamp())
                                        .setIncidentPosting(
                                                IncidentPosting.newBuilder().addAllIncidents(entry.getValue()))
                                        .build(),
                                PartitionCaller.QUERY_TIMEOUT)
                        .exceptionally(failure -> {
                            // A refusal can answer a retransmission, and other partitions may have counted their parts.
                            throw new ApiException(
                                    ErrorCode.OUTCOME_UNKNOWN,
                                    "some incidents may have been counted; post them again with the same idempotency keys. "
                                            + ApiException.classifyFailure(failure)
                                                    .getMessage());
                        })
                        .thenApply(IngestResponse::getIncidentReceipt)
                        .thenApply(receipt ->
                                new IncidentSummary(receipt.getCountedCount(), receipt.getDuplicateCount())));
    }

    private IncidentPosting.Incident.Builder convertIncident(Incident incident) {
        Instant now = requests.getWallTime();
        Validation.require(
                incident.time().isAfter(now.minus(MAX_AGE)) && incident.time().isBefore(now.plus(MAX_CLOCK_SKEW)),
                "the time of incident '%s' is %s, expected one in the last %d days"
                        .formatted(incident.idempotencyKey(), incident.time(), MAX_AGE.toDays()));
        UUID hash = UUID.nameUUIDFromBytes((incident.idempotencyKey() + " " + incident.robotId()).getBytes(UTF_8));
        return IncidentPosting.Incident.newBuilder()
                .setRobotName(incident.robotId())
                .setMetricName(incident.metric())
                .setMetricId(
                        Metrics.getEventDefinition(state, incident.metric()).getId())
                .setEpochMillis(incident.time().toEpochMilli())
                .setKeyHash(hash.getMostSignificantBits() ^ hash.getLeastSignificantBits());
    }

    private static Map<String, Integer> findCohortIds(FleetTable table, Set<String> robotNames) {
        return IntStream.range(0, table.getRobotNamesCount())
                .filter(robotId -> robotNames.contains(table.getRobotNames(robotId)))
                .boxed()
                .collect(Collectors.toMap(table::getRobotNames, table::getRobotCohortIds));
    }
}
