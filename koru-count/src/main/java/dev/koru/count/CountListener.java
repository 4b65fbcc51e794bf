package dev.koru.count;

/** Receives the changes of a cohort's counts. {@code cohort} is the index that the subscriber chose for it. */
public interface CountListener {
    /** Called after the event has been added. Several dropped events may give one call. */
    void onIncident(int cohort, int metricId, long modelId, IncidentKind kind);

    /** Called for events as they were reported, before any filter. Stale events are left out. */
    default void onRawEvents(int cohort, int metricId, long modelId, long eventCount) {}

    /** Called for working time that arrived faster than real time, after the events that came with it. */
    void onBacklog(int cohort, long modelId, double workingSeconds);

    /** Called when the cohort's {@link LateCounts} may have new events. */
    default void onLateCounts(int cohort) {}

    /** Called when a {@link RobotGauge} has changed, except for small changes in the number of working robots. */
    void onRobotChange(int cohort);
}
