package dev.koru.api.rollout;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A rollout that the controllers start once no other one of its component has its targets.
 *
 * @param name name that the rollout will have
 * @param model name or digest of its model, as in the spec
 * @param queuedAt when it was queued
 * @param queuedBy name of the token for which it starts
 * @param waitingFor name of the active or earlier queued rollout that has some of the targets
 * @param failure why it could not start. It then stays in the list, but is not tried again
 */
public record QueuedRollout(
        String name,
        String model,
        String component,
        Instant queuedAt,
        String queuedBy,
        @Nullable String waitingFor,
        @Nullable String failure) {}
