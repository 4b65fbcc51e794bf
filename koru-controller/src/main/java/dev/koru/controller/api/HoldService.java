package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.robot.HoldApi;
import dev.koru.api.robot.HoldList;
import dev.koru.api.robot.HoldQuery;
import dev.koru.api.robot.ReleaseRequest;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ReleaseHolds;
import dev.koru.controller.proto.SiteHolds;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.ReportedHolds;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.Hold;
import java.time.Instant;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists holds, and releases them for an operator. */
public final class HoldService implements HoldApi {
    /** The robots of {@code group} that a query selects. */
    private record Match(SiteHolds site, SiteHolds.Group group, List<Integer> robotIds) {}

    private final RequestExecutor requests;
    private final RobotIndex robotIndex = new RobotIndex();

    public HoldService(RequestExecutor requests) {
        this.requests = requests;
    }

    @Override
    public CompletableFuture<HoldList> listHolds(HoldQuery query) {
        return requests.readState()
                .thenApplyAsync(state -> describeMatches(state, findMatches(state, query)), requests.getBulkWorker());
    }

    @Override
    public CompletableFuture<HoldList> releaseHolds(MutationContext context, ReleaseRequest request) {
        String target = Stream.of(request.robotId(), request.site(), request.model())
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        Command.Builder command =
                requests.createCommand(context, "robot.release", target, StoredDocuments.formatAuditDetail(request));
        AtomicReference<HoldList> released = new AtomicReference<>(new HoldList(0, 0, List.of()));
        return requests.checkAndSave(command, state -> {
                    List<Match> matches = findMatches(state, request.toQuery());
                    command.setReleaseHolds(createRelease(state, request.toQuery(), matches));
                    released.set(describeMatches(state, matches));
                })
                .thenApply(saved -> released.get());
    }

    /** A probe releases holds for each return, and keeps their robots on the old model between its returns. So those robots match too. */
    private ReleaseHolds createRelease(ControllerState state, HoldQuery query, List<Match> matches) {
        List<SiteHolds> sites = selectSites(state, query);
        IntPredicate selected = createRobotFilter(state, query);
        int[] robotIds = IntStream.concat(
                        matches.stream()
                                .flatMap(match -> match.robotIds.stream())
                                .mapToInt(Integer::intValue),
                        sites.stream().flatMapToInt(site -> ReportedHolds.streamProbedRobots(state, site)))
                .filter(selected)
                .toArray();
        if (robotIds.length == 0) {
            throw ApiException.conflict(
                    "no reported hold matches; a robot reports its holds once it is connected. See 'koru robot holds'");
        }
        BitSet cohortIds =
                Cohorts.toSet(IntStream.of(robotIds).map(state.getInventory().getTable()::getRobotCohortIds));
        return ReleaseHolds.newBuilder()
                .setDigest(query.model() == null ? "" : sites.get(0).getDigest())
                .addAllCohortIds(Cohorts.toList(cohortIds))
                .addAllRobotIds(query.robotId() == null ? List.of() : List.of(robotIds[0]))
                .setLastSequence(state.getHoldSequence())
                .build();
    }

    private List<Match> findMatches(ControllerState state, HoldQuery query) {
        List<SiteHolds> sites = selectSites(state, query);
        IntPredicate selected = createRobotFilter(state, query);
        return sites.stream()
                .flatMap(site -> site.getGroupsList().stream()
                        .map(group -> new Match(
                                site,
                                group,
                                group.getRobotIdsList().stream()
                                        .filter(selected::test)
                                        .distinct()
                                        .toList())))
                .filter(match -> !match.robotIds.isEmpty())
                .toList();
    }

    private IntPredicate createRobotFilter(ControllerState state, HoldQuery query) {
        if (query.robotId() == null) {
            return robotId -> true;
        }
        int selectedId = robotIndex.getRobot(state, query.robotId()).id();
        return robotId -> robotId == selectedId;
    }

    private static List<SiteHolds> selectSites(ControllerState state, HoldQuery query) {
        FleetTable table = state.getInventory().getTable();
        String digest = query.model() == null
                ? null
                : Models.getModel(state, query.model()).getManifest().getDigest();
        if (query.site() != null) {
            Cohorts.checkSites(table, List.of(query.site()));
        }
        return state.getSiteHoldsList().stream()
                .filter(site -> digest == null || digest.equals(site.getDigest()))
                .filter(site -> query.site() == null
                        || query.site().equals(table.getSites(site.getSiteId()).getName()))
                .toList();
    }

    private static HoldList describeMatches(ControllerState state, List<Match> matches) {
        BitSet robotIds = new BitSet();
        matches.forEach(match -> match.robotIds.forEach(robotIds::set));
        return new HoldList(
                robotIds.cardinality(),
                (int) matches.stream()
                        .mapToInt(match -> match.site.getSiteId())
                        .distinct()
                        .count(),
                matches.stream()
                        .sorted(Comparator.comparingInt(match -> -match.robotIds.size()))
                        .limit(HoldList.MAX_GROUP_COUNT)
                        .map(match -> describeMatch(state, match))
                        .toList());
    }

    private static HoldList.Group describeMatch(ControllerState state, Match match) {
        FleetTable table = state.getInventory().getTable();
        Hold hold = match.group.getHold();
        return new HoldList.Group(
                table.getSites(match.site.getSiteId()).getName(),
                Models.getModel(state, hold.getDigest()).getManifest().getName(),
                hold.getDigest(),
                Components.toDisplayName(match.site.getComponent()),
                HoldList.Source.valueOf(hold.getSource().name().substring("SOURCE_".length())),
                hold.getMetric().isEmpty() ? null : hold.getMetric(),
                hold.getReason(),
                Instant.ofEpochMilli(match.group.getEpochMillis()),
                match.robotIds.size(),
                match.robotIds.stream()
                        .limit(HoldList.MAX_LISTED_ROBOT_COUNT)
                        .map(table::getRobotNames)
                        .toList());
    }
}
