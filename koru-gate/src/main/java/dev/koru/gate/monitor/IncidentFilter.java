package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.proto.CohortSnapshot;
import dev.koru.gate.stats.Debounce;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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
    private static final int MIN_AT_RISK_COUNT = 2;
    /** During a rest, an event this long after the last is a further incident, which indicates a lasting problem. */
    private static final long REPEAT_MILLIS = 15_000;

    /** Holds {@link #QUARANTINE_INCIDENT_COUNT}, which no robot exceeds. */
    private static final int COUNT_BIT_COUNT = 4;

    private record Rest(RobotState robot, long lastEventMillis, long endMillis) {}

    private final int restingBit;
    private final int quarantinedBit;
    private final int countShift;
    /** Sorted by end. */
    private final List<Rest> rests = new ArrayList<>(2);

    private final ArrayDeque<RobotState> incidents = new ArrayDeque<>(2);
    private long restMillis;
    private long extensionMillis;
    private long nextRestEndMillis = Long.MAX_VALUE;
    private int blockedActiveCount;
    private long blockedMillis;
    private long updatedMillis;

    IncidentFilter(Metric metric) {
        restingBit = 1 << (2 * metric.ordinal());
        quarantinedBit = restingBit << 1;
        countShift = COUNT_BIT_COUNT * metric.ordinal();
    }

    /** Sets the rest duration from the cohort's rate, in events per robot-second. */
    void setBaselineRate(double rate) {
        restMillis = Debounce.computeRestMillis(rate);
        extensionMillis = Debounce.computeExtensionMillis(rate);
    }

    long getExtensionMillis() {
        return extensionMillis;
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
        if (!isResting(robot)) {
            addIncident(robot, capacity);
            if (rests.size() >= Debounce.computeRestingLimit(activeCount)) {
                endRest(findOldestRestIndex());
            }
            startRest(new Rest(robot, nowMillis, nowMillis + restMillis));
        } else if (canExtendRests(activeCount)) {
            Rest rest = removeRest(robot);
            boolean furtherIncident = nowMillis - rest.lastEventMillis() > REPEAT_MILLIS;
            if (furtherIncident) {
                addIncident(robot, capacity);
            }
            long durationMillis = furtherIncident ? Math.max(restMillis, extensionMillis) : restMillis;
            startRest(new Rest(robot, nowMillis, Math.max(rest.endMillis(), nowMillis + durationMillis)));
        }
    }

    /** Makes the current rest of {@code robot}, if any, last until {@code endMillis} at least. */
    void extendRest(RobotState robot, long endMillis, int activeCount, long nowMillis) {
        if (isResting(robot)) {
            advanceTime(nowMillis);
        }
        if (isResting(robot) && canExtendRests(activeCount)) {
            Rest rest = removeRest(robot);
            startRest(new Rest(robot, rest.lastEventMillis(), Math.max(rest.endMillis(), endMillis)));
        }
    }

    /** Unblocks every robot. */
    void clear(long nowMillis) {
        advanceTime(nowMillis);
        while (!rests.isEmpty()) {
            endRest(0);
        }
        for (RobotState robot : incidents) {
            setBit(robot, quarantinedBit, false);
            changeIncidentCount(robot, -1);
        }
        incidents.clear();
    }

    CohortSnapshot.Filter saveState(long nowMillis) {
        CohortSnapshot.Filter.Builder state =
                CohortSnapshot.Filter.newBuilder().setBlockedMillis(getBlockedMillis(nowMillis));
        rests.forEach(rest -> state.addRestingRobotIds(rest.robot().id)
                .addLastEventMillis(rest.lastEventMillis())
                .addRestEndMillis(rest.endMillis()));
        incidents.forEach(robot -> state.addIncidentRobotIds(robot.id).addQuarantined(isQuarantined(robot)));
        return state.build();
    }

    void restoreState(CohortSnapshot.Filter state, IntFunction<RobotState> robots, long nowMillis) {
        blockedMillis = state.getBlockedMillis();
        updatedMillis = nowMillis;
        for (int i = 0; i < state.getRestingRobotIdsCount(); i++) {
            startRest(new Rest(
                    robots.apply(state.getRestingRobotIds(i)), state.getLastEventMillis(i), state.getRestEndMillis(i)));
        }
        for (int i = 0; i < state.getIncidentRobotIdsCount(); i++) {
            incidents.add(robots.apply(state.getIncidentRobotIds(i)));
            changeIncidentCount(incidents.getLast(), 1);
            setBit(incidents.getLast(), quarantinedBit, state.getQuarantined(i));
        }
    }

    private void addIncident(RobotState robot, int capacity) {
        if (isQuarantined(robot) && countIncidents(robot) >= QUARANTINE_INCIDENT_COUNT) {
            // Otherwise one faulty robot would displace the incidents that keep another in quarantine.
            incidents.removeFirstOccurrence(robot);
        } else {
            changeIncidentCount(robot, 1);
        }
        incidents.add(robot);
        while (incidents.size() > capacity) {
            RobotState oldest = incidents.remove();
            changeIncidentCount(oldest, -1);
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
        return (robot.incidentCounts >>> countShift) & ((1 << COUNT_BIT_COUNT) - 1);
    }

    private void changeIncidentCount(RobotState robot, int change) {
        robot.incidentCounts += change << countShift;
    }

    private boolean isQuarantined(RobotState robot) {
        return (robot.blockedBits & quarantinedBit) != 0;
    }

    private boolean isResting(RobotState robot) {
        return (robot.blockedBits & restingBit) != 0;
    }

    /** Unless other robots stay at risk, extensions would hide continuous harm. */
    private boolean canExtendRests(int activeCount) {
        return activeCount - blockedActiveCount >= MIN_AT_RISK_COUNT;
    }

    private void startRest(Rest rest) {
        int index = rests.size();
        while (index > 0 && rests.get(index - 1).endMillis() > rest.endMillis()) {
            index--;
        }
        rests.add(index, rest);
        nextRestEndMillis = rests.get(0).endMillis();
        setBit(rest.robot(), restingBit, true);
    }

    private Rest removeRest(RobotState robot) {
        int index = rests.size() - 1;
        while (rests.get(index).robot().id != robot.id) {
            index--;
        }
        return rests.remove(index);
    }

    /** Goes by the last event. The rest that ends first is often the newest, whose repeats are still to come. */
    private int findOldestRestIndex() {
        int oldest = 0;
        for (int index = 1; index < rests.size(); index++) {
            oldest = rests.get(index).lastEventMillis() < rests.get(oldest).lastEventMillis() ? index : oldest;
        }
        return oldest;
    }

    private void endRest(int index) {
        setBit(rests.remove(index).robot(), restingBit, false);
        nextRestEndMillis = rests.isEmpty() ? Long.MAX_VALUE : rests.get(0).endMillis();
    }

    private void advanceTime(long nowMillis) {
        expireRests(nowMillis);
        integrateBlockedTime(nowMillis);
    }

    private void expireRests(long nowMillis) {
        while (nextRestEndMillis <= nowMillis) {
            integrateBlockedTime(nextRestEndMillis);
            endRest(0);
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
