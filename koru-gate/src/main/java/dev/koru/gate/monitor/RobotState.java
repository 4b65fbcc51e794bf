package dev.koru.gate.monitor;

/** What the monitor knows about one robot. Its {@link CohortState} keeps the counts that depend on these fields. */
final class RobotState {
    /** Ordinals are part of the snapshot format. */
    enum Activity {
        /** Never seen, disconnected while idle, or disconnected by a failure of Koru's own. */
        OFFLINE,
        IDLE,
        WORKING,
        /** Stopped reporting while it was working. */
        SILENT
    }

    final int id;
    CohortState cohort;
    Activity activity = Activity.OFFLINE;
    long modelId;
    long lastSummaryMillis = Long.MIN_VALUE;
    /** Two bits per metric, owned by the cohort's {@link IncidentFilter}s. */
    int blockedBits;

    /** Four bits per metric, owned by the same filters. */
    int incidentCounts;
    /** Owned by the cohort's {@link PickPace}. */
    double windowAttemptCount;
    /** Whether the robot has crashed since it last started its cohort's desired model. */
    boolean crashed;

    RobotState(int id, CohortState cohort) {
        this.id = id;
        this.cohort = cohort;
    }

    /** Returns whether the robot is working on its cohort's desired model. */
    boolean isActive() {
        return activity == Activity.WORKING
                && (modelId == cohort.getDesiredModelId() || cohort.getDesiredModelId() == MonitoredCohort.ANY_MODEL);
    }

    boolean isReachable() {
        return activity == Activity.WORKING || activity == Activity.IDLE;
    }
}
