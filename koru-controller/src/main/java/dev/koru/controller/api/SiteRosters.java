package dev.koru.controller.api;

import dev.koru.controller.proto.ControllerState;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.SiteCache;
import dev.koru.protocol.wire.SitePlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The sites that have a site node, with their unrevoked robots. It scans the inventory only when that changes. Thread-safe. */
final class SiteRosters {
    record Roster(int siteId, List<SitePlan.Robot> robots) {}

    private final Map<String, Roster> rostersByNodeName = new HashMap<>();
    private List<Object> indexedVersion = List.of();

    /** Returns empty if the node's robot id is retired or revoked. */
    synchronized Optional<Roster> findRoster(ControllerState state, String nodeName) {
        List<Object> version = List.of(
                state.getStamp().getGeneration(),
                state.getInventory().getRevision(),
                state.getRevocations().getRobotNamesCount(),
                state.getSettings().getSiteCachesList());
        if (!version.equals(indexedVersion)) {
            indexRobots(state);
            indexedVersion = version;
        }
        return Optional.ofNullable(rostersByNodeName.get(nodeName));
    }

    private void indexRobots(ControllerState state) {
        FleetTable table = state.getInventory().getTable();
        Set<String> revokedNames = new HashSet<>(state.getRevocations().getRobotNamesList());
        Set<String> nodeNames = new HashSet<>(state.getSettings().getSiteCachesList().stream()
                .map(SiteCache::getRobotName)
                .toList());
        Map<Integer, Roster> rostersBySiteId = new HashMap<>();
        rostersByNodeName.clear();
        for (int robotId = 0; robotId < table.getRobotNamesCount(); robotId++) {
            String name = table.getRobotNames(robotId);
            int cohortId = table.getRobotCohortIds(robotId);
            if (cohortId >= 0 && nodeNames.contains(name) && !revokedNames.contains(name)) {
                rostersByNodeName.put(
                        name,
                        rostersBySiteId.computeIfAbsent(
                                table.getCohorts(cohortId).getSiteId(),
                                siteId -> new Roster(siteId, new ArrayList<>())));
            }
        }
        for (int robotId = 0; robotId < table.getRobotNamesCount(); robotId++) {
            int cohortId = table.getRobotCohortIds(robotId);
            Roster roster = cohortId < 0
                    ? null
                    : rostersBySiteId.get(table.getCohorts(cohortId).getSiteId());
            if (roster != null && !revokedNames.contains(table.getRobotNames(robotId))) {
                roster.robots()
                        .add(SitePlan.Robot.newBuilder()
                                .setName(table.getRobotNames(robotId))
                                .setCohortId(cohortId)
                                .build());
            }
        }
    }
}
