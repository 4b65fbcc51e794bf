package dev.koru.count;

/** Counts the robots of one cohort, in the process that tracks them. */
interface RobotCounter {
    /** See {@link CohortCounts#countAffectedRobots}. */
    int countAffectedRobots(int metricId, long nowMillis);

    /** See {@link CohortCounts#countFloodingRobots}. */
    int countFloodingRobots(int metricId, long modelId, long nowMillis);

    /** See {@link CohortCounts#countDeferredSilences}. */
    int countDeferredSilences();
}
