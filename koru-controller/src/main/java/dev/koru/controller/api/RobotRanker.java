package dev.koru.controller.api;

import dev.koru.api.Validation;
import dev.koru.api.json.Json;
import dev.koru.api.robot.WorstRobot;
import dev.koru.api.robot.WorstRobotQuery;
import dev.koru.api.rollout.Evidence;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.CohortLabels;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Departures;
import dev.koru.controller.proto.RobotRankings;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Metrics;
import dev.koru.controller.state.MoveDestinations;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.protocol.wire.WorstRobots;
import dev.koru.protocol.wire.WorstRobotsQuery;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Ranks the robots of one rollout by their events on its model: from its saved rankings, or else from the partitions. */
record RobotRanker(PartitionCaller partitions, ControllerState state, RolloutRecord rollout) {
    private static final String DEFAULT_METRIC = "takeover";
    private static final int MAX_PARTITION_LIMIT = 100_000;

    CompletableFuture<List<WorstRobot>> listWorstRobots(WorstRobotQuery query) {
        String metric = Objects.requireNonNullElseGet(
                query.metric(),
                () -> streamAlarms().map(Evidence::metric).findFirst().orElse(DEFAULT_METRIC));
        BitSet cohortIds = selectCohorts(query);
        Validation.require(
                !cohortIds.isEmpty(),
                "rollout '%s' has no %s %s"
                        .formatted(
                                rollout.getName(),
                                Json.formatEnum(getScope(query)),
                                Validation.quote(String.valueOf(query.scopeName()))));
        List<RobotRankings.Ranking> saved = rollout.getRobotRankings().getRankingsList().stream()
                .filter(ranking -> ranking.getMetric().equals(metric))
                .toList();
        CompletableFuture<List<WorstRobots.Robot>> robots = saved.isEmpty()
                ? fetchRobots(metric, cohortIds, query.limit())
                : CompletableFuture.completedFuture(selectWorst(
                        saved.stream()
                                .flatMap(ranking -> ranking.getRobotsList().stream())
                                .filter(robot -> cohortIds.get(robot.getCohortId())),
                        query.limit()));
        RobotDescriber describer = new RobotDescriber(state);
        return robots.thenApply(worst -> worst.stream()
                .map(robot -> describer.describeWorstRobot(robot, metric))
                .toList());
    }

    /** Ranks the whole rollout by each metric that counts events, and the scope of each saved alarm by its metric. */
    CompletableFuture<RobotRankings> fetchRankings() {
        List<WorstRobotQuery> queries = Stream.concat(
                        listEventMetrics().stream().map(WorstRobotQuery::forFleet),
                        streamAlarms()
                                .filter(alarm -> !alarm.scopeName().isEmpty())
                                .map(alarm -> WorstRobotQuery.forTest(alarm, 0)))
                .toList();
        return Futures.collectResults(queries, query -> {
                    String metric = Objects.requireNonNull(query.metric());
                    return fetchRobots(metric, selectCohorts(query), query.limit())
                            .thenApply(robots -> RobotRankings.Ranking.newBuilder()
                                    .setMetric(metric)
                                    .addAllRobots(robots)
                                    .build());
                })
                .thenApply(rankings ->
                        RobotRankings.newBuilder().addAllRankings(rankings).build());
    }

    private Stream<Evidence> streamAlarms() {
        List<String> metrics = listEventMetrics();
        return new SavedFindings(state, rollout)
                .listAlarms().stream().filter(alarm -> metrics.contains(alarm.metric()));
    }

    private List<String> listEventMetrics() {
        return Metrics.listDefinitions(state).stream()
                .filter(definition -> Metrics.getKind(definition).countsEvents())
                .map(MetricDefinition::getName)
                .toList();
    }

