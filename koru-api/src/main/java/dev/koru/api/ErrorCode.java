package dev.koru.api;

/** The cause of a failed request. {@link #isRefusal} tells whether it had no effect. */
public enum ErrorCode {
    INVALID(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    /** The request contradicts the current state, for example with an outdated revision. */
    CONFLICT(409),
    TOO_LARGE(413),
    NOT_LEADER(421),
    NO_MAJORITY(503),
    /** The server is unreachable, starting or overloaded. */
    UNAVAILABLE(503),
    /** The mutation may have been saved, or may yet be. A retry with the same idempotency key is safe. */
    OUTCOME_UNKNOWN(504),
    /** Robots are leaving the model of a rollback or recall that no majority has saved yet. Only a saved one succeeds. */
    REVERTING(504),
    INTERNAL(500);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int httpStatus() {
        return httpStatus;
    }

    /** Returns the exit code of a command that fails this way. */
    public int getExitCode() {
        return switch (this) {
            case INTERNAL -> 1;
            case INVALID, TOO_LARGE -> 2;
            case NOT_FOUND -> 3;
            case CONFLICT -> 4;
            case UNAUTHENTICATED, FORBIDDEN -> 5;
            case NOT_LEADER, NO_MAJORITY, UNAVAILABLE -> 6;
            case REVERTING, OUTCOME_UNKNOWN -> 7;
        };
    }

    /** Returns whether the request is known to have had no effect. */
    public boolean isRefusal() {
        return this != REVERTING && this != OUTCOME_UNKNOWN && this != INTERNAL;
    }

    /** Returns whether the same request may succeed later or on another replica. */
    public boolean isRetryable() {
        return this == NOT_LEADER || this == NO_MAJORITY || this == UNAVAILABLE || this == OUTCOME_UNKNOWN;
    }
}
