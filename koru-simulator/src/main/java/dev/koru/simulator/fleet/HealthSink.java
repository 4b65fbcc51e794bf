package dev.koru.simulator.fleet;

/** Receives what the servers would learn from timely reports, in time order. Robot indexes are fleet-wide. */
public interface HealthSink {
    /** Called once per simulated second, before the signals that the reports of that second carry. */
    void advanceTime(long timeMillis);

    /** The robot reports a changed state, or reports again after a gap. */
    void setRobotState(int robotIndex, boolean working, boolean candidateRunning);

    /** The robot has not reported for the silence timeout. */
    void markSilent(int robotIndex);

    void addIncident(int robotIndex, int metric);

    void addCrash(int robotIndex);
}
