package dev.koru.ingest.state;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.ingest.migration.PartitionFeature;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.ingest.proto.RobotSnapshot;
import dev.koru.protocol.wire.CohortDeparture;
import dev.koru.protocol.wire.RobotStatus;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every robot that the partition has known. State belongs to a name, because a restore of the controllers can give a
 * robot another id.
 */
final class RobotTable {

    private static final int MAX_ADOPTED_BOOT_COUNT = 8;

    final RobotRows rows;

    private final Predicate<PartitionFeature> features;
    private final Map<String, RobotState> robotsByName = new HashMap<>();
    private final List<RobotState> robotsBySlot = new ArrayList<>();
    private final List<CapturedRobot> capturesBySlot = new ArrayList<>();

    // The robots that have changed since their capture, and since slotsWithOtherSites was updated.
    private final BitSet changedSlots = new BitSet();
    private final BitSet unindexedSlots = new BitSet();

    private @Nullable RobotState[] robotsById = {};
    private int[] slotsById = {};
    private long lastDepartureEpochMillis = Long.MIN_VALUE;
    private long lastMoveEpochMillis = Long.MIN_VALUE;
    private List<RobotState> identifiedRobots = List.of();
    private RobotGroups groups = new RobotGroups(List.of());
    private final BitSet slotsWithOtherSites = new BitSet();
    private final BitSet slotsWithActivationLogs = new BitSet();
    private final Map<Long, RobotState> robotsByAdoptedBoot = new HashMap<>();

    RobotTable(RobotRows rows, Predicate<PartitionFeature> features) {
        this.rows = rows;
        this.features = features;
    }

    RobotState findOrAddRobot(String name) {
        return robotsByName.computeIfAbsent(name, absent -> new RobotState(name, rows, features));
    }

    /** Adds the robot of the next slot, whose row is already restored. */
    void restoreRobot(byte[] bytes) throws InvalidProtocolBufferException {
        RobotSnapshot saved = RobotSnapshot.parseFrom(bytes);
        RobotState robot = findOrAddRobot(saved.getName());
        allocateSlot(robot);
        robot.restoreSnapshot(saved);
        refreshActivationLogFlag(robot);
        robot.adoptedBootIds.forEach(bootId -> robotsByAdoptedBoot.put(bootId, robot));
        capturesBySlot.add(new CapturedRobot(bytes));
        changedSlots.clear(robot.slot);
    }

    private void allocateSlot(RobotState robot) {
        robotsBySlot.add(robot);
        robot.slot = robotsBySlot.size();
        rows.reserveRow(robot.slot);
        changedSlots.set(robot.slot);
        unindexedSlots.set(robot.slot);
    }

    /** {@code departureTime} has the times for the robots that have moved. */
    void assignIds(PartitionInventory inventory, CohortDeparture departureTime, long maxDepartureAgeMillis) {
        identifiedRobots.forEach(robot -> robot.id = RobotState.NO_ID);
        int robotCount = inventory.getRobotIdsCount();
        slotsById = new int[robotCount == 0 ? 0 : inventory.getRobotIds(robotCount - 1) + 1];
        @Nullable RobotState[] previousRobots = robotsById;
        robotsById = new RobotState[slotsById.length];
        identifiedRobots = new ArrayList<>(robotCount);
        for (int index = 0; index < robotCount; index++) {
            int robotId = inventory.getRobotIds(index);
            String name = inventory.getRobotNames(index);
            RobotState previous = robotId < previousRobots.length ? previousRobots[robotId] : null;
            RobotState robot = previous != null && previous.name.equals(name) ? previous : findOrAddRobot(name);
            robot.id = robotId;
            boolean hasMoved =
                    robot.cohortId != RobotState.NO_COHORT && robot.cohortId != inventory.getRobotCohortIds(index);
            if (hasMoved
                    && robot.slot == RobotRows.NO_SLOT
                    && robot.equals(previous)
                    && features.test(PartitionFeature.DEPARTURES_WITHOUT_CONTACT)) {
                // An incident can be posted for a robot that has sent no frame to this partition.
                allocateSlot(robot);
            }
            if (hasMoved && robot.slot != RobotRows.NO_SLOT) {
                getRobotForChange(robot.slot).recordDeparture(departureTime, maxDepartureAgeMillis);
            }
            for (CohortDeparture departure : robot.departures) {
                lastDepartureEpochMillis = Math.max(lastDepartureEpochMillis, departure.getEpochMillis());
                lastMoveEpochMillis = Math.max(
                        lastMoveEpochMillis,
                        departure.hasImportEpochMillis()
                                ? departure.getImportEpochMillis()
                                : departure.getEpochMillis());
            }
            robot.cohortId = inventory.getRobotCohortIds(index);
            slotsById[robot.id] = robot.slot;
            robotsById[robot.id] = robot;
            identifiedRobots.add(robot);
        }
        groups = new RobotGroups(identifiedRobots);
    }

    /** A restore from backup can reassign the ids of cohorts. */
    void clearDepartures() {
        robotsBySlot.stream()
                .filter(robot -> !robot.departures.isEmpty())
                .forEach(robot -> getRobotForChange(robot.slot).departures = List.of());
    }

    /** Resets what refers to the stored reports, which stay with the parent of a split. */
    void clearStoredReports() {
        for (RobotState robot : robotsBySlot) {
            rows.clearStoredReports(robot.slot);
            if (!robot.earlierSiteTotals.isEmpty() || !robot.formerPeriods.isEmpty()) {
                getRobotForChange(robot.slot).earlierSiteTotals = List.of();
                robot.formerPeriods = List.of();
            }
        }
    }

