package dev.koru.cli.common;

import dev.koru.api.ErrorCode;

/** The exit codes of every command. */
public final class ExitCodes {
    public static final int SUCCESS = 0;
    /** A failed check or an unexpected error. */
    public static final int FAILURE = ErrorCode.INTERNAL.getExitCode();

    public static final int INVALID_INPUT = ErrorCode.INVALID.getExitCode();
    public static final int NOT_FOUND = ErrorCode.NOT_FOUND.getExitCode();
    public static final int CONFLICT = ErrorCode.CONFLICT.getExitCode();
    public static final int ACCESS_DENIED = ErrorCode.FORBIDDEN.getExitCode();
    /** No controller or no majority is available, and nothing changed. */
    public static final int UNAVAILABLE = ErrorCode.UNAVAILABLE.getExitCode();

    public static final int OUTCOME_UNKNOWN = ErrorCode.OUTCOME_UNKNOWN.getExitCode();
    /** The awaited rollout was rolled back or cancelled. */
    public static final int ROLLED_BACK = 8;

    public static final int WAIT_TIMEOUT = 9;
    /** The rollback is saved, but some robots keep the model or have none to run. */
    public static final int REVERT_INCOMPLETE = 10;

    /** The backup is saved and can be restored, but lacks the files of a model. */
    public static final int BACKUP_INCOMPLETE = 11;

    /** The rotation or retirement of a root key is saved, but some node has not confirmed it. */
    public static final int ROTATION_INCOMPLETE = 12;

    private ExitCodes() {}
}
