package dev.koru.simulator.fleet;

/**
 * Receives what the servers would learn from the robots' reports, in order of arrival. Robot and cohort indexes are
 * those of the {@link FleetLayout}, and metric indexes those of the scenario's metric table.
 */
public interface HealthSink {
    /** Called once per simulated second, before the signals that arrive in that second. */
    void advanceTime(long timeMillis);

    /** Called after the signals of each second of {@code feed}. */
    default void finishSecond(ReportFeed feed) {}

    /** The robot reports a changed state, or reports again after a gap. */
    void setRobotState(int robotIndex, boolean working, boolean onCandidate);

    /** The robot has not reported for the silence timeout, or announces an orderly shutdown. */
    void markSilent(int robotIndex, boolean orderly);

    void addIncident(int robotIndex, int metric, boolean onCandidate, int ageSeconds);

    /** The control process crashed on a model, or failed to load it. */
    default void addCrash(int robotIndex, boolean onCandidate) {}

    /** The agent restarted without an orderly stop. */
    default void addRestart(int robotIndex, boolean onCandidate) {}

    /** Working time from a robot's silence arrives, after the incidents of that time. */
    default void addLateWork(int robotIndex, boolean onCandidate, int workingSeconds) {}

    /** Dates a part of that working time: it was uninterrupted, and ended {@code ageSeconds} ago. */
    default void addWorkPeriod(int robotIndex, boolean onCandidate, int workingSeconds, int ageSeconds) {}

    /**
     * Adds completions and working seconds, the sum and the number of values, or the values beyond the limit and all
     * values. For a failure metric, {@code denominator} is the number of attempts.
     */
    default void addSums(int cohortIndex, int metric, double numerator, double denominator) {}

    default void addWorkingShare(int cohortIndex, double workingSeconds, double reportedSeconds) {}
}
