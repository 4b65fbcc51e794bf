package dev.koru.ingest.state;

import dev.koru.protocol.Stamps;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import dev.koru.protocol.wire.TotalsQuery;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Totals and statuses of a partition's robots. An invalid query throws {@link IllegalArgumentException}. */
public final class RobotQueries {
    public static final int MAX_PAGE_SIZE = 100_000;

    private record CohortModel(int cohortId, long modelId) {}

    private final PartitionState state;

    RobotQueries(PartitionState state) {
        this.state = state;
    }

    public boolean hasRobot(int robotId) {
        return state.robots.findRobot(robotId) != null;
    }

    public boolean hasRobot(String robotName) {
        return state.robots.hasRobot(robotName);
    }

    public PartitionTotals getTotals(TotalsQuery query) {
        HealthReport.checkRange("robot_limit", query.getRobotLimit(), MAX_PAGE_SIZE);
        HealthReport.checkRange("site_id", query.getSiteId(), Integer.MAX_VALUE - 2L);
PartitionTotals.Builder totals =
                PartitionTotals.newBuilder().setCounts(ReportCounters.toCounts(state.totals, 0)).addAllMetrics(state.metricTotals.listTotals(query));
        if (query.getRobotLimit() > 0) {
            fillPage(
                            selectRobots(query.getRobotIdsList()),
                            query.getStartRobotId(),
                            query.getRobotLimit(),
                            robot -> totals.addRobots(robot.describeTotals()))
                    .ifPresent(totals::setNextRobotId);
        }
        return totals.build();
    }

    public RobotStatusPage getStatuses(RobotStatusQuery query) {
        HealthReport.checkRange("limit", query.getLimit(), MAX_PAGE_SIZE);
        Set<Integer> cohortIds = new HashSet<>(query.getCohortIdsList());
        Map<Integer, RobotStatusQuery.Rollback> rollbacks = new HashMap<>();
        query.getUnconfirmedRollbacksList()
                .forEach(
                        rollback -> rollback.getCohortIdsList().forEach(cohortId -> rollbacks.put(cohortId, rollback)));
        List<RobotState> matches = selectRobots(query.getRobotIdsList()).stream()
                .filter(robot -> robot.cohortId != RobotState.NO_COHORT
                        && (cohortIds.isEmpty() || cohortIds.contains(robot.cohortId)))
                .filter(robot -> !query.hasConnected() || query.getConnected() == robot.isConnected(state.gateways))
                .filter(robot -> matchesStatus(query, robot.getStatus()))
                .filter(robot -> rollbacks.isEmpty() || isUnconfirmed(rollbacks.get(robot.cohortId), robot.getStatus()))
                .filter(robot -> isSilent(robot, query.getMinLastSeenAgeMillis()))
                .toList();
        RobotStatusPage.Builder page = RobotStatusPage.newBuilder().setMatchCount(matches.size());
        fillPage(matches, query.getStartRobotId(), query.getLimit(), robot -> page.addRobots(describeStatus(robot)))
                .ifPresent(page::setNextRobotId);
        return page.build();
    }

    public ObservedModels countObservedModels() {
        Map<CohortModel, ObservedModels.Count.Builder> counts = new LinkedHashMap<>();
        for (RobotState robot : state.robots.getIdentifiedRobots()) {
            RobotStatus status = robot.getStatus();
            if (status == null || robot.cohortId == RobotState.NO_COHORT) {
                continue;
            }
            ObservedModels.Count.Builder count = counts.computeIfAbsent(
                    new CohortModel(robot.cohortId, status.getRunningModelId()),
                    key -> ObservedModels.Count.newBuilder()
                            .setCohortId(key.cohortId())
                            .setModelId(key.modelId()));
            if (robot.isConnected(state.gateways)) {
                count.setConnectedRobotCount(count.getConnectedRobotCount() + 1);
            } else {
                count.setOfflineRobotCount(count.getOfflineRobotCount() + 1);
            }
        }
        ObservedModels.Builder models = ObservedModels.newBuilder();
        counts.values().forEach(models::addCounts);
        return models.build();
    }

    private List<RobotState> selectRobots(List<Integer> robotIds) {
        if (robotIds.isEmpty()) {
            return state.robots.getIdentifiedRobots();
        }
        return robotIds.stream()
                .sorted()
                .distinct()
                .flatMap(robotId -> Stream.ofNullable(state.robots.findRobot(robotId)))
                .toList();
    }

    /** Passes the robots of one page to {@code page}, and returns the first id of the next page. */
    private static OptionalInt fillPage(
            List<RobotState> robots, int startRobotId, int limit, Consumer<RobotState> page) {
        Iterator<RobotState> remaining =
                robots.stream().filter(robot -> robot.id >= startRobotId).iterator();
        for (int count = 0; count < limit && remaining.hasNext(); count++) {
            page.accept(remaining.next());
        }
        return limit > 0 && remaining.hasNext() ? OptionalInt.of(remaining.next().id) : OptionalInt.empty();
    }

    private boolean isSilent(RobotState robot, long durationMillis) {
        OptionalLong lastSeenMillis = robot.getLastSeenMillis();
        return lastSeenMillis.isEmpty() || state.clockMillis - lastSeenMillis.getAsLong() >= durationMillis;
    }

    private static boolean isUnconfirmed(RobotStatusQuery.@Nullable Rollback rollback, @Nullable RobotStatus status) {
        return rollback != null
                && (status == null
                        || Stamps.isOlder(status.getConfirmedStamp(), rollback.getStamp())
                        || status.getRunningModelId() == rollback.getModelId());
    }

    private static boolean matchesStatus(RobotStatusQuery query, @Nullable RobotStatus status) {
        if (status == null) {
            return !query.hasRunningModelId() && query.getConditionsCount() == 0;
        }
        return (!query.hasRunningModelId() || query.getRunningModelId() == status.getRunningModelId())
                && (query.getConditionsCount() == 0 || query.getConditionsList().contains(status.getCondition()));
    }

    private RobotStatusPage.Robot describeStatus(RobotState robot) {
        RobotStatusPage.Robot.Builder row = RobotStatusPage.Robot.newBuilder()
                .setRobotId(robot.id)
                .setCohortId(robot.cohortId)
                .setConnected(robot.isConnected(state.gateways));
        Optional.ofNullable(robot.getStatus()).ifPresent(row::setStatus);
        robot.getLastSeenMillis().ifPresent(millis -> row.setLastSeenAgeMillis(state.clockMillis - millis));
        return row.build();
    }
}
