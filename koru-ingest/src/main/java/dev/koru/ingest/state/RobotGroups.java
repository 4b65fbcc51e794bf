package dev.koru.ingest.state;

import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Stamp;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Groups each cohort's robots by the state that status queries filter on, so that a query examines one robot per group.
 * A cohort is regrouped only when it is read after a change. This is derived data, and no part of a snapshot.
 */
final class RobotGroups {
    private final Map<Integer, Cohort> cohorts = new TreeMap<>();

    /** The cohorts whose groups are current, unless the gateways have changed. */
    private final BitSet groupedCohortIds = new BitSet();

    /**
     * @param components null if the agent runs only "main"
     * @param ownId separates a robot whose state has more parts than these
     */
    private record Key(
            boolean connected,
            @Nullable StatusKey main,
            @Nullable Map<String, StatusKey> components,
            int ownId) {}

    private record StatusKey(long modelId, int condition, Stamp confirmedStamp) {
        StatusKey(RobotStatus status) {
            this(status.getRunningModelId(), status.getConditionValue(), status.getConfirmedStamp());
        }
    }

    private static final class Cohort {
        final List<RobotState> robots = new ArrayList<>();
        Collection<List<RobotState>> groups = List.of();
        long gatewayVersion;
    }

    RobotGroups(List<RobotState> robots) {
        for (RobotState robot : robots) {
            if (robot.cohortId != RobotState.NO_COHORT) {
                cohorts.computeIfAbsent(robot.cohortId, absent -> new Cohort())
                        .robots
                        .add(robot);
            }
        }
    }

    Set<Integer> getCohortIds() {
        return cohorts.keySet();
    }

    List<RobotState> listRobots(int cohortId) {
        Cohort cohort = cohorts.get(cohortId);
        return cohort == null ? List.of() : cohort.robots;
    }

    void markChanged(RobotState robot) {
        if (robot.cohortId != RobotState.NO_COHORT) {
            groupedCohortIds.clear(robot.cohortId);
        }
    }

    /** Each group is in id order. */
    Collection<List<RobotState>> listGroups(int cohortId, GatewayWatermarks gateways) {
        Cohort cohort = cohorts.get(cohortId);
        if (cohort == null) {
            return List.of();
        }
        if (!groupedCohortIds.get(cohortId) || cohort.gatewayVersion != gateways.getMembershipVersion()) {
            groupedCohortIds.set(cohortId);
            cohort.gatewayVersion = gateways.getMembershipVersion();
            cohort.groups = List.copyOf(cohort.robots.stream()
                    .collect(Collectors.groupingBy(
                            robot -> createKey(robot, gateways), LinkedHashMap::new, Collectors.toList()))
                    .values());
        }
        return cohort.groups;
    }

    private static Key createKey(RobotState robot, GatewayWatermarks gateways) {
        RobotStatus status = robot.getStatus();
        int ownId = robot.listConcurrentStatuses().isEmpty() ? -1 : robot.id;
        return new Key(
                robot.isConnected(gateways),
                status == null ? null : new StatusKey(status),
                status == null || !status.getSupportsComponents()
                        ? null
                        : status.getComponentStatusesCount() == 0
                                ? Map.of()
                                : status.getComponentStatusesMap().entrySet().stream()
                                        .collect(Collectors.toMap(
                                                Map.Entry::getKey, entry -> new StatusKey(entry.getValue()))),
                ownId);
    }
}
