package dev.koru.gate.rollout;

import dev.koru.gate.design.GateCohort;

/** What one robot of a {@link SimulatedFleet} does in one second. A test's behavior reads the inputs and changes the rest. */
final class RobotSecond {
    final int robotId;
    final GateCohort cohort;
    boolean assignedCandidate;
    boolean onCandidate;
    int secondsSinceAssignment = Integer.MAX_VALUE / 2;

    double takeoverFactor;
    double hourlySafetyStopCount;
    double hourlyPickCount;
    double pickFailureShare;

    /** NaN if the robot does not report it. */
    double cycleTime;

    boolean working;
    boolean reporting;
    int flags;

    RobotSecond(int robotId, GateCohort cohort) {
        this.robotId = robotId;
        this.cohort = cohort;
    }

    void resetOutputs() {
        takeoverFactor = 1;
        hourlySafetyStopCount = 0;
        hourlyPickCount = cohort.task().equals("tote") ? 0 : 300;
        pickFailureShare = 0.02;
        cycleTime = Double.NaN;
        working = true;
        reporting = true;
        flags = 0;
    }
}
