package dev.koru.simulator.history;

/** The ways in which a history can break a promise. */
public enum Rule {
    DECISION_LOST("P1"),
    DECISION_CONTRADICTED("P1"),
    DIRECTIVE_NOT_SAVED("P1"),
    ORDER_NOT_SAVED("P1"),
    STALE_ACTIVATION("P2"),
    STALE_DIRECTIVE_ACCEPTED("P2"),
    REVOKED_MODEL_ACTIVATED("P2"),
    SWITCH_WITHOUT_DECISION("P2"),
    REVOKED_ROBOT_SERVED("P2"),
    REPORT_LOST("P3"),
    REPORT_DOUBLE_COUNTED("P3"),
    REPORT_ALTERED("P3"),
    LATE_REPORT_NOT_FLAGGED("P3"),
    TIMELY_REPORT_FLAGGED("P3"),
    REVERT_OVERDUE("P4"),
    ORDER_IGNORED("P4"),
    HOLD_IGNORED("P4"),
    OLD_ARM_IGNORED("P4"),
    ROBOT_STOPPED("P4"),
    REVERT_REPORTED_EARLY("P4"),
    DIRECTIVE_NOT_FIRST("P4"),
    PROGRESS_WITHOUT_MAJORITY("P5"),
    LEASE_EXCEEDED("P5");

    private final String promise;

    Rule(String promise) {
        this.promise = promise;
    }

    public String getPromise() {
        return promise;
    }
}
