package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import dev.koru.api.robot.LiveRobotPage;
import dev.koru.api.robot.LiveRobotQuery;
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
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.report.RobotConditions;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Implements the queries on robots' live state by forwarding them to the partitions. */
public final class RobotService implements RobotApi {
    private final RequestExecutor requests;
    private final PartitionCaller partitions;
    private final PartitionTracker tracker;

    public RobotService(RequestExecutor requests, PartitionCaller partitions, PartitionTracker tracker) {
        this.requests = requests;
        this.partitions = partitions;
        this.tracker = tracker;
    }

    @Override
    public CompletableFuture<List<RobotCounts>> countRobots(RobotCountsQuery query) {
        return requests.readState()
                .thenCombine(requests.callOnReplica(tracker::listObservedModels), (state, observed) -> {
                    if (observed.size() < state.getTopology().getPartitionsCount()) {
                        throw new ApiException(
                                ErrorCode.UNAVAILABLE,
                                "an ingest partition has not reported its robots; see 'koru cluster status'");
                    }
                    RobotCounter counter = new RobotCounter(state, observed);
                    return query.site() == null
                            ? counter.countSites()
                            : counter.countCohorts(selectCohorts(state, query.site(), null, null));
                });
    }

    @Override
    public CompletableFuture<LiveRobotPage> listRobots(LiveRobotQuery query) {
        return requests.readState().thenCompose(state -> {
            BitSet cohortIds =
                    Cohorts.toSet(selectCohorts(state, query.site(), query.hardwareRevision(), query.task()).stream()
                            .filter(cohortId -> query.cohortId() == null || query.cohortId() == cohortId));
            return partitions
                    .sendByCohort(
                            state,
                            cohortIds,
                            ids -> IngestRequest.newBuilder()
                                    .setRobotStatusQuery(convertQuery(query).addAllCohortIds(ids)))
                    .thenApply(responses -> mergePages(
                            state,
                            responses.stream()
                                    .map(IngestResponse::getRobotStatusPage)
                                    .toList(),
                            query.limit()));
        });
    }

    @Override
    public CompletableFuture<RobotTimeline> getTimeline(TimelineQuery query) {
        return requests.readState().thenCompose(state -> {
            int robotId = state.getInventory().getTable().getRobotNamesList().indexOf(query.robotId());
            if (robotId < 0) {
                throw ApiException.notFound("robot " + Validation.quote(query.robotId()) + " is not in the inventory");
            }
            return partitions
                    .sendToAll(
                            state,
                            IngestRequest.newBuilder()
                                    .setRobotStatusQuery(RobotStatusQuery.newBuilder()
                                            .addRobotIds(robotId)
                                            .setLimit(1)
                                            .setIncludeModelChanges(true)))
                    .thenApply(responses -> new TimelineBuilder(state, robotId)
                            .buildTimeline(responses.stream()
                                    .flatMap(response -> response.getRobotStatusPage().getRobotsList().stream())
                                    .toList()));
        });
    }

    @Override
    public CompletableFuture<List<WorstRobot>> listWorstRobots(String rolloutName, WorstRobotQuery query) {
        return requests.readState()
                .thenCompose(state -> new RobotRanker(partitions, state, Rollouts.getRollout(state, rolloutName))
                        .listWorstRobots(query));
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

    /** Requests one robot more than the limit, which becomes the cursor. */
    private static RobotStatusQuery.Builder convertQuery(LiveRobotQuery query) {
        RobotStatusQuery.Builder converted = RobotStatusQuery.newBuilder()
                .setLimit(query.limit() + 1)
                .setStartRobotId(query.cursor() == null ? 0 : Integer.parseInt(query.cursor()));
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

    private static LiveRobotPage mergePages(ControllerState state, List<RobotStatusPage> pages, int limit) {
        List<RobotStatusPage.Robot> robots = pages.stream()
                .flatMap(page -> page.getRobotsList().stream())
                .sorted(Comparator.comparingInt(RobotStatusPage.Robot::getRobotId))
                .toList();
        return new LiveRobotPage(
                robots.stream()
                        .limit(limit)
                        .map(new RobotDescriber(state)::describeRobot)
                        .toList(),
                pages.stream().mapToInt(RobotStatusPage::getMatchCount).sum(),
                robots.size() > limit ? Integer.toString(robots.get(limit).getRobotId()) : null);
    }
}
