package dev.koru.simulator.cluster;

/** The cluster or the fleet did not reach an awaited state in time. */
public final class WaitTimeoutException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public WaitTimeoutException(String message) {
        super(message);
    }
}
