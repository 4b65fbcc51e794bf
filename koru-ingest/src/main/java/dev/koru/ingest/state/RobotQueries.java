package dev.koru.ingest.state;

import dev.koru.ingest.proto.CohortPeriod;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.SiteTotals;
import dev.koru.ingest.segment.CohortResolver;
import dev.koru.protocol.Components;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.RobotConditions;
import dev.koru.protocol.wire.CohortDeparture;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import dev.koru.protocol.wire.TotalsQuery;
import dev.koru.protocol.wire.WorstRobots;
import dev.koru.protocol.wire.WorstRobotsQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Totals and statuses of a partition's robots. An invalid query throws {@link IllegalArgumentException}. */
public final class RobotQueries {
    public static final int MAX_PAGE_SIZE = 100_000;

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

    /** Returns the time of the import that last moved a robot, which can precede its entry, or {@link Long#MIN_VALUE}. */
    public long getLastMoveEpochMillis() {
        return state.robots.getLastMoveEpochMillis();
    }

    /** {@code fleet} must be of the configuration's generation, or empty. Any thread may use the result. */
    public CohortResolver captureCohortResolver(FleetTable fleet) {
        Map<String, CohortResolver.Moves> moves = state.robots.getRobotsWithSlots().stream()
                .filter(robot -> !robot.departures.isEmpty() || !robot.formerPeriods.isEmpty())
                .collect(Collectors.toMap(
                        robot -> robot.name, robot -> new CohortResolver.Moves(robot.formerPeriods, robot.departures)));
        return new CohortResolver(state.configuration.getInventory(), fleet, moves);
    }

    /** Lists what {@code fleet}, of the configuration's generation, knows of the robots that a split at feature level 2 released. */
    public List<PartitionConfiguration.ReleasedRobot> listReleasedRobots(FleetTable fleet) {
        List<PartitionConfiguration.ReleasedRobot> released = new ArrayList<>();
        for (RobotState robot : state.robots.getIdentifiedRobots()) {
            SiteCounter.findReleasedSiteId(state, robot).stream()
                    .mapToObj(siteId -> findReleasedPeriod(fleet, robot.id, siteId))
                    .flatMap(Optional::stream)
                    .forEach(period -> released.add(PartitionConfiguration.ReleasedRobot.newBuilder()
                            .setName(robot.name)
                            .setPeriod(period)
                            .build()));
        }
        return released;
    }

    /** A restore can give {@code siteId} to another site, so after one the robot must still be there. */
    private Optional<CohortPeriod> findReleasedPeriod(FleetTable fleet, int robotId, int siteId) {
        int cohortId = fleet.getRobotCohortIds(robotId);
        boolean isAtSite = cohortId >= 0 && fleet.getCohorts(cohortId).getSiteId() == siteId;
        if (!isAtSite && state.configuration.getStamp().getGeneration() > 1) {
            return Optional.empty();
        }
        return Optional.of(CohortResolver.createPeriod(
                fleet.getSites(siteId).getName(),
                isAtSite ? fleet.getCohorts(cohortId) : FleetTable.Cohort.getDefaultInstance()));
    }

    public PartitionTotals getTotals(TotalsQuery query) {
        HealthReport.checkRange("robot_limit", query.getRobotLimit(), MAX_PAGE_SIZE);

        PartitionTotals.Builder totals = PartitionTotals.newBuilder()
                .setCounts(ReportCounters.toCounts(state.totals, 0))
                .addAllMetrics(state.metricTotals.listTotals());
        if (query.getRobotLimit() == 0) {
            return totals.build();
        }
        Set<Integer> robotIds = Set.copyOf(query.getRobotIdsList());
        Predicate<RobotState> isSelected = robot -> robotIds.contains(robot.id)
                || (query.hasSiteName() ? SiteCounter.hasSite(robot, query.getSiteName()) : robotIds.isEmpty());
        Consumer<RobotState> page = robot -> {
            SiteTotals sum = query.hasSiteName()
                    ? SiteCounter.sumSite(state, robot, query.getSiteName())
                    : SiteCounter.sumAllSites(state, robot);
            totals.addRobots(robot.describeTotals().setCounts(sum.getCounts()).addAllMetrics(sum.getMetricsList()));
        };
        fillPage(
                        state.robots.getIdentifiedRobots().stream()
                                .filter(isSelected)
                                .toList(),
                        query.getStartRobotId(),
                        query.getRobotLimit(),
                        page)
                .ifPresentOrElse(
                        totals::setNextRobotId,
                        // A restore has removed these robots from the inventory, but their reports remain.
                        () -> state.robots.getRobotsWithSlots().stream()
                                .filter(robot -> robot.id == RobotState.NO_ID && isSelected.test(robot))
                                .forEach(page));
        return totals.build();
    }

