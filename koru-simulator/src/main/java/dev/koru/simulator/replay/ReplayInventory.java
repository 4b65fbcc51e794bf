package dev.koru.simulator.replay;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.offline.OfflineGate;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.protocol.wire.Scope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Assigns dense ids to the robots, cohorts and sites of an inventory, in name order. Immutable. */
public final class ReplayInventory {
    private final Map<String, Integer> robotIds = new HashMap<>();
    private final Map<List<String>, Cohort> cohortsByName = new LinkedHashMap<>();
    private final List<Cohort> cohortByRobot = new ArrayList<>();

    record Cohort(int id, int siteId, String site, String hardwareRevision, String task, List<Integer> robotIds) {
        String getName() {
            return String.join("/", site, hardwareRevision, task);
        }
    }

    public ReplayInventory(List<InventoryRow> rows) {
        Map<String, Integer> siteIds = new HashMap<>();
        for (InventoryRow row : rows.stream()
                .sorted(Comparator.comparing(InventoryRow::robotId))
                .toList()) {
            int siteId = siteIds.computeIfAbsent(row.site(), site -> siteIds.size());
            Cohort cohort = cohortsByName.computeIfAbsent(
                    List.of(row.site(), row.hardwareRevision(), row.task()),
                    name -> new Cohort(
                            cohortsByName.size(),
                            siteId,
                            row.site(),
                            row.hardwareRevision(),
                            row.task(),
                            new ArrayList<>()));
            cohort.robotIds().add(robotIds.size());
            robotIds.put(row.robotId(), robotIds.size());
            cohortByRobot.add(cohort);
        }
    }

    List<Cohort> getCohorts() {
        return List.copyOf(cohortsByName.values());
    }

    OfflineGate createGate(List<MetricDefinition> customMetrics, long startMillis) {
        List<GateCohort> cohorts = getCohorts().stream()
                .map(cohort -> new GateCohort(
                        cohort.id(),
                        cohort.siteId(),
                        cohort.hardwareRevision(),
                        cohort.task(),
                        cohort.robotIds().size()))
                .toList();
        return new OfflineGate(
                cohorts, cohortByRobot.stream().mapToInt(Cohort::id).toArray(), customMetrics, startMillis);
    }

    String describeScope(Scope scope) {
        return switch (scope.getKind()) {
            case KIND_COHORT -> "cohort " + getCohorts().get(scope.getId()).getName();
            case KIND_SITE ->
                "site "
                        + getCohorts().stream()
                                .filter(cohort -> cohort.siteId() == scope.getId())
                                .findFirst()
                                .orElseThrow()
                                .site();
            case KIND_HARDWARE_REVISION -> "hardware revision " + scope.getName();
            case KIND_TASK -> "task " + scope.getName();
            case KIND_LABEL -> "label " + scope.getName();
            case KIND_FLEET, UNRECOGNIZED -> "all canaries";
        };
    }

    Cohort getCohortOfRobot(int robotId) {
        return cohortByRobot.get(robotId);
    }

    int getRobotId(String name) {
        Integer robotId = robotIds.get(name);
        if (robotId == null) {
            throw ApiException.invalid("robot " + Validation.quote(name) + " is not in the inventory");
        }
        return robotId;
    }

    int getCohortId(String site, String hardwareRevision, String task) {
        Cohort cohort = cohortsByName.get(List.of(site, hardwareRevision, task));
        if (cohort == null) {
            throw ApiException.invalid("cohort " + Validation.quote(String.join("/", site, hardwareRevision, task))
                    + " is not in the inventory");
        }
        return cohort.id();
    }
}