    /** Returns a time after which no robot has left a cohort. */
    long getLastDepartureEpochMillis() {
        return lastDepartureEpochMillis;
    }

    long getLastMoveEpochMillis() {
        return lastMoveEpochMillis;
    }

    /** Returns whether the robot's agent reports its own timeline. It does not load the robot's state into the CPU cache. */
    boolean hasActivationLog(int slot) {
        return slotsWithActivationLogs.get(slot);
    }

    /** Call it after each change of the robot's status. */
    void refreshActivationLogFlag(RobotState robot) {
        RobotStatus status = robot.getStatus();
        slotsWithActivationLogs.set(robot.slot, status != null && status.hasActivationLog());
    }

    RobotGroups getGroups() {
        return groups;
    }

    /** Returns the robot that has {@code bootId}, whose reports come from the site of {@code siteCohortIds}. */
    Optional<RobotState> findBootOwner(long bootId, List<Integer> siteCohortIds) {
        if (robotsByAdoptedBoot.containsKey(bootId)) {
            return Optional.of(robotsByAdoptedBoot.get(bootId));
        }
        unindexedSlots.stream().forEach(slot -> slotsWithOtherSites.set(slot, getRobot(slot).hasOtherSites));
        unindexedSlots.clear();
        return Stream.concat(
                        siteCohortIds.stream().flatMap(cohortId -> groups.listRobots(cohortId).stream()),
                        slotsWithOtherSites.stream().mapToObj(this::getRobot))
                .filter(robot -> robot.hasBoot(bootId))
                .findFirst();
    }

    /** Records that a robot is the first to send an earlier boot, which may still run on the original of its disk image. */
    void adoptBoot(int slot, long bootId) {
        RobotState robot = getRobotForChange(slot);
        if (robot.adoptedBootIds.size() == MAX_ADOPTED_BOOT_COUNT) {
            forgetAdoption(robot, robot.adoptedBootIds.get(0));
        }
        robot.adoptedBootIds =
                Stream.concat(robot.adoptedBootIds.stream(), Stream.of(bootId)).toList();
        robotsByAdoptedBoot.put(bootId, robot);
    }

    /** Gives a robot the deduplication state of the boot that it runs, if another robot has adopted that. */
    void reclaimBoot(int slot, long bootId) {
        RobotState adopter = robotsByAdoptedBoot.get(bootId);
        if (adopter != null) {
            forgetAdoption(getRobotForChange(adopter.slot), bootId);
            if (adopter.slot != slot) {
                getRobotForChange(slot).takeBoot(adopter, bootId);
            }
        }
    }

    private void forgetAdoption(RobotState robot, long bootId) {
        robot.adoptedBootIds =
                robot.adoptedBootIds.stream().filter(id -> id != bootId).toList();
        robotsByAdoptedBoot.remove(bootId);
    }

    /** Returns every robot that has a slot, with or without an id. */
    List<RobotState> getRobotsWithSlots() {
        return robotsBySlot;
    }

    /** Returns the slot for a frame of {@code robotId}, or {@link RobotRows#NO_SLOT} for an unknown id. */
    int useSlot(int robotId) {
        if (robotId < 0 || robotId >= slotsById.length) {
            return RobotRows.NO_SLOT;
        }
        RobotState newRobot = slotsById[robotId] == RobotRows.NO_SLOT ? robotsById[robotId] : null;
        if (newRobot != null) {
            allocateSlot(newRobot);
            slotsById[robotId] = newRobot.slot;
        }
        return slotsById[robotId];
    }

    @Nullable
    RobotState findRobot(int robotId) {
        return robotId >= 0 && robotId < robotsById.length ? robotsById[robotId] : null;
    }

    Optional<RobotState> findRobot(String name) {
        return Optional.ofNullable(robotsByName.get(name));
    }

    RobotState getRobot(int slot) {
        return robotsBySlot.get(slot - 1);
    }

    RobotState getRobotForChange(int slot) {
        changedSlots.set(slot);
        unindexedSlots.set(slot);
        groups.markChanged(getRobot(slot));
        return getRobot(slot);
    }

    /** Records that a split has given the robot's site to another partition. */
    void releaseRobot(RobotState robot) {
        if (robot.slot != RobotRows.NO_SLOT) {
            getRobotForChange(robot.slot).forgetPresence();
            refreshActivationLogFlag(robot);
        }
        robot.cohortId = RobotState.NO_COHORT;
    }

    boolean hasRobot(String name) {
        return robotsByName.containsKey(name);
    }

    /** Returns the robots that have an id in the current inventory, in id order. */
    List<RobotState> getIdentifiedRobots() {
        return identifiedRobots;
    }

    /** Returns the present state of each slot. */
    List<CapturedRobot> captureRobots() {
        for (int slot = changedSlots.nextSetBit(0); slot >= 0; slot = changedSlots.nextSetBit(slot + 1)) {
            CapturedRobot captured = new CapturedRobot(getRobot(slot));
            if (slot > capturesBySlot.size()) {
                capturesBySlot.add(captured);
            } else {
                capturesBySlot.set(slot - 1, captured);
            }
        }
        changedSlots.clear();
        return new ArrayList<>(capturesBySlot);
    }
}