    public RobotStatusPage getStatuses(RobotStatusQuery query) {
        HealthReport.checkRange("limit", query.getLimit(), MAX_PAGE_SIZE);
        RobotFilter filter = new RobotFilter(query, state);
        int matchCount = 0;
        int unsupportedCount = 0;
        List<RobotState> matches = new ArrayList<>();
        DownloadCounter downloads = new DownloadCounter(query.getDownloadModelId(), state.gateways);
        for (List<RobotState> group : selectGroups(query)) {
            if (!group.get(0).supportsComponent(query.getComponent())) {
                unsupportedCount += filter.countIncludedRobots(group);
                continue;
            }
            List<RobotState> selected = filter.selectRobots(group);
            if (query.hasDownloadModelId()) {
                selected.forEach(robot -> downloads.addRobot(robot, query.getComponent()));
            }
            matchCount += selected.size();
            if (query.getLimit() > 0) {
                matches.addAll(selected);
            }
        }
        matches.sort(Comparator.comparingInt(robot -> robot.id));
        RobotStatusPage.Builder page = RobotStatusPage.newBuilder()
                .setMatchCount(matchCount)
                .setUnsupportedRobotCount(unsupportedCount)
                .addAllDownloads(downloads.listCohorts());
        fillPage(
                        matches,
                        query.getStartRobotId(),
                        query.getLimit(),
                        robot -> page.addRobots(describeStatus(robot, query)))
                .ifPresent(page::setNextRobotId);
        return page.build();
    }

    public WorstRobots findWorstRobots(WorstRobotsQuery query) {
        HealthReport.checkRange("limit", query.getLimit(), MAX_PAGE_SIZE);
        WorstRobots.Builder worst = WorstRobots.newBuilder();
        Stream<RobotState> robots = query.getRobotIdsCount() > 0
                ? selectRobots(query.getRobotIdsList()).stream()
                : query.getCohortIdsList().stream()
                        .flatMap(cohortId -> state.robots.getGroups().listRobots(cohortId).stream());
        robots.map(robot -> countEvents(robot, query).setCohortId(robot.cohortId))
                .filter(robot -> robot.getEventCount() > 0)
                .sorted(Comparator.comparingInt(robot -> -robot.getEventCount()))
                .limit(query.getLimit())
                .forEach(worst::addRobots);
        if (query.getRobotIdsCount() == 0) {
            addMovedRobots(query, worst);
        }
        return worst.build();
    }

    private void addMovedRobots(WorstRobotsQuery query, WorstRobots.Builder worst) {
        Set<Integer> cohortIds = Set.copyOf(query.getCohortIdsList());
        state.robots.getIdentifiedRobots().stream()
                .filter(robot -> !robot.departures.isEmpty())
                .map(robot -> countEvents(robot, query)
                        .setCohortId(robot.departures.stream()
                                .filter(departure -> departure.getEpochMillis() >= query.getStartEpochMillis())
                                .map(CohortDeparture::getCohortId)
                                .filter(cohortIds::contains)
                                .reduce(RobotState.NO_COHORT, (earlier, later) -> later)))
                .filter(robot -> robot.getEventCount() > 0)
                .forEach(worst::addMovedRobots);
    }

    private WorstRobots.Robot.Builder countEvents(RobotState robot, WorstRobotsQuery query) {
        return WorstRobots.Robot.newBuilder()
                .setRobotId(robot.id)
                .setEventCount(state.components.listAll().stream()
                        .mapToInt(component -> component
                                .robotIncidents()
                                .getEventCount(robot.slot, query.getModelId(), query.getMetricId()))
                        .max()
                        .orElseThrow());
    }

