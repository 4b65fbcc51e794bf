package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.RobotCounters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges the two copies of each robot's counters, from gateways and from its partition, by their maximum. A cohort's counts are the
 * partition's plus the amounts by which the gateways' copies are ahead. Each event is announced once, by the copy that arrives
 * first. Once everything is stored, all controllers have the partitions' counts.
 */
final class CounterMerger {
    /** A robot that has lost power, or is switched off without a connection, never completes its stored counts. */
    private static final long UNSTORED_TIMEOUT_MILLIS = 600_000;

    private final FleetCounts fleet;
    private @Nullable MergedRobot[] robotsById = {};

    /** The robots that may have unstored counters. */
    private final BitSet unstoredRobotIds = new BitSet();

    private final List<UnstoredEvents> changedEvents = new ArrayList<>();

    CounterMerger(FleetCounts fleet) {
        this.fleet = fleet;
    }

    /** Adds a gateway's copy, whose reports ended {@code ageMillis} ago. */
    void addCounters(RobotCounters received, long ageMillis, boolean partitionDelayed) {
        CohortCounts cohort = fleet.getCohort(received.getCohortId());
        MergedRobot robot = reserveRobot(received.getRobotId());
        // Only the partition can tell a robot with a steady lag from one that catches up.
        long maxAgeMillis =
                partitionDelayed ? EventCounter.MAX_TIMELY_AGE_MILLIS : EventCounter.MAX_CATCH_UP_AGE_MILLIS;
        if (cohort.acceptsCounters()
                && ageMillis <= maxAgeMillis
                && !robot.hasUnknownCounts(
                        received.getBootId(), received.getCounts().getFirstReportSequence())) {
            for (IncidentCounter counter : received.getCounts().getCountersList()) {
                addCounter(cohort, robot, received, counter, ageMillis + counter.getAgeMillis());
            }
        }
    }

    /**
     * Removes the unstored events that {@code update} includes, and returns how many debounced events these are. Apply its rows next,
     * and then call {@link #finishUpdate}.
     */
    int beginUpdate(CountUpdate update) {
        int storedCount = 0;
        for (CountUpdate.ScoredReports scored : update.getScoredReportsList()) {
            MergedRobot robot = reserveRobot(scored.getRobotId());
            robot.setScoredReports(scored.getBootId(), scored.getLastReportSequence());
            storedCount += subtractStored(robot, false);
        }
        for (RobotCounters stored : update.getRobotCountersList()) {
            MergedRobot robot = reserveRobot(stored.getRobotId());
            boolean rebooted = !robot.hasBoot(stored.getBootId());
            if (robot.mergeCounts(stored.getBootId(), stored.getCounts())) {
                storedCount += subtractStored(robot, rebooted);
            }
        }
        return storedCount;
    }

    void finishUpdate() {
        changedEvents.forEach(UnstoredEvents::finishUpdate);
        changedEvents.clear();
    }

    /** Removes the counters that have not changed for a long time in which {@code partition} has published current counts. */
    void removeExpiredCounters(PartitionStream partition, long currentSinceMillis) {
        long cutoffMillis = fleet.getTimeMillis() - UNSTORED_TIMEOUT_MILLIS;
        if (currentSinceMillis < cutoffMillis) {
            removeCounters(counter ->
                    counter.lastEventMillis < cutoffMillis && partition.hasCohort(counter.events.cohort.getId()));
        }
    }

    void removeCounters(Predicate<UnstoredCounter> filter) {
        for (MergedRobot robot : listRobotsWithUnstored()) {
            robot.listUnstored().stream().filter(filter).forEach(counter -> subtractCounter(counter, counter.latest));
            robot.removeEmptyCounters();
        }
        finishUpdate();
    }

    void shiftClock(long shiftMillis) {
        listRobotsWithUnstored()
                .forEach(robot -> robot.listUnstored().forEach(counter -> {
                    counter.lastEventMillis += shiftMillis;
                    Arrays.setAll(counter.floodMillis, index -> counter.floodMillis[index] + shiftMillis);
                }));
    }

