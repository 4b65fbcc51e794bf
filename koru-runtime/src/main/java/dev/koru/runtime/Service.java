package dev.koru.runtime;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * The message types and frame size limits of one port. A larger frame closes the connection.
 *
 * @param <Q> messages from the client
 * @param <R> messages from the server
 */
public record Service<Q extends MessageLite, R extends MessageLite>(
        Port port, Parser<Q> requestParser, int maxRequestBytes, Parser<R> responseParser, int maxResponseBytes) {}
