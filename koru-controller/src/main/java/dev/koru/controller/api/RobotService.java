package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import dev.koru.api.robot.LiveRobotPage;
import dev.koru.api.robot.LiveRobotQuery;
import dev.koru.api.robot.LiveState;
import dev.koru.api.robot.RobotApi;
import dev.koru.api.robot.RobotCounts;
import dev.koru.api.robot.RobotCountsQuery;
import dev.koru.api.robot.RobotTimeline;
import dev.koru.api.robot.TimelineQuery;
import dev.koru.api.robot.WorstRobot;
import dev.koru.api.robot.WorstRobotQuery;
import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.report.RobotConditions;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Implements the queries on robots' live state by forwarding them to the partitions. */
public final class RobotService implements RobotApi {
    private final RequestExecutor requests;
    private final PartitionCaller partitions;
    private final PartitionTracker tracker;

    private record Observations(List<ObservedModels> partitions, boolean current) {}

    public RobotService(RequestExecutor requests, PartitionCaller partitions, PartitionTracker tracker) {
        this.requests = requests;
        this.partitions = partitions;
        this.tracker = tracker;
    }

    @Override
    public CompletableFuture<List<RobotCounts>> countRobots(RobotCountsQuery query) {
        return readState(query.component())
                .thenCompose(state -> requests.callOnReplica(() -> new Observations(
                                tracker.listObservedModels(state.getSelectedComponent()),
                                tracker.hasCurrentObservations(
                                        state.getTopology().getPartitionsCount())))
                        .thenCompose(observed -> countRobots(state, observed, query)));
    }

