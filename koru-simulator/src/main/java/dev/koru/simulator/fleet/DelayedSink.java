package dev.koru.simulator.fleet;

/** Delays the signals of each robot by a constant time, and the sums of cohorts by the mean of these times. */
final class DelayedSink implements HealthSink {
    private final HealthSink target;
    private final SecondScheduler scheduler = new SecondScheduler();
    private final int[] delaySeconds;
    private final int meanDelaySeconds;

    DelayedSink(FleetModel model, int maxDelaySeconds, HealthSink target) {
        this.target = target;
        delaySeconds = Sampling.createRandom(model.getFleetSeed(), "report delays", 0)
                .ints(model.getLayout().getRobotCount(), 1, maxDelaySeconds + 1)
                .toArray();
        meanDelaySeconds = (maxDelaySeconds + 1) / 2;
    }

    @Override
    public void advanceTime(long timeMillis) {
        target.advanceTime(timeMillis);
        scheduler.startNextSecond();
        scheduler.runDueActions();
    }

    @Override
    public void finishSecond(ReportFeed feed) {
        target.finishSecond(feed);
    }

    @Override
    public void setRobotState(int robot, boolean working, boolean onCandidate) {
        scheduler.scheduleAction(delaySeconds[robot], () -> target.setRobotState(robot, working, onCandidate));
    }

    @Override
    public void markSilent(int robot, boolean orderly) {
        scheduler.scheduleAction(delaySeconds[robot], () -> target.markSilent(robot, orderly));
    }

    @Override
    public void addIncident(int robot, int metric, boolean onCandidate, int ageSeconds) {
        int delay = delaySeconds[robot];
        scheduler.scheduleAction(delay, () -> target.addIncident(robot, metric, onCandidate, ageSeconds + delay));
    }

    @Override
    public void addCrash(int robot, boolean onCandidate) {
        scheduler.scheduleAction(delaySeconds[robot], () -> target.addCrash(robot, onCandidate));
    }

    @Override
    public void addRestart(int robot, boolean onCandidate) {
        scheduler.scheduleAction(delaySeconds[robot], () -> target.addRestart(robot, onCandidate));
    }

    @Override
    public void addLateWork(int robot, boolean onCandidate, int workingSeconds) {
        scheduler.scheduleAction(delaySeconds[robot], () -> target.addLateWork(robot, onCandidate, workingSeconds));
    }

    @Override
    public void addWorkPeriod(int robot, boolean onCandidate, int workingSeconds, int ageSeconds) {
        int delay = delaySeconds[robot];
        scheduler.scheduleAction(
                delay, () -> target.addWorkPeriod(robot, onCandidate, workingSeconds, ageSeconds + delay));
    }

    @Override
    public void addSums(int cohort, int metric, double numerator, double denominator) {
        scheduler.scheduleAction(meanDelaySeconds, () -> target.addSums(cohort, metric, numerator, denominator));
    }

    @Override
    public void addWorkingShare(int cohort, double workingSeconds, double reportedSeconds) {
        scheduler.scheduleAction(
                meanDelaySeconds, () -> target.addWorkingShare(cohort, workingSeconds, reportedSeconds));
    }
}
