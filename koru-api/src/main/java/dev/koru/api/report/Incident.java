package dev.koru.api.report;

import dev.koru.api.Validation;
import java.time.Instant;

/**
 * An event that only a server knows.
 *
 * @param metric the name of a metric of incidents or failures
 * @param time when the incident happened
 * @param idempotencyKey identifies the event among those of its robot, so that posting it again has no effect
 */
public record Incident(String robotId, String metric, Instant time, String idempotencyKey) {
    public Incident {
        Validation.requireIdempotencyKey(idempotencyKey);
    }
}
