package dev.koru.controller.api;

import dev.koru.api.trust.TrustStatus;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Enrollments;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import dev.koru.protocol.wire.Topology;
import dev.koru.security.RootRole;
import dev.koru.security.TrustRoots;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the nodes and robots that depend on a replaced root. Thread-safe. */
record TrustInspector(NodeCaller nodes, PartitionCaller partitions, Executor worker) {
    private static final int MAX_LISTED_ROBOTS = 100;
    private static final int MAX_NAMED_ROBOTS = 5;

    private enum Progress {
        CURRENT,
        FOLLOWING,
        OFFLINE,
        NEVER_CONNECTED,
        UNABLE
    }

    /** Who has followed the latest version of the roots. */
    record Dependents(List<TrustStatus.NodeKeyStatus> nodes, TrustStatus.RobotKeyStatus robots) {
        /** Describes whom the retirement of the previous roots of {@code roles} would cut off. */
        List<String> listObstacles(Set<RootRole> roles) {
            List<String> obstacles = new ArrayList<>();
            if (roles.contains(RootRole.NODE) || roles.contains(RootRole.ROBOT)) {
                nodes.stream()
                        .filter(node -> !node.hasCurrentKeys())
                        .map(node -> "node " + node.name()
                                + (node.version() == null
                                        ? " does not answer, so it may lack its new keys; start or remove it"
                                        : " lacks its new keys; repeat 'koru trust rotate' to install them"))
                        .forEach(obstacles::add);
            }
            if (!roles.isEmpty() && robots.unableCount() > 0) {
                obstacles.add(
                        "some robots cannot follow (%d, such as %s); upgrade their agents, or enroll those whose key the cluster lacks"
                                .formatted(
                                        robots.unableCount(),
                                        String.join(
                                                ", ",
                                                robots.unableRobots().stream()
                                                        .limit(MAX_NAMED_ROBOTS)
                                                        .toList())));
            }
            if (!roles.isEmpty() && robots.followingCount() > 0) {
                obstacles.add("some connected robots have not fetched the new roots yet (" + robots.followingCount()
                        + "); wait, and check their route to the API");
            }
            return obstacles;
        }
    }

    CompletableFuture<Dependents> findDependents(ControllerState state, TrustRoots roots) {
        return describeNodes(state, roots).thenCombine(describeRobots(state, roots), Dependents::new);
    }

    private CompletableFuture<List<TrustStatus.NodeKeyStatus>> describeNodes(ControllerState state, TrustRoots roots) {
        List<ControllerRequest> query = List.of(ControllerRequest.newBuilder()
                .setNodeKeys(NodeKeys.getDefaultInstance())
                .build());
        List<CompletableFuture<TrustStatus.NodeKeyStatus>> answers = state.getTopology().getNodesList().stream()
                .map(Topology.Node::getName)
                .map(name -> nodes.sendRequests(name, Services.CONTROLLER, query)
                        .thenApply(responses -> responses.stream()
                                .map(ControllerResponse::getTrustState)
                                .map(node -> new TrustStatus.NodeKeyStatus(
                                        name,
                                        node.getTrustVersion(),
                                        node.getTrustVersion() == roots.getVersion() && node.getHasCurrentKeys()))
                                .findFirst()
                                .orElse(new TrustStatus.NodeKeyStatus(name, null, false))))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> answers.stream().map(CompletableFuture::join).toList());
    }

    /** Reads one page of statuses at a time, to bound the heap. */
    private CompletableFuture<TrustStatus.RobotKeyStatus> describeRobots(ControllerState state, TrustRoots roots) {
        FleetTable table = state.getInventory().getTable();
        Set<String> revokedNames = Set.copyOf(state.getRevocations().getRobotNamesList());
        List<Integer> robotIds = IntStream.range(0, table.getRobotNamesCount())
                .filter(id -> table.getRobotCohortIds(id) != Cohorts.RETIRED
                        && !revokedNames.contains(table.getRobotNames(id)))
                .boxed()
                .toList();
        RobotStatusReader reader = new RobotStatusReader(partitions, state, Assignments.getDefaultInstance());
        Map<Progress, Integer> counts = new EnumMap<>(Progress.class);
        List<String> unableRobots = new ArrayList<>();
        CompletableFuture<Void> pages = CompletableFuture.allOf();
        for (int offset = 0; offset < robotIds.size(); offset += RobotStatusReader.MAX_PAGE_SIZE) {
            List<Integer> pageIds =
                    robotIds.subList(offset, Math.min(robotIds.size(), offset + RobotStatusReader.MAX_PAGE_SIZE));
            pages = pages.thenCompose(done -> reader.queryRobots(pageIds, RobotStatusQuery.getDefaultInstance()))
                    .thenAcceptAsync(
                            page -> {
                                Map<Integer, RobotStatusPage.Robot> rows = selectLatestRows(page);
                                for (int robotId : pageIds) {
                                    Progress progress = classifyRobot(state, roots, rows.get(robotId));
                                    if (counts.merge(progress, 1, Integer::sum) <= MAX_LISTED_ROBOTS
                                            && progress == Progress.UNABLE) {
                                        unableRobots.add(table.getRobotNames(robotId));
                                    }
                                }
                            },
                            worker);
        }
        return pages.thenApply(done -> new TrustStatus.RobotKeyStatus(
                counts.getOrDefault(Progress.CURRENT, 0),
                counts.getOrDefault(Progress.FOLLOWING, 0),
                counts.getOrDefault(Progress.OFFLINE, 0),
                counts.getOrDefault(Progress.NEVER_CONNECTED, 0),
                counts.getOrDefault(Progress.UNABLE, 0),
                unableRobots));
    }

    /** A robot that has moved has a row from each partition that has seen it. */
    private static Map<Integer, RobotStatusPage.Robot> selectLatestRows(RobotStatusPage page) {
        return page.getRobotsList().stream()
                .filter(RobotStatusPage.Robot::hasStatus)
                .collect(Collectors.toMap(
                        RobotStatusPage.Robot::getRobotId,
                        row -> row,
                        (first, second) ->
                                first.getLastSeenAgeMillis() <= second.getLastSeenAgeMillis() ? first : second));
    }

    private static Progress classifyRobot(
            ControllerState state, TrustRoots roots, RobotStatusPage.@Nullable Robot row) {
        if (row == null) {
            return Progress.NEVER_CONNECTED;
        }
        int version = row.getStatus().getTrustVersion();
        if (version >= roots.getVersion()) {
            return Progress.CURRENT;
        }
        boolean lacksEnrollment = roots.chain().findPreviousRoot(RootRole.ROBOT).isPresent()
                && !Enrollments.isEnrolled(state, row.getRobotId());
        if (version == 0 || lacksEnrollment) {
            return Progress.UNABLE;
        }
        return row.getConnected() ? Progress.FOLLOWING : Progress.OFFLINE;
    }
}