    private BitSet selectCohorts(WorstRobotQuery query) {
        FleetTable table = state.getInventory().getTable();
        BitSet members = Cohorts.unite(
                Rollouts.getTargetCohorts(rollout),
                Rollouts.getMonitoredCohorts(ComponentStates.selectComponent(state, rollout), rollout));
        return Cohorts.toSet(members.stream().filter(cohortId -> switch (getScope(query)) {
            case FLEET ->
                Objects.requireNonNullElse(query.scopeName(), "").isEmpty()
                        || state.getInventory()
                                .getCohortLabelsOrDefault(cohortId, CohortLabels.getDefaultInstance())
                                .getLabelsList()
                                .contains(query.scopeName());
            case SITE -> Cohorts.getSite(table, cohortId).getName().equals(query.scopeName());
            case HARDWARE_REVISION ->
                table.getCohorts(cohortId).getHardwareRevision().equals(query.scopeName());
            case TASK -> table.getCohorts(cohortId).getTask().equals(query.scopeName());
            case COHORT -> Cohorts.formatName(table, cohortId).equals(query.scopeName());
        }));
    }

    private static Evidence.Scope getScope(WorstRobotQuery query) {
        return Objects.requireNonNullElse(query.scope(), Evidence.Scope.FLEET);
    }

    private CompletableFuture<List<WorstRobots.Robot>> fetchRobots(String metric, BitSet cohortIds, int limit) {
        return Futures.collectResults(
                        List.copyOf(groupByEventsId(cohortIds).entrySet()),
                        group -> fetchRobots(metric, group.getKey(), group.getValue(), limit))
                .thenApply(groups -> selectWorst(groups.stream().flatMap(List::stream), limit));
    }

    /** Groups cohorts by the id of their events in this rollout, which the next rollout of the model has changed. */
    private Map<Long, BitSet> groupByEventsId(BitSet cohortIds) {
        String digest = rollout.getModel().getDigest();
        long modelId = ModelDigests.toModelId(digest);
        Map<Long, BitSet> groups = new TreeMap<>();
        BitSet remainingIds = (BitSet) cohortIds.clone();
        if (FeatureLevels.separatesRepeatedRollouts(state.getSettings())) {
            state.getRolloutsList().stream()
                    .dropWhile(other -> other.getId() != rollout.getId())
                    .skip(1)
                    .filter(later -> Rollouts.hasModel(later, digest))
                    .forEach(later -> {
                        BitSet targets = Rollouts.getTargetCohorts(later);
                        groups.put(
                                ModelDigests.toEarlierEventsId(modelId, later.getId()),
                                Cohorts.intersect(remainingIds, targets));
                        remainingIds.andNot(targets);
                    });
        }
        groups.put(modelId, remainingIds);
        groups.values().removeIf(BitSet::isEmpty);
        return groups;
    }

    private CompletableFuture<List<WorstRobots.Robot>> fetchRobots(
            String metric, long eventsId, BitSet cohortIds, int limit) {
        WorstRobotsQuery query = WorstRobotsQuery.newBuilder()
                .setModelId(eventsId)
                .setMetricId(Metrics.getEventDefinition(state, metric).getId())
                .setStartEpochMillis(rollout.getStartEpochMillis())
                .setLimit(limit)
                .build();
        CompletableFuture<WorstRobots> answers = mayHaveMovedRobots(cohortIds)
                ? queryPartitions(query.toBuilder().addAllCohortIds(Cohorts.toList(cohortIds)))
                : partitions
                        .sendByCohort(
                                state,
                                cohortIds,
                                ids -> IngestRequest.newBuilder()
                                        .setWorstRobotsQuery(query.toBuilder().addAllCohortIds(ids)))
                        .thenApply(RobotRanker::mergeAnswers);
        return answers.thenCompose(answer -> sumMovedRobots(query, cohortIds, answer.getMovedRobotsList())
                .thenApply(
                        moved -> selectWorst(Stream.concat(moved.stream(), answer.getRobotsList().stream()), limit)));
    }

