package dev.koru.api.access;

/** The permissions of a token. */
public enum Role {
    /** Reads the fleet, rollouts, reports and cluster status. */
    VIEWER,
    /** A viewer who also imports inventories, registers models and controls rollouts. */
    OPERATOR,
    /** Has every permission. */
    ADMIN,
    /** Enrolls robots and nothing else, so that provisioning scripts need no admin token. */
    ENROLLER,
    /** Reads the audit log and nothing else. */
    AUDITOR,
    /** Downloads backups and nothing else. */
    BACKUP,
    /** Approves stages, and reads the rollouts and their evidence. */
    APPROVER;

    /** Returns whether the role can be limited to components. */
    public boolean supportsComponents() {
        return this == OPERATOR || this == APPROVER;
    }

    public boolean includes(Role required) {
        return this == required || this == ADMIN || (this == OPERATOR && required == VIEWER);
    }
}
