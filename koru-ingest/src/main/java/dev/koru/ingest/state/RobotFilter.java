package dev.koru.ingest.state;

import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The conditions of a {@link RobotStatusQuery}, other than its lists of robots and cohorts. */
final class RobotFilter {
    private final RobotStatusQuery query;
    private final PartitionState state;
    private final Set<Integer> excludedRobotIds;
    private final Map<Integer, RobotStatusQuery.Rollback> rollbacksByCohort = new HashMap<>();
    private final List<RobotStatusQuery.Rollback> generalRollbacks = new ArrayList<>();

    RobotFilter(RobotStatusQuery query, PartitionState state) {
        this.query = query;
        this.state = state;
        excludedRobotIds = new HashSet<>(query.getExcludedRobotIdsList());
        for (RobotStatusQuery.Rollback rollback : query.getUnconfirmedRollbacksList()) {
            rollback.getCohortIdsList().forEach(cohortId -> rollbacksByCohort.put(cohortId, rollback));
            if (rollback.getCohortIdsCount() == 0) {
                generalRollbacks.add(rollback);
            }
        }
    }

    /** Returns the matches in a group of {@link RobotGroups}. */
    List<RobotState> selectRobots(List<RobotState> group) {
        RobotState first = group.get(0);
        if ((query.hasConnected() && query.getConnected() != first.isConnected(state.gateways))
                || !matchesStatus(first.getStatus(query.getComponent()))
                || (query.getUnconfirmedRollbacksCount() > 0 && !hasUnconfirmedRollback(first))) {
            return List.of();
        }
        if (excludedRobotIds.isEmpty() && query.getMinLastSeenAgeMillis() == 0) {
            return group;
        }
        return group.stream()
                .filter(robot -> !excludedRobotIds.contains(robot.id) && isSilent(robot))
                .toList();
    }

    /** Returns how many robots of {@code group} the query does not exclude by id. */
    int countIncludedRobots(List<RobotState> group) {
        return (int) group.stream()
                .filter(robot -> !excludedRobotIds.contains(robot.id))
                .count();
    }

    private boolean matchesStatus(@Nullable RobotStatus status) {
        if (query.hasEverConnected() && query.getEverConnected() == (status == null)) {
            return false;
        }
        if (status == null) {
            return !query.hasRunningModelId() && query.getConditionsCount() == 0;
        }
        return (!query.hasRunningModelId() || query.getRunningModelId() == status.getRunningModelId())
                && (query.getConditionsCount() == 0 || query.getConditionsList().contains(status.getCondition()));
    }

    private boolean hasUnconfirmedRollback(RobotState robot) {
        return Stream.concat(Stream.ofNullable(rollbacksByCohort.get(robot.cohortId)), generalRollbacks.stream())
                .anyMatch(rollback -> isUnconfirmed(rollback, robot.getStatus(query.getComponent()))
                        || robot.listConcurrentStatuses().stream()
                                .anyMatch(status -> isUnconfirmed(
                                        rollback, RobotState.selectComponent(status, query.getComponent()))));
    }

    private boolean isSilent(RobotState robot) {
        OptionalLong lastSeenMillis = robot.getLastSeenMillis();
        return lastSeenMillis.isEmpty()
                || state.clockMillis - lastSeenMillis.getAsLong() >= query.getMinLastSeenAgeMillis();
    }

    private static boolean isUnconfirmed(RobotStatusQuery.Rollback rollback, @Nullable RobotStatus status) {
        return status == null
                || Stamps.isOlder(status.getConfirmedStamp(), rollback.getStamp())
                || status.getRunningModelId() == rollback.getModelId();
    }
}