    private void addCounter(
            CohortCounts cohort, MergedRobot robot, RobotCounters received, IncidentCounter counter, long ageMillis) {
        long firstSequence = received.getCounts().getFirstReportSequence();
        int metricId = counter.getMetricId();
        UnstoredCounter unstored = findUnstored(robot, received, metricId);
        CounterIncrease increase = unstored == null && !cohort.isPublished()
                ? CounterIncrease.ofLastSummary(counter)
                : CounterIncrease.between(
                        unstored == null
                                ? robot.getCounter(received.getBootId(), firstSequence, metricId)
                                : unstored.latest,
                        counter);
        if (increase.rawCount() == 0) {
            return;
        }
        if (unstored == null) {
            unstored = new UnstoredCounter(
                    received.getBootId(),
                    firstSequence,
                    metricId,
                    cohort.reserveModel(received.getModelId()).reserveUnstoredEvents(cohort, metricId));
            robot.addUnstored(unstored);
            unstoredRobotIds.set(received.getRobotId());
        }
        unstored.latest = counter;
        unstored.lastEventMillis = fleet.getTimeMillis() - ageMillis;
        // The robot can have moved since the counter's first event.
        CohortCounts owner = unstored.events.cohort;
        if (increase.debouncedCount() == 0) {
            Debounce.addBurstEvent(
                    unstored.floodMillis,
                    0,
                    unstored.lastEventMillis,
                    fleet.getTimeMillis(),
                    owner.getDebounceMillis(metricId));
        }
        long[] increases = new long[UnstoredEvents.RAW_INDEX + 1];
        for (int index = 0; index < increase.debouncedCount(); index++) {
            boolean distinct = owner.acceptUnstoredEvent(received.getRobotId(), metricId);
            increases[
                    IncidentKind.ofBurst(distinct, ageMillis <= EventCounter.MAX_CATCH_UP_AGE_MILLIS)
                            .ordinal()]++;
        }
        increases[IncidentKind.RECOUNT.ordinal()] = increase.recountCount();
        increases[UnstoredEvents.RAW_INDEX] = increase.rawCount();
        for (int index = 0; index < increases.length; index++) {
            unstored.addEvents(index, (int) increases[index]);
        }
        owner.announceIncreases(metricId, received.getModelId(), increases);
    }

    private @Nullable UnstoredCounter findUnstored(MergedRobot robot, RobotCounters received, int metricId) {
        for (UnstoredCounter counter : robot.listUnstored()) {
            if (counter.bootId == received.getBootId()
                    && counter.firstSequence == received.getCounts().getFirstReportSequence()
                    && counter.metricId == metricId) {
                return counter;
            }
        }
        return null;
    }

    /** If the robot has {@code rebooted}, its stored counters have replaced those of the other boots, perhaps before their publication. */
    private int subtractStored(MergedRobot robot, boolean rebooted) {
        int storedCount = 0;
        for (UnstoredCounter counter : robot.listUnstored()) {
            boolean superseded = robot.hasUnknownCounts(counter.bootId, counter.firstSequence)
                    || (rebooted && !robot.hasBoot(counter.bootId));
            storedCount += subtractCounter(
                    counter,
                    superseded
                            ? counter.latest
                            : robot.getCounter(counter.bootId, counter.firstSequence, counter.metricId));
        }
        robot.removeEmptyCounters();
        return storedCount;
    }

    private int subtractCounter(UnstoredCounter counter, IncidentCounter stored) {
        changedEvents.add(counter.events);
        return counter.subtractStored(stored);
    }

    private List<MergedRobot> listRobotsWithUnstored() {
        List<MergedRobot> robots = new ArrayList<>();
        for (int id = unstoredRobotIds.nextSetBit(0); id >= 0; id = unstoredRobotIds.nextSetBit(id + 1)) {
            MergedRobot robot = reserveRobot(id);
            if (robot.listUnstored().isEmpty()) {
                unstoredRobotIds.clear(id);
            } else {
                robots.add(robot);
            }
        }
        return robots;
    }

    private MergedRobot reserveRobot(int robotId) {
        if (robotId >= robotsById.length) {
            robotsById = Arrays.copyOf(robotsById, robotId + 1 + robotId / 4);
        }
        MergedRobot robot = robotsById[robotId];
        if (robot == null) {
            robot = new MergedRobot();
            robotsById[robotId] = robot;
        }
        return robot;
    }
}
