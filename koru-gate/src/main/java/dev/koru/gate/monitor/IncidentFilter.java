package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.proto.CohortSnapshot;
import dev.koru.gate.stats.Debounce;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.IntFunction;

/**
 * Turns one cohort's raw events of one metric into roughly independent incidents. A robot is <em>blocked</em> while it
 * rests after an event (debounce) and while it has several of the cohort's latest incidents (quarantine). A blocked
 * robot adds neither events nor exposure. That depends on past events only, so the tests remain valid.
 */
final class IncidentFilter {

    private static final int QUARANTINE_INCIDENT_COUNT = 6;

    /** A quarantine lasts while the robot has this many of the remembered incidents. */
    private static final int MIN_QUARANTINED_COUNT = 4;

    private static final int REMEMBERED_INCIDENTS_PER_ROBOT = 2;
    /** An event this long after the last is a new incident for the quarantine, even during a rest. */
    private static final long REPEAT_MILLIS = 30_000;

    private record Rest(RobotState robot, long endMillis) {}

    private final int restingBit;
    private final int quarantinedBit;
    /** Sorted by end. */
    private final ArrayDeque<Rest> rests = new ArrayDeque<>(2);

    private final ArrayDeque<RobotState> incidents = new ArrayDeque<>(2);
    private long restMillis;
    private long nextRestEndMillis = Long.MAX_VALUE;
    private int blockedActiveCount;
    private long blockedMillis;
    private long updatedMillis;

    IncidentFilter(Metric metric) {
        restingBit = 1 << (2 * metric.ordinal());
        quarantinedBit = restingBit << 1;
    }

    /** Sets the rest duration from the cohort's rate, in events per robot-second. */
    void setBaselineRate(double rate) {
        restMillis = Debounce.computeRestMillis(rate);
    }

    boolean isBlocked(RobotState robot, long nowMillis) {
        expireRests(nowMillis);
        return hasBlockedBit(robot);
    }

    int countBlockedActive(long nowMillis) {
        expireRests(nowMillis);
        return blockedActiveCount;
    }

    int countResting(long nowMillis) {
        expireRests(nowMillis);
        return rests.size();
    }

    /** Returns the total time for which active robots have been blocked. */
    long getBlockedMillis(long nowMillis) {
        advanceTime(nowMillis);
        return blockedMillis;
    }

    /**
     * Must be called before and after each change to {@code robot}, so that rests expire in the state that they ended in.
     *
     * @param change -1 before and 1 after the change if the robot is active then; otherwise 0
     */
    void countRobot(RobotState robot, int change, long nowMillis) {
        if (hasBlockedBit(robot)) {
            advanceTime(nowMillis);
            blockedActiveCount += hasBlockedBit(robot) ? change : 0;
        }
    }

    /** Records a raw event. The limits scale with {@code activeCount}, the robots that can have events now. */
    void addRawEvent(RobotState robot, int activeCount, long nowMillis) {
        advanceTime(nowMillis);
        int capacity = REMEMBERED_INCIDENTS_PER_ROBOT * Math.max(1, activeCount);
        int restingLimit = Debounce.computeRestingLimit(activeCount);
        if ((robot.blockedBits & restingBit) == 0) {
            addIncident(robot, capacity);
        } else if (activeCount > restingLimit) {
            long previousEventMillis = removeRest(robot).endMillis() - restMillis;
            if (nowMillis - previousEventMillis > REPEAT_MILLIS) {
                addIncident(robot, capacity);
            }
        } else {
            // The limit never ends a rest among so few robots, so extensions would hide continuous harm.
            return;
        }
        startRest(
                robot,
                Math.max(
                        nowMillis + restMillis,
                        rests.isEmpty() ? 0 : rests.getLast().endMillis()));
        if (rests.size() > restingLimit) {
            endOldestRest();
        }
    }

    /** Unblocks every robot. */
    void clear(long nowMillis) {
        advanceTime(nowMillis);
        while (!rests.isEmpty()) {
            endOldestRest();
        }
        incidents.forEach(robot -> setBit(robot, quarantinedBit, false));
        incidents.clear();
    }