    /** Returns the moved robots that are or were in {@code cohortIds} during the rollout, with their events in all partitions. */
    private CompletableFuture<List<WorstRobots.Robot>> sumMovedRobots(
            WorstRobotsQuery query, BitSet cohortIds, List<WorstRobots.Robot> moved) {
        FleetTable table = state.getInventory().getTable();
        Map<Integer, Integer> cohortIdsByRobot = new TreeMap<>();
        // A partition names only robots with events in it, and dates their departures by its wall clock.
        for (Departures departures : MoveDestinations.listDepartures(state, rollout)) {
            for (int index = 0; index < departures.getRobotIdsCount(); index++) {
                int robotId = departures.getRobotIds(index);
                int currentId = table.getRobotCohortIds(robotId);
                if (cohortIds.get(departures.getCohortIds(index))) {
                    cohortIdsByRobot.put(
                            robotId,
                            currentId >= 0 && cohortIds.get(currentId) ? currentId : departures.getCohortIds(index));
                }
            }
        }
        for (WorstRobots.Robot robot : moved) {
            int robotId = robot.getRobotId();
            IntStream.of(
                            robotId < table.getRobotCohortIdsCount() ? table.getRobotCohortIds(robotId) : -1,
                            robot.getCohortId())
                    .filter(cohortId -> cohortId >= 0 && cohortIds.get(cohortId))
                    .findFirst()
                    .ifPresent(cohortId -> cohortIdsByRobot.put(robotId, cohortId));
        }
        if (cohortIdsByRobot.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return queryPartitions(query.toBuilder()
                        .addAllRobotIds(cohortIdsByRobot.keySet())
                        .setLimit(MAX_PARTITION_LIMIT))
                .thenApply(answer -> {
                    Map<Integer, Long> eventCounts = answer.getRobotsList().stream()
                            .collect(Collectors.groupingBy(
                                    WorstRobots.Robot::getRobotId,
                                    Collectors.summingLong(WorstRobots.Robot::getEventCount)));
                    return cohortIdsByRobot.entrySet().stream()
                            .map(entry -> WorstRobots.Robot.newBuilder()
                                    .setRobotId(entry.getKey())
                                    .setCohortId(entry.getValue())
                                    .setEventCount((int)
                                            Math.min(Integer.MAX_VALUE, eventCounts.getOrDefault(entry.getKey(), 0L)))
                                    .build())
                            .filter(robot -> robot.getEventCount() > 0)
                            .toList();
                });
    }

    /** Concatenates the answers of all partitions, because a robot leaves its events behind when it moves. */
    private CompletableFuture<WorstRobots> queryPartitions(WorstRobotsQuery.Builder query) {
        return partitions
                .sendToAll(state, IngestRequest.newBuilder().setWorstRobotsQuery(query))
                .thenApply(RobotRanker::mergeAnswers);
    }

    private static WorstRobots mergeAnswers(List<IngestResponse> responses) {
        WorstRobots.Builder all = WorstRobots.newBuilder();
        responses.forEach(response -> all.mergeFrom(response.getWorstRobots()));
        return all.build();
    }

    /** Returns whether a robot has entered or left {@code cohortIds}. A restore can have lost the record of that. */
    private boolean mayHaveMovedRobots(BitSet cohortIds) {
        FleetTable table = state.getInventory().getTable();
        return state.getStamp().getGeneration() > 1
                || state.getInventory().getDeparturesList().stream()
                        .flatMap(departures -> Stream.concat(
                                departures.getCohortIdsList().stream(),
                                departures.getRobotIdsList().stream().map(table::getRobotCohortIds)))
                        .anyMatch(cohortId -> cohortId != Cohorts.RETIRED && cohortIds.get(cohortId));
    }

    /** A robot can be in several rankings, which were not read at the same instant. */
    private static List<WorstRobots.Robot> selectWorst(Stream<WorstRobots.Robot> robots, int limit) {
        Set<Integer> listedIds = new HashSet<>();
        return robots.sorted(Comparator.comparingInt(robot -> -robot.getEventCount()))
                .filter(robot -> listedIds.add(robot.getRobotId()))
                .limit(limit)
                .toList();
    }
}
