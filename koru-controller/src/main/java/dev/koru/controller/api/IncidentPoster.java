package dev.koru.controller.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.koru.api.Validation;
import dev.koru.api.report.Incident;
import dev.koru.api.report.IncidentSummary;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.policy.Policies;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Metrics;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IncidentPosting;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Validates posted incidents, and sends each to the partition of its robot. */
record IncidentPoster(PartitionCaller partitions, ControllerState state, Instant now) {
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);
    private static final Duration MAX_AGE = Duration.ofDays(30);

    CompletableFuture<IncidentSummary> postIncidents(String actor, List<Incident> incidents) {
        FleetTable table = state.getInventory().getTable();
        Map<String, Integer> cohortIds =
                findCohortIds(table, incidents.stream().map(Incident::robotId).collect(Collectors.toSet()));
        Map<Integer, IncidentPosting.Builder> postings = new TreeMap<>();
        for (Incident incident : incidents) {
            int cohortId = cohortIds.getOrDefault(incident.robotId(), Cohorts.RETIRED);
            Validation.require(
                    cohortId != Cohorts.RETIRED,
                    "robot " + Validation.quote(incident.robotId()) + " is not in the inventory");
            postings.computeIfAbsent(
                            Cohorts.getSite(table, cohortId).getPartitionId(), absent -> IncidentPosting.newBuilder())
                    .addIncidents(convertIncident(incident)
                            .setSiteId(table.getCohorts(cohortId).getSiteId()));
        }
        // Incidents can roll a model back.
        Policies.checkScope(state, actor, Cohorts.toSet(List.copyOf(cohortIds.values())));
        return Futures.collectResults(
                        List.copyOf(postings.entrySet()),
                        entry -> partitions.sendRequest(
                                entry.getKey(),
                                IngestRequest.newBuilder()
                                        .setMinStamp(state.getStamp())
                                        .setIncidentPosting(entry.getValue())
                                        .build(),
                                PartitionCaller.QUERY_TIMEOUT))
                .thenApply(responses -> responses.stream()
                        .map(IngestResponse::getIncidentReceipt)
                        .map(receipt -> new IncidentSummary(receipt.getCountedCount(), receipt.getDuplicateCount()))
                        .reduce(IncidentSummary.EMPTY, IncidentSummary::addSummary));
    }

    private IncidentPosting.Incident.Builder convertIncident(Incident incident) {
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