    public ObservedModels countObservedModels() {
        ObservedModels.Builder models = countObservedModels(Components.MAIN);
        state.configuration
                .getComponentsList()
                .forEach(component -> models.putComponentModels(
                        component, countObservedModels(component).build()));
        return models.build();
    }

    private ObservedModels.Builder countObservedModels(String component) {
        ObservedModels.Builder models = ObservedModels.newBuilder();
        for (int cohortId : state.robots.getGroups().getCohortIds()) {
            Map<Long, ObservedModels.Count.Builder> counts = new LinkedHashMap<>();
            state.robots
                    .getGroups()
                    .listGroups(cohortId, state.gateways)
                    .forEach(group -> countGroup(group, component, counts));
            counts.forEach((modelId, count) ->
                    models.addCounts(count.setCohortId(cohortId).setModelId(modelId)));
        }
        return models;
    }

    private void countGroup(List<RobotState> group, String component, Map<Long, ObservedModels.Count.Builder> counts) {
        RobotStatus status = group.get(0).getStatus(component);
        if (status == null || !group.get(0).supportsComponent(component)) {
            return;
        }
        ObservedModels.Count.Builder count =
                counts.computeIfAbsent(status.getRunningModelId(), absent -> ObservedModels.Count.newBuilder());
        if (!group.get(0).isConnected(state.gateways)) {
            count.setOfflineRobotCount(count.getOfflineRobotCount() + group.size());
            return;
        }
        count.setConnectedRobotCount(count.getConnectedRobotCount() + group.size());
        if (RobotConditions.STUCK.contains(status.getCondition())) {
            count.setStuckRobotCount(count.getStuckRobotCount() + group.size());
        }
    }

    private List<List<RobotState>> selectGroups(RobotStatusQuery query) {
        Set<Integer> cohortIds = new LinkedHashSet<>(query.getCohortIdsList());
        if (query.getRobotIdsCount() > 0) {
            return selectRobots(query.getRobotIdsList()).stream()
                    .filter(robot -> robot.cohortId != RobotState.NO_COHORT
                            || robot.getStatus() != null
                            || query.getIncludeSpooledModels())
                    .filter(robot -> cohortIds.isEmpty() || cohortIds.contains(robot.cohortId))
                    .map(List::of)
                    .toList();
        }
        RobotGroups groups = state.robots.getGroups();
        return (cohortIds.isEmpty() ? groups.getCohortIds() : cohortIds)
                .stream()
                        .flatMap(cohortId -> groups.listGroups(cohortId, state.gateways).stream())
                        .toList();
    }

    private List<RobotState> selectRobots(List<Integer> robotIds) {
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

    private RobotStatusPage.Robot describeStatus(RobotState robot, RobotStatusQuery query) {
        RobotStatusPage.Robot.Builder row = RobotStatusPage.Robot.newBuilder()
                .setRobotId(robot.id)
                .setCohortId(robot.cohortId)
                .setDuplicated(!robot.listConcurrentStatuses().isEmpty())
                .addAllModelChanges(
                        query.getIncludeModelChanges()
                                ? robot.getTimeline(query.getComponent()).listChanges()
                                : List.of())
                .setConnected(robot.isConnected(state.gateways));
        if (query.getIncludeSpooledModels()) {
            row.addAllLastEvidenceEpochSeconds(
                    robot.getTimeline(query.getComponent()).listLastEvidenceSeconds());
        }
        RobotStatus status = robot.getStatus();
        if (status != null) {
            // Only the status of "main" has the fields that describe the agent.
            row.setStatus(RobotState.selectComponent(status, query.getComponent()).toBuilder()
                    .setAgentVersion(status.getAgentVersion())
                    .setCertificateExpiryEpochSeconds(status.getCertificateExpiryEpochSeconds()));
        }
        robot.getLastSeenMillis().ifPresent(millis -> row.setLastSeenAgeMillis(state.clockMillis - millis));
        return row.build();
    }
}