    private CompletableFuture<List<RobotCounts>> countRobots(
            ControllerState state, Observations observed, RobotCountsQuery query) {
        if (observed.partitions().size() < state.getTopology().getPartitionsCount()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "an ingest partition has not reported its robots; see 'koru cluster status'");
        }
        BitSet cohortIds = selectCohorts(state, query.site(), null, null);
        RobotCounter counter = new RobotCounter(state, observed.partitions());
        // The last counts of a silent partition still serve, unless they lack a robot that was moved.
        BitSet queriedCohortIds = observed.current()
                ? counter.selectCohortsWithAbsentRobots(cohortIds)
                : counter.selectIncompleteCohorts(cohortIds);
        return FormerStatuses.fetchStatuses(createReader(state), queriedCohortIds)
                .thenCombine(fetchCacheIds(state, queriedCohortIds), (statuses, cacheIds) -> {
                    counter.applyFormerStatuses(statuses);
                    counter.omitSiteCaches(cacheIds);
                    return query.site() == null ? counter.countSites() : counter.countCohorts(cohortIds);
                });
    }

    @Override
    public CompletableFuture<LiveRobotPage> listRobots(LiveRobotQuery query) {
        return readState(query.component()).thenCompose(state -> {
            BitSet cohortIds =
                    Cohorts.toSet(selectCohorts(state, query.site(), query.hardwareRevision(), query.task()).stream()
                            .filter(cohortId -> query.cohortId() == null || query.cohortId() == cohortId));
            RobotStatusReader reader = createReader(state);
            boolean needsConnection = query.state() == LiveState.CONNECTED || query.state() == LiveState.STUCK;
            BitSet absentCohortIds = needsConnection ? new BitSet() : cohortIds;
            CompletableFuture<Set<Integer>> fetchedCacheIds = fetchCacheIds(state, absentCohortIds);
            return FormerStatuses.fetchStatuses(reader, absentCohortIds)
                    .thenCompose(formerStatuses -> fetchedCacheIds.thenCompose(cacheIds -> reader.queryOwnPartitions(
                                    cohortIds,
                                    convertQuery(
                                                    query,
                                                    formerStatuses.lastRows().size())
                                            .addAllExcludedRobotIds(cacheIds))
                            .thenApply(page -> buildPage(state, query, page, formerStatuses))));
        });
    }

    @Override
    public CompletableFuture<RobotTimeline> getTimeline(TimelineQuery query) {
        return readState(query.component()).thenCompose(state -> {
            int robotId = state.getInventory().getTable().getRobotNamesList().indexOf(query.robotId());
            if (robotId < 0) {
                throw ApiException.notFound("robot " + Validation.quote(query.robotId()) + " is not in the inventory");
            }
            return partitions
                    .sendToAll(
                            state,
                            IngestRequest.newBuilder()
                                    .setRobotStatusQuery(RobotStatusQuery.newBuilder()
                                            .setComponent(state.getSelectedComponent())
                                            .addRobotIds(robotId)
                                            .setLimit(1)
                                            .setIncludeModelChanges(true)
                                            .setIncludeSpooledModels(true)))
                    .thenApply(responses -> new TimelineBuilder(state, robotId)
                            .buildTimeline(responses.stream()
                                    .flatMap(response -> response.getRobotStatusPage().getRobotsList().stream())
                                    .toList()));
        });
    }

    @Override
    public CompletableFuture<List<WorstRobot>> listWorstRobots(String rolloutName, WorstRobotQuery query) {
        return requests.readState()
                .thenCompose(state -> new RobotRanker(
                                partitions.withLeaderTimeout(), state, Rollouts.getRollout(state, rolloutName))
                        .listWorstRobots(query));
    }

    private CompletableFuture<ControllerState> readState(@Nullable String component) {
        return requests.readState().thenApply(state -> ComponentStates.selectByName(state, component));
    }

    private static BitSet selectCohorts(
            ControllerState state, @Nullable String site, @Nullable String hardwareRevision, @Nullable String task) {
        return Cohorts.selectCohorts(
                state.getInventory(),
                new Selector(
                        Stream.ofNullable(site).toList(),
                        Stream.ofNullable(hardwareRevision).toList(),
                        Stream.ofNullable(task).toList()));
    }

    /** Requests one robot more than the limit, which becomes the cursor, and {@code spareCount} that may be filtered out. */
    private static RobotStatusQuery.Builder convertQuery(LiveRobotQuery query, int spareCount) {
        RobotStatusQuery.Builder converted = RobotStatusQuery.newBuilder()
                .setLimit(Math.min(RobotStatusReader.MAX_PAGE_SIZE, query.limit() + 1 + spareCount))
                .setStartRobotId(getStartRobotId(query));
        if (query.state() == null) {
            return converted;
        }
        return switch (query.state()) {
            case CONNECTED -> converted.setConnected(true);
            case STUCK -> converted.setConnected(true).addAllConditions(RobotConditions.STUCK);
            case OFFLINE -> converted.setConnected(false).setEverConnected(true);
            case NEVER_CONNECTED -> converted.setEverConnected(false);
        };
    }

    /** A site cache sends no status, and would look like a robot that never connected. */
    private CompletableFuture<Set<Integer>> fetchCacheIds(ControllerState state, BitSet cohortIds) {
        return state.getSettings().getSiteCachesCount() == 0
                ? CompletableFuture.completedFuture(Set.of())
                : StatuslessRobots.fetchRobots(createReader(state), cohortIds)
                        .thenApply(StatuslessRobots::siteCacheIds);
    }

    private RobotStatusReader createReader(ControllerState state) {
        return new RobotStatusReader(partitions, state, DesiredStates.buildAssignments(state));
    }

    private static int getStartRobotId(LiveRobotQuery query) {
        return query.cursor() == null ? 0 : Integer.parseInt(query.cursor());
    }

    private static LiveRobotPage buildPage(
            ControllerState state, LiveRobotQuery query, RobotStatusPage page, FormerStatuses formerStatuses) {
        Map<Integer, RobotStatusPage.Robot> lastRows = formerStatuses.lastRows();
        Set<Integer> statuslessIds = formerStatuses.getStatuslessIds();
        NavigableMap<Integer, RobotStatusPage.Robot> rows = new TreeMap<>();
        page.getRobotsList()
                .forEach(row -> rows.put(
                        row.getRobotId(), row.getConnected() ? row : lastRows.getOrDefault(row.getRobotId(), row)));
        int matchCount = page.getMatchCount();
        if (query.state() == LiveState.OFFLINE) {
            lastRows.forEach(rows::putIfAbsent);
            matchCount += statuslessIds.size();
        } else if (query.state() == LiveState.NEVER_CONNECTED) {
            rows.keySet().removeAll(statuslessIds);
            matchCount = Math.max(rows.size(), matchCount - statuslessIds.size());
        }
        List<RobotStatusPage.Robot> robots =
                List.copyOf(rows.tailMap(getStartRobotId(query)).values());
        return new LiveRobotPage(
                robots.stream()
                        .limit(query.limit())
                        .map(new RobotDescriber(state)::describeRobot)
                        .toList(),
                matchCount,
                robots.size() > query.limit()
                        ? Integer.toString(robots.get(query.limit()).getRobotId())
                        : null);
    }
}
