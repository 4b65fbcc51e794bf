package dev.koru.runtime;

/** A handle to a timer or a listening socket. Cancellation is idempotent. */
@FunctionalInterface
public interface Cancellable {
    void cancel();
}
