package dev.koru.cli.common;

import dev.koru.api.ErrorCode;

/** The exit codes of every command. */
public final class ExitCodes {
    public static final int SUCCESS = 0;
    /** A failed check or an unexpected error. */
    public static final int FAILURE = 1;

    public static final int INVALID_INPUT = 2;
    public static final int NOT_FOUND = 3;
    public static final int CONFLICT = 4;
    public static final int ACCESS_DENIED = 5;
    /** No controller or no majority is available, and nothing changed. */
    public static final int UNAVAILABLE = 6;

    public static final int OUTCOME_UNKNOWN = 7;
    /** The awaited rollout was rolled back or cancelled. */
    public static final int ROLLED_BACK = 8;

    public static final int WAIT_TIMEOUT = 9;
    /** The rollback is saved, but some robots keep the model or have none to run. */
    public static final int REVERT_INCOMPLETE = 10;

    private ExitCodes() {}

    public static int forError(ErrorCode code) {
        return switch (code) {
            case INVALID, TOO_LARGE -> INVALID_INPUT;
            case NOT_FOUND -> NOT_FOUND;
            case CONFLICT -> CONFLICT;
            case UNAUTHENTICATED, FORBIDDEN -> ACCESS_DENIED;
            case NOT_LEADER, NO_MAJORITY, UNAVAILABLE -> UNAVAILABLE;
            case REVERTING, OUTCOME_UNKNOWN -> OUTCOME_UNKNOWN;
            case INTERNAL -> FAILURE;
        };
    }
}
