package dev.koru.consensus;

/**
 * A committed entry or a snapshot has a valid checksum, but this release cannot interpret it. A {@link StateMachine}
 * throws it before it changes its state. The replica then halts and keeps its files; the process continues.
 */
public final class UnreadableDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnreadableDataException(String message) {
        super(message);
    }

    public UnreadableDataException(String message, Throwable cause) {
        super(message, cause);
    }
}
