package dev.koru.netty;

import dev.koru.runtime.Network;
import dev.koru.security.Credentials;

/** A network whose credentials can change while it runs. */
public interface TlsNetwork extends Network {
    /**
     * Uses {@code credentials} for new connections. It closes those whose peer is no longer trusted, and those that a peer would
     * close once the root of this side's certificate is retired. It blocks, so do not call it on an event loop.
     */
    void setCredentials(Credentials credentials);
}
