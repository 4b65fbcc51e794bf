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
    BACKUP;

    public boolean includes(Role required) {
        return this == required || this == ADMIN || (this == OPERATOR && required == VIEWER);
    }
}
