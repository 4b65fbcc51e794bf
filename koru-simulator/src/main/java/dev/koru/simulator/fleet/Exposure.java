package dev.koru.simulator.fleet;

import java.util.BitSet;

/** The ground truth of a {@link ReportFeed}: which robots have the candidate, and where it has done harm. */
public final class Exposure {
    private final BitSet assignedRobots = new BitSet();
    private final BitSet runningRobots = new BitSet();
    private final BitSet unreachableRobots = new BitSet();
    private final BitSet heldRobots = new BitSet();
    private final BitSet harmedCohorts = new BitSet();
    private double harmOnsetSeconds = Double.POSITIVE_INFINITY;
    private long version;

    Exposure(int robotCount) {
        // A bit beyond all robots keeps each change from rescanning the set for its length.
        unreachableRobots.set(robotCount);
    }

    /** Returns the feed's time at which a harmful effect first applied to a robot, or infinity. */
    public double getHarmOnsetSeconds() {
        return harmOnsetSeconds;
    }

    /** Returns whether a harmful effect has applied to a robot of any of {@code cohorts}. */
    public boolean hasHarmedAny(BitSet cohorts) {
        return harmedCohorts.intersects(cohorts);
    }

    /** Returns a number that grows with each assignment and each switch. */
    public long getVersion() {
        return version;
    }

    /** Counts those of {@code robots} that are assigned the candidate, or are reachable and still run it, unless a hold has moved them. */
    public int countExposed(BitSet robots) {
        BitSet exposed = (BitSet) runningRobots.clone();
        exposed.andNot(unreachableRobots);
        exposed.or(assignedRobots);
        BitSet leftRobots = (BitSet) heldRobots.clone();
        leftRobots.andNot(runningRobots);
        exposed.andNot(leftRobots);
        exposed.and(robots);
        return exposed.cardinality();
    }

    boolean isAssigned(int robot) {
        return assignedRobots.get(robot);
    }

    void setAssigned(int robot, boolean assigned) {
        assignedRobots.set(robot, assigned);
        version++;
    }

    boolean isHeld(int robot) {
        return heldRobots.get(robot);
    }

    void setHeld(int robot, boolean held) {
        heldRobots.set(robot, held);
        version++;
    }

    void setRunning(int robot, boolean running) {
        runningRobots.set(robot, running);
        version++;
    }

    void setReachable(int robot, boolean reachable) {
        // A robot that missed its revert counts as unreachable until it has made up for it.
        boolean owesRevert = runningRobots.get(robot) && !assignedRobots.get(robot);
        unreachableRobots.set(robot, !reachable || (owesRevert && unreachableRobots.get(robot)));
        version += owesRevert ? 1 : 0;
    }

    void recordHarm(int cohort, double timeSeconds) {
        harmedCohorts.set(cohort);
        harmOnsetSeconds = Math.min(harmOnsetSeconds, timeSeconds);
    }
}
