package dev.koru.runtime;

/**
 * Receives the events of one connection on its event loop. An exception from {@link #onMessage} closes the connection.
 *
 * @param <M> the type of incoming messages
 */
public interface ConnectionListener<M> {
    default void onOpen() {}

    void onMessage(M message);

    /** Runs when {@link Connection#isWritable} becomes true again. */
    default void onWritable() {}

    /** Runs exactly once, as the last event, also if the connection never opened. */
    void onClose(String reason);
}