    CohortSnapshot.Filter saveState(long nowMillis) {
        CohortSnapshot.Filter.Builder state =
                CohortSnapshot.Filter.newBuilder().setBlockedMillis(getBlockedMillis(nowMillis));
        rests.forEach(rest -> state.addRestingRobotIds(rest.robot().id).addRestEndMillis(rest.endMillis()));
        incidents.forEach(robot -> state.addIncidentRobotIds(robot.id).addQuarantined(isQuarantined(robot)));
        return state.build();
    }

    void restoreState(CohortSnapshot.Filter state, IntFunction<RobotState> robots, long nowMillis) {
        blockedMillis = state.getBlockedMillis();
        updatedMillis = nowMillis;
        for (int i = 0; i < state.getRestingRobotIdsCount(); i++) {
            startRest(robots.apply(state.getRestingRobotIds(i)), state.getRestEndMillis(i));
        }
        for (int i = 0; i < state.getIncidentRobotIdsCount(); i++) {
            incidents.add(robots.apply(state.getIncidentRobotIds(i)));
            setBit(incidents.getLast(), quarantinedBit, state.getQuarantined(i));
        }
    }

    private void addIncident(RobotState robot, int capacity) {
        if (isQuarantined(robot) && countIncidents(robot) >= QUARANTINE_INCIDENT_COUNT) {
            // Otherwise one faulty robot would displace the incidents that keep another in quarantine.
            incidents.removeFirstOccurrence(robot);
        }
        incidents.add(robot);
        while (incidents.size() > capacity) {
            RobotState oldest = incidents.remove();
            if (isQuarantined(oldest)) {
                updateQuarantine(oldest);
            }
        }
        updateQuarantine(robot);
    }

    private void updateQuarantine(RobotState robot) {
        int minCount = isQuarantined(robot) ? MIN_QUARANTINED_COUNT : QUARANTINE_INCIDENT_COUNT;
        setBit(robot, quarantinedBit, countIncidents(robot) >= minCount);
    }

    private int countIncidents(RobotState robot) {
        int count = 0;
        for (RobotState source : incidents) {
            count += robot.equals(source) ? 1 : 0;
        }
        return count;
    }

    private boolean isQuarantined(RobotState robot) {
        return (robot.blockedBits & quarantinedBit) != 0;
    }

    private void startRest(RobotState robot, long endMillis) {
        rests.add(new Rest(robot, endMillis));
        nextRestEndMillis = rests.getFirst().endMillis();
        setBit(robot, restingBit, true);
    }

    private Rest removeRest(RobotState robot) {
        Iterator<Rest> iterator = rests.descendingIterator();
        Rest rest = iterator.next();
        while (rest.robot().id != robot.id) {
            rest = iterator.next();
        }
        iterator.remove();
        return rest;
    }

    private void endOldestRest() {
        setBit(rests.remove().robot(), restingBit, false);
        nextRestEndMillis = rests.isEmpty() ? Long.MAX_VALUE : rests.getFirst().endMillis();
    }

    private void advanceTime(long nowMillis) {
        expireRests(nowMillis);
        integrateBlockedTime(nowMillis);
    }

    private void expireRests(long nowMillis) {
        while (nextRestEndMillis <= nowMillis) {
            integrateBlockedTime(nextRestEndMillis);
            endOldestRest();
        }
    }

    private void integrateBlockedTime(long untilMillis) {
        blockedMillis += blockedActiveCount * (untilMillis - updatedMillis);
        updatedMillis = untilMillis;
    }

    private boolean hasBlockedBit(RobotState robot) {
        return (robot.blockedBits & (restingBit | quarantinedBit)) != 0;
    }

    private void setBit(RobotState robot, int bit, boolean value) {
        boolean wasBlocked = hasBlockedBit(robot);
        robot.blockedBits = value ? robot.blockedBits | bit : robot.blockedBits & ~bit;
        if (wasBlocked != hasBlockedBit(robot) && robot.isActive()) {
            blockedActiveCount += wasBlocked ? -1 : 1;
        }
    }
}
