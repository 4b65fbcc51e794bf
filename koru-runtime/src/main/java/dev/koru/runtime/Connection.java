package dev.koru.runtime;

/**
 * An ordered message stream. Call it only on its event loop. There is no keep-alive: a frozen or unreachable peer
 * causes no event, so each protocol needs its own timeout.
 *
 * @param <M> the type of outgoing messages
 */
public interface Connection<M> {
    /**
     * Queues {@code message} and flushes after the current task. The message is discarded unless the connection is
     * open. The queue is unbounded: senders bound it with a window or with {@link #isWritable}.
     */
    void send(M message);

    /** Like {@link #send}, but flushes before it returns. */
    default void sendAndFlush(M message) {
        send(message);
    }

    /** Returns true between {@link ConnectionListener#onOpen} and the close. */
    boolean isOpen();

    /** Returns true if the connection is open and its send queue is below the high-water mark. */
    boolean isWritable();

    /** Returns true if the transport has sent data that it may have to retransmit, and false if it has none or cannot tell. */
    default boolean hasUnacknowledgedData() {
        return false;
    }

    /** Queued messages may be lost, and no more are received. {@link ConnectionListener#onClose} runs in a later task. */
    void close();

    /** Returns the name in the peer's verified certificate. Valid once the connection has opened. */
    String getPeerName();

    EventLoop getEventLoop();
}
