package dev.koru.api.model;

import java.time.Duration;

/**
 * A model whose registration is in progress or was interrupted.
 *
 * @param name the name under which the model will be registered
 * @param missingBytes what the leader has not received yet
 * @param active whether a client has worked on it in the last seconds
 */
public record PendingUpload(String name, String digest, long sizeBytes, long missingBytes, boolean active) {
    /** An upload that no client continues for this long is deleted from all controllers. */
    public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
}
