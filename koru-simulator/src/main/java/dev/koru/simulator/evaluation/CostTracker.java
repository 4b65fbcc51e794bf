package dev.koru.simulator.evaluation;

/** Sums the switches, the time on the old model and the pages of one trial. */
final class CostTracker {
    private final int robotCount;
    private int assignedRobotCount;
    private int rolledBackRobotCount;
    private int leftRobotCount;
    private long switchCount;
    private long watchSeconds;
    private long probedRobotSeconds;
    private int pageCount;
    private int outageCount;
    private int holdCount;

    CostTracker(int robotCount) {
        this.robotCount = robotCount;
    }

    void recordSwitch(int switchedRobotCount, boolean toCandidate) {
        switchCount += switchedRobotCount;
        assignedRobotCount += toCandidate ? switchedRobotCount : -switchedRobotCount;
    }

    void recordRolledBackRobots(int count) {
        rolledBackRobotCount += count;
    }

    void recordLeftRobots(int count) {
        leftRobotCount += count;
    }

    void recordPage() {
        pageCount++;
    }

    void recordOutage() {
        outageCount++;
    }

    void recordHold() {
        holdCount++;
    }

    void recordWatchSecond() {
        watchSeconds++;
        probedRobotSeconds += robotCount - assignedRobotCount - rolledBackRobotCount;
    }

    TrialResult.Costs createResult() {
        return new TrialResult.Costs(
                watchSeconds == 0 ? null : (double) probedRobotSeconds / watchSeconds / robotCount,
                (double) switchCount / robotCount,
                (double) leftRobotCount / robotCount,
                pageCount,
                outageCount,
                holdCount);
    }
}
