package dev.koru.ingest.segment;

import dev.koru.ingest.proto.CohortPeriod;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.protocol.wire.CohortDeparture;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.StoredReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Finds the cohort in which a robot made a stored report. It indexes its data on first use. Not thread-safe. */
public final class CohortResolver {
    private final PartitionInventory inventory;
    private final FleetTable fleet;
    private final Map<String, Moves> movesByRobot;
    private final Map<Integer, CohortPeriod> periodsByCohort = new HashMap<>();
    private final Map<String, Integer> cohortIdsByRobot = new HashMap<>();
    private final Map<Integer, List<CohortPeriod>> unmovedPeriodsByCohort = new HashMap<>();
    private final Map<String, List<CohortPeriod>> periodsByRobot = new HashMap<>();

    /** A robot's stays in the cohorts that splits and restores have taken from the partition, and its departures. */
    public record Moves(List<CohortPeriod> formerPeriods, List<CohortDeparture> departures) {
        private static final Moves NONE = new Moves(List.of(), List.of());
    }

    /** The cohort of the reports that a robot ended at one site in a half-open interval. The names are empty if it is unknown. */
    record Stay(String hardwareRevision, String task, long fromEpochMillis, long toEpochMillis) {}

    /** {@code fleet} has the cohorts that a split at feature level 2 removed without a record. It can be empty. */
    public CohortResolver(PartitionInventory inventory, FleetTable fleet, Map<String, Moves> movesByRobot) {
        this.inventory = inventory;
        this.fleet = fleet;
        this.movesByRobot = movesByRobot;
    }

    /** Returns a period without an end. */
    public static CohortPeriod createPeriod(PartitionInventory inventory, PartitionInventory.Cohort cohort) {
        return createPeriod(inventory.getSiteNames(cohort.getAttributes().getSiteId()), cohort.getAttributes());
    }

    /** Returns a period without an end. */
    public static CohortPeriod createPeriod(String siteName, FleetTable.Cohort cohort) {
        return CohortPeriod.newBuilder()
                .setSiteName(siteName)
                .setHardwareRevision(cohort.getHardwareRevision())
                .setTask(cohort.getTask())
                .build();
    }

    /** Returns a robot's periods in the cohorts that {@code cohorts} resolves. The current one ends at {@code endEpochMillis}. */
    public static List<CohortPeriod> listPeriods(
            List<CohortDeparture> departures,
            int currentCohortId,
            long endEpochMillis,
            IntFunction<Optional<CohortPeriod>> cohorts) {
        CohortDeparture current = CohortDeparture.newBuilder()
                .setCohortId(currentCohortId)
                .setEpochMillis(endEpochMillis)
                .build();
        return Stream.concat(departures.stream(), Stream.of(current))
                .flatMap(departure -> cohorts.apply(departure.getCohortId()).stream()
                        .map(period -> period.toBuilder()
                                .setEndEpochMillis(
                                        departure.hasImportEpochMillis()
                                                ? departure.getImportEpochMillis()
                                                : departure.getEpochMillis())
                                .build()))
                .toList();
    }

    /** Returns {@code report} with its hardware revision and task. */
    public StoredReport addCohort(StoredReport report) {
        Stay stay = findStay(report.getRobotName(), report.getSiteName(), report.getEndEpochMillis());
        return report.toBuilder()
                .setHardwareRevision(stay.hardwareRevision())
                .setTask(stay.task())
                .build();
    }

    /** Returns the stay at a report's site and end time. An offline robot still reports from a site that it has left. */
    Stay findStay(String robotName, String siteName, long endEpochMillis) {
        CohortPeriod found = CohortPeriod.getDefaultInstance();
        long fromEpochMillis = Long.MIN_VALUE;
        for (CohortPeriod period : periodsByRobot.computeIfAbsent(robotName, this::listRobotPeriods)) {
            if (period.getSiteName().equals(siteName)) {
                if (period.getEndEpochMillis() > endEpochMillis) {
                    return new Stay(
                            period.getHardwareRevision(),
                            period.getTask(),
                            fromEpochMillis,
                            period.getEndEpochMillis());
                }
                found = period;
                fromEpochMillis = period.getEndEpochMillis();
            }
        }
        return new Stay(found.getHardwareRevision(), found.getTask(), fromEpochMillis, Long.MAX_VALUE);
    }

    private List<CohortPeriod> listRobotPeriods(String robotName) {
        if (periodsByRobot.isEmpty()) {
            indexInventory();
        }
        Moves moves = movesByRobot.getOrDefault(robotName, Moves.NONE);
        int currentCohortId = cohortIdsByRobot.getOrDefault(robotName, -1);
        return movesByRobot.containsKey(robotName)
                ? listPeriodsAfterMoves(moves, currentCohortId)
                : unmovedPeriodsByCohort.computeIfAbsent(currentCohortId, id -> listPeriodsAfterMoves(moves, id));
    }

    private List<CohortPeriod> listPeriodsAfterMoves(Moves moves, int currentCohortId) {
        List<CohortPeriod> periods = new ArrayList<>(moves.formerPeriods());
        periods.addAll(listPeriods(
                moves.departures(),
                currentCohortId,
                Long.MAX_VALUE,
                cohortId -> Optional.ofNullable(periodsByCohort.get(cohortId))));
        periods.sort(Comparator.comparingLong(CohortPeriod::getEndEpochMillis));
        return periods;
    }

    private void indexInventory() {
        for (int cohortId = 0; cohortId < fleet.getCohortsCount(); cohortId++) {
            FleetTable.Cohort cohort = fleet.getCohorts(cohortId);
            periodsByCohort.put(
                    cohortId, createPeriod(fleet.getSites(cohort.getSiteId()).getName(), cohort));
        }
        for (PartitionInventory.Cohort cohort : inventory.getCohortsList()) {
            periodsByCohort.put(cohort.getId(), createPeriod(inventory, cohort));
        }
        for (int index = 0; index < inventory.getRobotIdsCount(); index++) {
            int robotId = inventory.getRobotIds(index);
            int cohortId = inventory.getRobotCohortIds(index);
            boolean usesFleet = cohortId < 0 && robotId < fleet.getRobotCohortIdsCount();
            cohortIdsByRobot.put(
                    inventory.getRobotNames(index), usesFleet ? fleet.getRobotCohortIds(robotId) : cohortId);
        }
    }
}
